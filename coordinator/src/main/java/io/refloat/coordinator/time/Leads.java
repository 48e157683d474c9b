package io.refloat.coordinator.time;

import io.refloat.coordinator.state.Incarnation;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The servers whose running time is far ahead of this coordinator's. If all are, its own clock has
 * stood still, and to tell them its time would bring expired cells back. If only some are, to catch
 * up would expire early what the others have stamped.
 */
final class Leads {
  private record Lead(long micros, long sinceNanos) {}

  private final Map<Incarnation, Lead> leads = new HashMap<>();

  /** Those that went by our time while others led. What they stamped outlives them. */
  private final Set<Incarnation> followers = new HashSet<>();

  private final long patienceNanos;

  /** Within {@code patience}, every other server is heard or evicted. */
  Leads(Duration patience) {
    patienceNanos = patience.toNanos();
  }

  /** Takes in a live server's lead, or 0. Returns whether it is too soon to tell it to go back. */
  boolean isUndecidedAfter(Incarnation server, long leadMicros, long nowNanos) {
    if (leadMicros == 0) {
      leads.remove(server);
      if (!leads.isEmpty()) {
        followers.add(server);
      }
      return false;
    }
    if (leads.isEmpty()) {
      followers.clear();
    }
    followers.remove(server); // its last report may have waited since before the stop
    Lead lead =
        leads.merge(
            server,
            new Lead(leadMicros, nowNanos),
            (first, last) -> new Lead(last.micros(), first.sinceNanos()));
    return nowNanos - lead.sinceNanos() < patienceNanos;
  }

  boolean isEmpty() {
    return leads.isEmpty();
  }

  /** Returns the lead that all of the {@code live} servers have, or 0, and forgets it. */
  long takeCommonMicros(List<Incarnation> live) {
    leads.keySet().retainAll(live);
    if (leads.size() < live.size() || !followers.isEmpty()) {
      return 0;
    }
    long least = leads.values().stream().mapToLong(Lead::micros).min().orElse(0);
    leads.clear();
    return least;
  }
}
