package io.refloat.protocol;

import io.refloat.environment.Environment;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * Decides which cluster a new client means by its list of coordinators. One that was pointed at the
 * wrong storage is simply another cluster's, and only the rest of the list can show that. Not
 * thread-safe.
 */
final class ClusterChoice {
  /** A coordinator that is silent must not keep new clients out. */
  private static final Duration WAIT_FOR_THE_REST = Duration.ofSeconds(1);

  private final int listed;
  private final Environment environment;
  private final Map<Address, Long> named = new LinkedHashMap<>();
  private final Set<Address> starting = new HashSet<>();
  private boolean hasWaited;
  private long waitingSinceNanos;

  ClusterChoice(Set<Address> listed, Environment environment) {
    this.listed = listed.size();
    this.environment = environment;
  }

  boolean hasHeard(Address coordinator) {
    return named.containsKey(coordinator);
  }

  /** One that has not yet read its storage names no cluster. */
  void heard(Address coordinator, long cluster) {
    failed(coordinator);
    if (cluster == ClusterBinding.UNKNOWN) {
      starting.add(coordinator);
    } else {
      named.put(coordinator, cluster);
    }
  }

  /** This does not take back what it named before. */
  void failed(Address coordinator) {
    starting.remove(coordinator);
    named.putIfAbsent(coordinator, ClusterBinding.UNKNOWN);
  }

  /**
   * Whether most of the list has named it; or none has named another in the time that they get, and
   * those that are still starting could not outvote it.
   */
  boolean settlesOn(long cluster) {
    if (!hasWaited) {
      hasWaited = true;
      waitingSinceNanos = environment.nanos();
    }
    boolean waitIsOver =
        named.size() == listed
            || environment.since(waitingSinceNanos).compareTo(WAIT_FOR_THE_REST) >= 0;
    int votes = Collections.frequency(named.values(), cluster);
    return votes > listed / 2 || (waitIsOver && !isDisputed() && starting.size() <= votes);
  }

  boolean isDisputed() {
    return named.values().stream().filter(id -> id != ClusterBinding.UNKNOWN).distinct().count()
        > 1;
  }

  String dispute() {
    return "the coordinators are of different clusters, %s; one of them has the wrong storage, or does not belong in the list"
        .formatted(named);
  }
}
