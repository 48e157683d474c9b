package io.refloat.fileservice.client;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * How long a read may take before another copy is asked too. It follows what reads have lately
 * taken: when every node is busy, a fixed time would treble their load. Thread-safe.
 */
final class ReadPace {
  private static final Duration LEAST = Duration.ofMillis(30);
  private static final long NANOS_PER_BYTE = 20;
  private static final int SMOOTHING = 8;

  private final AtomicLong typicalNanos = new AtomicLong();

  void record(Duration took) {
    typicalNanos.updateAndGet(typical -> typical + (took.toNanos() - typical) / SMOOTHING);
  }

  Duration hedgeAfter(long bytes) {
    return LEAST.plusNanos(NANOS_PER_BYTE * bytes + 3 * typicalNanos.get());
  }
}
