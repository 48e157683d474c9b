package io.refloat.coordinator.shardmap;

import io.refloat.environment.Environment;
import java.time.Duration;

/**
 * How long the feeds rest between rounds. The more that they have just had to send, the longer; and
 * a shard that changes several times in one rest is told of once. For any thread.
 */
final class PublishInterval {
  private static final long REPLIES_PER_SECOND = 10_000;

  /** A trickle of moves would otherwise be most of the coordinator's calls, for minutes. */
  private static final long SUSTAINED_REPLIES_PER_SECOND = 2_000;

  /** For so long's worth of those it may keep to the higher rate. */
  private static final long SAVED_NANOS = Duration.ofSeconds(3).toNanos();

  private static final long BYTES_PER_SECOND = 500_000_000;
  private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long SHORTEST_NANOS = Duration.ofMillis(5).toNanos();
  private static final long LONGEST_NANOS = Duration.ofMillis(500).toNanos();

  private final Environment environment;
  private long paidUntilNanos;
  private long sustainedUntilNanos;

  PublishInterval(Environment environment) {
    this.environment = environment;
    this.paidUntilNanos = environment.nanos();
    this.sustainedUntilNanos = paidUntilNanos - SAVED_NANOS;
  }

  /** Counts one reply of that size. */
  synchronized void sent(long bytes) {
    long now = environment.nanos();
    long cost = SECOND_NANOS / REPLIES_PER_SECOND + bytes * SECOND_NANOS / BYTES_PER_SECOND;
    paidUntilNanos = now + Math.min(Math.max(paidUntilNanos - now, 0) + cost, LONGEST_NANOS);
    long owed = Math.max(sustainedUntilNanos - now, -SAVED_NANOS);
    sustainedUntilNanos =
        now + Math.min(owed + SECOND_NANOS / SUSTAINED_REPLIES_PER_SECOND, LONGEST_NANOS);
  }

  synchronized Duration rest() {
    long now = environment.nanos();
    return Duration.ofNanos(
        Math.max(Math.max(paidUntilNanos - now, sustainedUntilNanos - now), SHORTEST_NANOS));
  }
}
