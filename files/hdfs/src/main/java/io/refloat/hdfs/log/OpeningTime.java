package io.refloat.hdfs.log;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/** How long this client's new segments take to open, at present. Thread-safe. */
final class OpeningTime {
  private static final long LEAST_NANOS = Duration.ofMillis(100).toNanos();

  private final AtomicLong nanos = new AtomicLong(LEAST_NANOS);

  /**
   * It at most doubles from what was usual when that one began. It may have met a bad DataNode, and
   * so may all that were open at the same time.
   */
  void record(Duration taken, Duration usualAtItsStart) {
    nanos.set(Math.clamp(taken.toNanos(), LEAST_NANOS, 2 * usualAtItsStart.toNanos()));
  }

  Duration usual() {
    return Duration.ofNanos(nanos.get());
  }
}
