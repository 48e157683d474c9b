package io.refloat.drill.stage;

import io.refloat.protocol.control.InspectReply;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;

/**
 * How hard the servers worked between two readings of their own counters. File nodes are not in it.
 *
 * @param cores the mean over the servers, as is {@code appendsPerS}
 */
public record Effort(double cores, double busiestCores, long appendsPerS) {
  public static Effort between(List<InspectReply> before, List<InspectReply> after) {
    var cores = new DoubleSummaryStatistics();
    var appends = new DoubleSummaryStatistics();
    forEachPair(
        before,
        after,
        (from, to) -> {
          double micros = Math.max(to.getWallMicros() - from.getWallMicros(), 1);
          cores.accept((to.getCpuMicros() - from.getCpuMicros()) / micros);
          appends.accept((to.getAppends() - from.getAppends()) / micros * 1e6);
        });
    return new Effort(
        hundredths(cores.getAverage()),
        hundredths(Math.max(cores.getMax(), 0)),
        Math.round(appends.getAverage()));
  }

  /** Visits the two readings of each server that has both. */
  public static void forEachPair(
      List<InspectReply> before,
      List<InspectReply> after,
      BiConsumer<InspectReply, InspectReply> action) {
    Map<String, InspectReply> earlier =
        before.stream().collect(Collectors.toMap(InspectReply::getName, reply -> reply));
    for (InspectReply later : after) {
      InspectReply first = earlier.get(later.getName());
      if (first != null) {
        action.accept(first, later);
      }
    }
  }

  private static double hundredths(double value) {
    return Math.round(value * 100) / 100.0;
  }

  @Override
  public String toString() {
    return "a server uses %.2f cores (the busiest %.2f) and appends %d times a second"
        .formatted(cores, busiestCores, appendsPerS);
  }
}
