package io.refloat.drill.stage;

import io.refloat.drill.history.Brownout;
import io.refloat.drill.history.Call;
import io.refloat.drill.history.History;
import io.refloat.drill.history.Latencies;
import io.refloat.drill.history.Window;
import java.util.function.Predicate;

/**
 * How the well-behaved requests that were due in a time of trouble fared, beside those of a calm.
 *
 * @param calmBrownoutS if it is not zero, the machine was too busy for the rest to mean much
 */
public record Impact(
    int brownoutS,
    int brownoutWatchedS,
    double p99Ms,
    long failedRequests,
    int calmBrownoutS,
    double calmP99Ms) {
  public static Impact of(
      History history, Window calm, Window trouble, Predicate<Call> wellBehaved) {
    Brownout brownout = Brownout.of(history, trouble, wellBehaved);
    Latencies troubled = dueIn(history, trouble, wellBehaved);
    return new Impact(
        brownout.seconds(),
        brownout.watchedSeconds(),
        Units.millis(troubled.percentile(99)),
        troubled.failed(),
        Brownout.of(history, calm, wellBehaved).seconds(),
        Units.millis(dueIn(history, calm, wellBehaved).percentile(99)));
  }

  /** The p99 in the trouble over that in the calm. */
  public double p99Ratio() {
    return Math.round(100 * p99Ms / calmP99Ms) / 1e2;
  }

  private static Latencies dueIn(History history, Window window, Predicate<Call> chosen) {
    return Latencies.of(
        history, chosen.and(call -> call.due() >= window.from() && call.due() < window.to()));
  }
}
