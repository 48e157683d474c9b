package io.refloat.hdfs.log;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/** How long this client's new segments take to open, at present. Thread-safe. */
final class OpeningTime {
  private static final long LEAST_NANOS = Duration.ofMillis(100).toNanos();

  private final AtomicLong nanos = new AtomicLong(LEAST_NANOS);

  /** It at most doubles, since one that was slow may have met a bad DataNode. */
  void record(Duration taken) {
    nanos.updateAndGet(usual -> Math.clamp(taken.toNanos(), LEAST_NANOS, 2 * usual));
  }

  Duration usual() {
    return Duration.ofNanos(nanos.get());
  }
}
