package io.refloat.fileservice.client;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * How long a read may take before another copy is asked too. It follows what reads have lately
 * taken: when every node is busy, a fixed time would treble their load. Where the network is what
 * is slow, a second copy only adds to it, so there is also an allowance of bytes. Thread-safe.
 */
final class ReadPace {
  private static final Duration LEAST = Duration.ofMillis(30);
  private static final long NANOS_PER_BYTE = 20;
  private static final int SMOOTHING = 8;

  private static final int BYTES_READ_FOR_EACH_HEDGED = 10;
  private static final long LARGEST_ALLOWANCE_BYTES = 8 << 20;

  private final AtomicLong typicalNanos = new AtomicLong();
  private final AtomicLong allowanceBytes = new AtomicLong(LARGEST_ALLOWANCE_BYTES);

  void record(Duration took, long bytes) {
    allowanceBytes.updateAndGet(
        left -> Math.min(left + bytes / BYTES_READ_FOR_EACH_HEDGED, LARGEST_ALLOWANCE_BYTES));
    typicalNanos.updateAndGet(typical -> typical + (took.toNanos() - typical) / SMOOTHING);
  }

  /** Takes {@code bytes} from the allowance, if it has them. */
  boolean affordHedge(long bytes) {
    return allowanceBytes.getAndUpdate(left -> left < bytes ? left : left - bytes) >= bytes;
  }

  Duration hedgeAfter(long bytes) {
    return LEAST.plusNanos(NANOS_PER_BYTE * bytes + 3 * typicalNanos.get());
  }
}
