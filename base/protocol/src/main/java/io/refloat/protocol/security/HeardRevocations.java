package io.refloat.protocol.security;

import com.google.common.collect.Comparators;
import io.refloat.environment.Deadline;
import io.refloat.environment.Environment;
import io.refloat.protocol.revocation.RevokedNames;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The names on other nodes' lists. Each is believed for a while, and only a node that has it on its
 * own list renews that. So a name that is taken off every list gets in again. Thread-safe.
 */
final class HeardRevocations {
  static final Duration LASTS = Duration.ofMinutes(2);

  /** As long as an exchange may take, or a name could be passed back and forth for ever. */
  static final Duration LOST_ON_THE_WAY = Duration.ofSeconds(2);

  private static final int MOST_NAMES = 10_000;

  private final Environment environment;
  private final Map<String, Deadline> believed = new HashMap<>();

  HeardRevocations(Environment environment) {
    this.environment = environment;
  }

  synchronized boolean contains(String name) {
    Deadline until = believed.get(name);
    return until != null && !until.hasPassed();
  }

  /** What to tell another node. */
  synchronized RevokedNames besides(Set<String> own) {
    believed.values().removeIf(Deadline::hasPassed);
    var told = RevokedNames.newBuilder();
    believed.forEach(
        (name, until) -> told.putLastsMillis(name, (int) until.remaining().toMillis()));
    own.forEach(name -> told.putLastsMillis(name, (int) LASTS.toMillis()));
    return told.build();
  }

  /** Returns the names that are news. */
  synchronized List<String> hear(RevokedNames told) {
    List<String> news = new ArrayList<>();
    for (Map.Entry<String, Integer> each : told.getLastsMillisMap().entrySet()) {
      String name = each.getKey();
      Duration lasts =
          Comparators.min(Duration.ofMillis(each.getValue()), LASTS).minus(LOST_ON_THE_WAY);
      Deadline known = believed.get(name);
      Duration left = known == null ? Duration.ZERO : known.remaining();
      if (lasts.compareTo(left) > 0 && (known != null || believed.size() < MOST_NAMES)) {
        if (!contains(name)) {
          news.add(name);
        }
        believed.put(name, Deadline.after(environment, lasts));
      }
    }
    return news;
  }
}
