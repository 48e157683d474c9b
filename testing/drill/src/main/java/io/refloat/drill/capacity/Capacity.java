package io.refloat.drill.capacity;

import io.refloat.drill.history.Latencies;
import java.time.Duration;

/** What it means to hold a load, and the search for the highest that is held. */
public final class Capacity {
  /** Loose, since a strict limit would find a lower load and make a fault at a part of it easy. */
  private static final Duration MEDIAN_LIMIT = Duration.ofMillis(250);

  private static final Duration P99_LIMIT = Duration.ofSeconds(1);
  private static final double GROWTH = 1.5;
  private static final double PRECISION = 1.08;
  private static final int LOWEST_RATE = 50;

  private Capacity() {}

  /** Tries one rate of writes a second. */
  public interface Trial {
    boolean holds(int rate) throws InterruptedException;
  }

  /** Whether no queue built up. Over ten seconds, 5% too much load takes the median past this. */
  public static boolean isHeld(Latencies requests) {
    return requests.count() > 0
        && requests.failed() == 0
        && requests.percentile(50).compareTo(MEDIAN_LIMIT) <= 0
        && requests.percentile(99).compareTo(P99_LIMIT) <= 0;
  }

  /** Climbs until a rate is not held, and then closes in. Gives a rate that was held. */
  public static int search(int first, Trial trial) throws InterruptedException {
    int held = 0;
    int tooHigh = Integer.MAX_VALUE;
    int rate = first;
    while (tooHigh > held * PRECISION) {
      if (rate < LOWEST_RATE) {
        throw new IllegalStateException("the cluster did not hold " + tooHigh + " writes a second");
      }
      if (trial.holds(rate)) {
        held = rate;
      } else {
        tooHigh = rate;
      }
      rate = tooHigh == Integer.MAX_VALUE ? (int) (held * GROWTH) : (held + tooHigh) / 2;
    }
    return held;
  }
}
