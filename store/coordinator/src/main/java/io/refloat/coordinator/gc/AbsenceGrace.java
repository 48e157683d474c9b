package io.refloat.coordinator.gc;

import io.refloat.storage.StorageSpace;
import java.time.Duration;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * Excuses for half an hour a shortage that has begun or worsened while a node of storage was away.
 * The node's return does not end that, since the copies that repair made take time to move back.
 */
final class AbsenceGrace {
  /** Enough for a machine to restart. */
  static final Duration GRACE = Duration.ofMinutes(30);

  /** Copies that were under way at a node's return take room afterwards. */
  private static final Duration SETTLING = Duration.ofSeconds(15);

  private static final Comparator<StorageSpace> BEST_FIRST =
      Comparator.comparing(StorageSpace::level).thenComparing(StorageSpace::isShort);

  private StorageSpace accepted = StorageSpace.AMPLE;
  private @Nullable Duration worseSince;
  private Duration settledAt = Duration.ZERO;

  /** Call it at least every round, with the engine's clock. */
  boolean excuses(StorageSpace space, Duration now) {
    if (space.lacksNodes()) {
      settledAt = now.plus(SETTLING);
    }
    Duration since = worseSince == null ? now : worseSince;
    boolean isExcused =
        BEST_FIRST.compare(space, accepted) > 0
            && since.compareTo(settledAt) < 0
            && now.minus(since).compareTo(GRACE) < 0;
    worseSince = isExcused ? since : null;
    accepted = isExcused ? accepted : space;
    return isExcused;
  }
}
