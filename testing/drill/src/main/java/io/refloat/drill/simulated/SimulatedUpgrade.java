package io.refloat.drill.simulated;

import io.refloat.client.Admin;
import io.refloat.client.RefloatException;
import io.refloat.environment.ClusterVersion;
import io.refloat.environment.Environment;
import io.refloat.environment.VersionRange;
import java.time.Duration;
import java.util.List;

/** Finalizes an upgrade amid the faults. Every node runs a build with one version to come. */
record SimulatedUpgrade(SimulatedStore store, Admin admin) {
  static final ClusterVersion NEXT = new ClusterVersion(ClusterVersion.NEWEST.number() + 1);
  static final VersionRange NEXT_BUILD =
      new VersionRange(VersionRange.OF_THIS_BUILD.oldest(), NEXT);

  private static final Duration BETWEEN_TRIES = Duration.ofSeconds(1);

  /** Returns once it has been done, which a node that does not answer puts off. */
  void finalizeAfter(Duration delay) {
    Environment driver = store.simulation.driver();
    try {
      driver.sleep(delay);
      if (!allowingNext().isEmpty()) {
        throw new AssertionError(allowingNext() + " allow a version that nobody has finalized");
      }
      while (!tryToFinalize()) {
        driver.sleep(BETWEEN_TRIES);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  void requireEveryServerToKnow() {
    if (!allowingNext().containsAll(store.servers)) {
      throw new AssertionError("only " + allowingNext() + " know of the finalized version");
    }
  }

  /** Those that may write and send what {@link #NEXT} brings. */
  List<Member<?>> allowingNext() {
    return store.all().stream()
        .filter(it -> it.process().network().version().activeAtLeast().equals(NEXT))
        .toList();
  }

  private boolean tryToFinalize() {
    try {
      admin.finalizeUpgrade();
      return true;
    } catch (RefloatException _) {
      return false;
    }
  }
}
