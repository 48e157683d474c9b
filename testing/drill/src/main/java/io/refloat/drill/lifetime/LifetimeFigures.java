package io.refloat.drill.lifetime;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.refloat.drill.history.History;
import io.refloat.drill.history.Latencies;
import io.refloat.drill.members.Team;
import io.refloat.drill.rackloss.RackLossFigures;
import io.refloat.drill.stage.Units;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a lifetime drill measured. Times that end in {@code atS} count from its start.
 *
 * @param bytesAtRest one copy of the sorted files, before the first of the losses
 * @param cacheBytes of all servers together
 * @param filesPerShard the mean, from the first of the losses to the end
 * @param compactions in the same time
 * @param targetsMissed each of these fails the run
 * @param emptyLoss the loss that came before any data was put at rest
 */
record LifetimeFigures(
    long bytesAtRest,
    long cacheBytes,
    double filesPerShard,
    long compactions,
    List<String> targetsMissed,
    LossFigures emptyLoss,
    List<LossFigures> losses,
    List<LatencyPoint> latency,
    List<ClusterSampler.Sample> cluster) {

  /**
   * One rack's loss and return.
   *
   * @param repairedS from the fault until all files had three copies without it; null if never
   * @param repairedBytes the most that were missing meanwhile
   * @param repairFloorS what those would take if every other file node fetched at 10 Gbit/s
   * @param balancedS from when it was told to return until all servers had 90% of their share
   */
  record LossFigures(
      String rack,
      double faultAtS,
      double returnAtS,
      @Nullable Double repairedS,
      long repairedBytes,
      double repairFloorS,
      @Nullable Double balancedS,
      @JsonUnwrapped RackLossFigures measured) {}

  /** The requests that were due from this time until the next point. */
  record LatencyPoint(
      double atS, long requests, long failed, double p50Ms, double p99Ms, double longestMs) {
    private static final int MOST_POINTS = 400;

    /** Of the whole team, up to {@code endNanos}. */
    static List<LatencyPoint> over(Team team, History own, long endNanos)
        throws InterruptedException {
      long stepNanos =
          TimeUnit.SECONDS.toNanos(TimeUnit.NANOSECONDS.toSeconds(endNanos / MOST_POINTS) + 1);
      List<Latencies> steps = Stream.generate(Latencies::new).limit(endNanos / stepNanos).toList();
      own.forEach(
          call -> {
            if (call.due() >= 0 && call.due() / stepNanos < steps.size()) {
              steps.get((int) (call.due() / stepNanos)).add(call);
            }
          });
      List<Latencies> sums = team.sum("the latencies over time", steps);
      return IntStream.range(0, sums.size())
          .mapToObj(at -> of(at * stepNanos, sums.get(at)))
          .toList();
    }

    private static LatencyPoint of(long nanos, Latencies due) {
      return new LatencyPoint(
          ClusterSampler.seconds(nanos),
          due.count(),
          due.failed(),
          Units.millis(due.percentile(50)),
          Units.millis(due.percentile(99)),
          Units.millis(due.longest()));
    }
  }

  static LifetimeFigures of(
      long bytesAtRest,
      long cacheBytes,
      List<LossFigures> all,
      List<LatencyPoint> latency,
      List<ClusterSampler.Sample> cluster) {
    List<LossFigures> losses = all.subList(1, all.size());
    List<ClusterSampler.Sample> aged =
        cluster.stream().filter(it -> it.atS() >= losses.getFirst().faultAtS()).toList();
    double files =
        aged.stream().mapToDouble(ClusterSampler.Sample::filesPerShard).average().orElse(0);
    long compactions =
        aged.isEmpty() ? 0 : aged.getLast().compactions() - aged.getFirst().compactions();
    var missed =
        new ArrayList<>(LifetimeTargets.ofAge(bytesAtRest, cacheBytes, files, compactions));
    missed.addAll(LifetimeTargets.ofLosses(all.getFirst(), losses));
    return new LifetimeFigures(
        bytesAtRest,
        cacheBytes,
        Math.round(files * 10) / 10.0,
        compactions,
        missed,
        all.getFirst(),
        losses,
        latency,
        cluster);
  }
}
