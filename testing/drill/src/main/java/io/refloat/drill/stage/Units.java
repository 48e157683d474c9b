package io.refloat.drill.stage;

import java.time.Duration;

/** Figures as drills report them: with as many decimals as mean something. */
public final class Units {
  private Units() {}

  public static double seconds(Duration time) {
    return time.toMillis() / 1e3;
  }

  public static double millis(Duration time) {
    return Math.round(time.toNanos() / 1e4) / 1e2;
  }

  public static double ratio(long count, long per) {
    return Math.round(100.0 * count / per) / 1e2;
  }

  public static long perSecond(long count, Duration time) {
    return Math.round(count * 1e9 / time.toNanos());
  }
}
