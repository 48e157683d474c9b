package io.refloat.drill.overload;

import java.util.ArrayList;
import java.util.List;

/**
 * What an overload drill measured. Rates count reads as well as writes, and a latency counts from
 * when its request was due.
 *
 * @param offeredRatio what was really sent during the overload, over the capacity
 * @param goodputRatio what was answered during it, over the capacity
 * @param otherTableP99Ratio the quiet table's p99 during the overload, over its usual one. That is
 *     taken while the busy table is offered half of the capacity
 * @param normalAgainS from the end of the overload until both tables had, for three seconds on end,
 *     no failure and at most twice their usual p99
 * @param brownoutS of the {@code brownoutWatchedS} from the start of the overload. The quiet table
 *     is well-behaved throughout, and the busy one again from the end of the overload
 * @param refusedEarlyRatio of the busy table's requests that failed, those that were refused at
 *     once and with a hint, rather than left to time out
 * @param clusterProcessors that the nodes had to themselves; zero if they shared them with the load
 */
public record OverloadFigures(
    double offeredRatio,
    double goodputRatio,
    double otherTableP99Ratio,
    double normalAgainS,
    long healthyEvicted,
    int brownoutS,
    int brownoutWatchedS,
    double refusedEarlyRatio,
    long otherTableFailed,
    List<Double> goodputRatioByTenth,
    int capacityWritesPerS,
    double otherTableUsualP99Ms,
    double otherTableOverloadedP99Ms,
    double answeredP99Ms,
    double timeoutS,
    int clusterProcessors,
    List<String> options) {
  /** A load that fell further behind than this has not put the cluster to the test. */
  private static final double LEAST_OFFERED = 0.95;

  /** The targets that were missed. */
  List<String> misses(int timesTheCapacity) {
    var misses = new ArrayList<String>();
    note(
        misses,
        offeredRatio < LEAST_OFFERED * timesTheCapacity,
        "the load could not keep up, and offered too little");
    note(misses, goodputRatio < 0.8, "goodput was under 80% of the capacity");
    note(misses, refusedEarlyRatio < 0.95, "over 5% of the excess was not refused early");
    note(misses, otherTableP99Ratio > 3, "the quiet table's p99 was over three times its usual");
    note(misses, otherTableFailed > 0, "requests of the quiet table failed");
    note(misses, healthyEvicted > 0, "a healthy server was evicted");
    note(misses, normalAgainS > 10, "latency was not normal within 10 s of the end");
    return misses;
  }

  private static void note(List<String> misses, boolean missed, String what) {
    if (missed) {
      misses.add("OVERLOAD: " + what);
    }
  }
}
