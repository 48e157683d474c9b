package io.refloat.drill.history;

import java.time.Duration;
import java.util.function.Predicate;
import org.HdrHistogram.Histogram;

/** How long some calls took, from when they were due. A call that failed counts as well. */
public final class Latencies {
  private final Histogram nanos = new Histogram(3);
  private long failed;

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
