package io.refloat.drill.lifetime;

import io.refloat.drill.lifetime.LifetimeFigures.LossFigures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** What a cluster that has lived should show. Each method gives a line for each target missed. */
final class LifetimeTargets {
  static final int CACHES_AT_REST = 20;
  static final int LEAST_SHARE_PERCENT = 90;
  static final Duration BALANCED_WITHIN = Duration.ofMinutes(5);

  private static final int FILES_PER_SHARD = 5;
  private static final double MOST_BLACKOUT_RATIO = 1.5;
  private static final int BYSTANDER_MS = 1_000;

  private LifetimeTargets() {}

  /** Whether the cluster was as old as the drill claims. */
  static List<String> ofAge(long bytesAtRest, long cacheBytes, double files, long compactions) {
    var missed = new ArrayList<String>();
    if (bytesAtRest < CACHES_AT_REST * cacheBytes) {
      missed.add("only %d times the caches were at rest".formatted(bytesAtRest / cacheBytes));
    }
    if (files < FILES_PER_SHARD) {
      missed.add("a shard had only %.1f files".formatted(files));
    }
    if (compactions == 0) {
      missed.add("no compaction ran among the losses");
    }
    return missed;
  }

  static List<String> ofLosses(LossFigures empty, List<LossFigures> losses) {
    var missed = new ArrayList<String>();
    for (int index = 0; index < losses.size(); index++) {
      LossFigures loss = losses.get(index);
      String name = "loss %d (%s): ".formatted(index + 1, loss.rack());
      double blackout = loss.measured().blackoutFromDetectionS();
      double yardstick =
          (index == 0 ? empty : losses.getFirst()).measured().blackoutFromDetectionS();
      if (blackout > MOST_BLACKOUT_RATIO * yardstick) {
        missed.add(
            name
                + "%.2f s from detection, against %.2f s for the %s"
                    .formatted(blackout, yardstick, index == 0 ? "empty cluster" : "first"));
      }
      if (loss.measured().bystanderLongestMs() > BYSTANDER_MS) {
        missed.add(
            name + "a bystander waited %.0f ms".formatted(loss.measured().bystanderLongestMs()));
      }
      if (loss.measured().healthyEvicted() > 0) {
        missed.add(name + loss.measured().healthyEvicted() + " healthy servers were evicted");
      }
      if (loss.balancedS() == null || loss.balancedS() > BALANCED_WITHIN.toSeconds()) {
        missed.add(name + "not all servers had their share within five minutes");
      }
    }
    return missed;
  }
}
