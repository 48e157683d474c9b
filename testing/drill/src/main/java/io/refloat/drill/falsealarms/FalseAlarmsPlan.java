package io.refloat.drill.falsealarms;

import io.refloat.drill.load.LoadPlan;
import io.refloat.drill.load.LoadSchema;
import io.refloat.drill.stage.NodeOptions;
import io.refloat.drill.stage.Shape;
import java.time.Duration;

/**
 * What every case has in common.
 *
 * @param stall the length of a pause or a cut
 * @param hold for how long packets are lost, heaps are collected, load is heavy or a rack flaps
 */
public record FalseAlarmsPlan(
    Shape shape,
    int writesPerSecond,
    Duration warmUp,
    Duration stall,
    Duration hold,
    NodeOptions options) {
  /** A lone server that is silent for longer may rightly be evicted. */
  public static final Duration FORGIVEN_PAUSE = Duration.ofMillis(1_500);

  private static final Duration LONGEST_STALL = Duration.ofSeconds(3);

  public FalseAlarmsPlan {
    if (!stall.isPositive() || stall.compareTo(LONGEST_STALL) > 0) {
      throw new IllegalArgumentException(
          "a stall takes from 1 to %d ms; 'drill failover' holds a fault for longer"
              .formatted(LONGEST_STALL.toMillis()));
    }
    if (writesPerSecond < 1 || !hold.isPositive()) {
      throw new IllegalArgumentException("the live load and the time to hold must be above zero");
    }
  }

  LoadPlan load(long seed) {
    return shape
        .load(seed)
        .withWritesPerSecond(writesPerSecond)
        .withSchema(LoadSchema.KEPT_FOR_A_WEEK);
  }
}
