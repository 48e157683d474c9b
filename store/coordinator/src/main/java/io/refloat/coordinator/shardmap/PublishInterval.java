package io.refloat.coordinator.shardmap;

import io.refloat.environment.Environment;
import java.time.Duration;

/**
 * How long the feeds rest between rounds. The more that they have just had to send, the longer; and
 * a shard that changes several times in one rest is told of once. For any thread.
 */
final class PublishInterval {
  private static final long REPLIES_PER_SECOND = 10_000;
  private static final long BYTES_PER_SECOND = 500_000_000;
  private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long SHORTEST_NANOS = Duration.ofMillis(5).toNanos();
  private static final long LONGEST_NANOS = Duration.ofMillis(500).toNanos();

  private final Environment environment;
  private long paidUntilNanos;

  PublishInterval(Environment environment) {
    this.environment = environment;
    this.paidUntilNanos = environment.nanos();
  }

  /** Counts one reply of that size. */
  synchronized void sent(long bytes) {
    long now = environment.nanos();
    long cost = SECOND_NANOS / REPLIES_PER_SECOND + bytes * SECOND_NANOS / BYTES_PER_SECOND;
    paidUntilNanos = now + Math.min(Math.max(paidUntilNanos - now, 0) + cost, LONGEST_NANOS);
  }

  synchronized Duration rest() {
    return Duration.ofNanos(Math.max(paidUntilNanos - environment.nanos(), SHORTEST_NANOS));
  }
}
