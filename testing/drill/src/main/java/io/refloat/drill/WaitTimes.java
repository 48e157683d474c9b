package io.refloat.drill;

import java.time.Duration;
import org.HdrHistogram.Histogram;

/** How long many things took, to three figures. Safe to use from any thread. */
public final class WaitTimes {
  private final Histogram nanos = new Histogram(3);

  /** The usual figures of some waits. */
  public record Summary(long count, double p50Ms, double p99Ms, double longestMs) {}

  public void record(Duration wait) {
    record(0, wait.toNanos());
  }

  public synchronized void record(long startNanos, long endNanos) {
    nanos.recordValue(endNanos - startNanos);
  }

  public synchronized long count() {
    return nanos.getTotalCount();
  }

  /** In milliseconds, rounded to a hundredth; 0 if nothing was recorded. */
  public synchronized double percentileMs(double percentile) {
    return Math.round(nanos.getValueAtPercentile(percentile) / 1e4) / 100.0;
  }

  public double longestMs() {
    return percentileMs(100);
  }

  public Summary summary() {
    return new Summary(count(), percentileMs(50), percentileMs(99), longestMs());
  }
}
