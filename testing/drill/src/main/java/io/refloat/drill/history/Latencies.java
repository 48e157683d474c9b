package io.refloat.drill.history;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.Predicate;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** How long some calls took, from when they were due. A call that failed counts as well. */
public final class Latencies {
  private final Histogram nanos = new Histogram(3);
  private long failed;

  /** In a few kilobytes, for another machine. */
  public record Packed(byte[] histogram, long failed) {}

  /** Takes one pass over the history. */
  public static Latencies of(History history, Predicate<Call> chosen) {
    var latencies = new Latencies();
    history.forEach(
        call -> {
          if (chosen.test(call)) {
            latencies.add(call);
          }
        });
    return latencies;
  }

  /** May be called from any thread, but not while the figures are being read. */
  public synchronized void add(Call call) {
    if (call.isRouted()) {
      nanos.recordValue(Math.max(call.returned() - call.due(), 0));
      failed += call.outcome().answered() ? 0 : 1;
    }
  }

  public synchronized void addAll(Latencies other) {
    nanos.add(other.nanos);
    failed += other.failed;
  }

  public synchronized void addAll(Packed other) {
    try {
      nanos.add(Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(other.histogram()), 0));
    } catch (DataFormatException e) {
      throw new IllegalArgumentException("not a histogram", e);
    }
    failed += other.failed();
  }

  public synchronized Packed pack() {
    ByteBuffer bytes = ByteBuffer.allocate(nanos.getNeededByteBufferCapacity());
    int length = nanos.encodeIntoCompressedByteBuffer(bytes);
    return new Packed(Arrays.copyOf(bytes.array(), length), failed);
  }

  public long count() {
    return nanos.getTotalCount();
  }

  public long failed() {
    return failed;
  }

  /** For example 99 for p99. */
  public Duration percentile(double percent) {
    return Duration.ofNanos(nanos.getValueAtPercentile(percent));
  }

  public Duration longest() {
    return Duration.ofNanos(nanos.getMaxValue());
  }
}
