package io.refloat.coordinator.detection;

import java.time.Duration;

/**
 * What one server says of its way to the catalog of shared storage. Only the time in which the
 * coordinator does reach the catalog counts against it.
 */
final class CatalogReach {
  /** Longer than the catalog takes to elect a leader. */
  private static final Duration OVERDUE = Duration.ofSeconds(3);

  /** When the catalog comes back, servers find it a little after one another. */
  private static final long AVOID_AFTER = Duration.ofSeconds(3).toNanos();

  private static final long EVICT_AFTER = Duration.ofSeconds(10).toNanos();

  private boolean lost;
  private long lostUnlikeCoordinatorFor;
  private long lostUnlikeMostFor;

  void report(Duration unanswered) {
    lost = unanswered.compareTo(OVERDUE) >= 0;
  }

  void pass(long nanos, boolean coordinatorReaches, boolean mostServersReach) {
    boolean toBlame = lost && coordinatorReaches;
    lostUnlikeCoordinatorFor = toBlame ? lostUnlikeCoordinatorFor + nanos : 0;
    lostUnlikeMostFor = toBlame && mostServersReach ? lostUnlikeMostFor + nanos : 0;
  }

  boolean isLost() {
    return lost;
  }

  boolean callsForAvoiding() {
    return lostUnlikeCoordinatorFor > AVOID_AFTER;
  }

  boolean callsForEviction() {
    return lostUnlikeMostFor > EVICT_AFTER;
  }
}
