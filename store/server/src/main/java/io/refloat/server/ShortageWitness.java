package io.refloat.server;

import io.refloat.storage.StorageSpace;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Remembers how much of a shortage may have come of the absence of storage's nodes, for a
 * coordinator that was not there to see it. For one thread.
 */
final class ShortageWitness {
  /** A server that has not looked, or not been answered, for so long may have missed an absence. */
  private static final Duration BLIND = Duration.ofSeconds(5);

  private @Nullable Duration lookedAt;
  private @Nullable Duration doubtedAt;
  private int doubted;

  /** Returns that much, as a {@link StorageSpace#severity}. {@code now} is by a monotonic clock. */
  int observe(StorageSpace space, Duration unanswered, Duration now) {
    boolean hasMissedSome =
        lookedAt == null ? space.severity() > 0 : !isWithin(BLIND, lookedAt, now);
    lookedAt = now;
    if (space.lacksNodes() || hasMissedSome || unanswered.compareTo(BLIND) >= 0) {
      doubtedAt = now;
    }
    if (isWithin(StorageSpace.SETTLING, doubtedAt, now)) {
      doubted = Math.max(doubted, space.severity());
    } else if (!isWithin(StorageSpace.GRACE, doubtedAt, now)) {
      doubted = 0;
    }
    return doubted;
  }

  private static boolean isWithin(Duration span, @Nullable Duration then, Duration now) {
    return then != null && now.minus(then).compareTo(span) < 0;
  }
}
