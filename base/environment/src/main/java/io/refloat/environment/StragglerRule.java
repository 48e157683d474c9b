package io.refloat.environment;

import java.time.Duration;
import java.util.stream.LongStream;

/**
 * The rule for giving up on a node that still answers: it has taken far longer than its median peer
 * takes for like work. A fixed limit cannot do that job. It is too long for one node that creeps,
 * and too short when all are slow, where to begin again elsewhere only adds to the load.
 *
 * @param grace what any node may take, however quick its peers are
 */
public record StragglerRule(Duration grace) {
  private static final int TIMES_THE_USUAL = 3;

  /** Whether work that has taken so long is to be given up, if such work usually takes less. */
  public boolean isLate(long takenNanos, long usualNanos) {
    return (takenNanos - grace.toNanos()) / TIMES_THE_USUAL > usualNanos;
  }

  /** The time after which such work is {@linkplain #isLate late}. */
  public Duration limitFor(long usualNanos) {
    return grace.plusNanos(TIMES_THE_USUAL * usualNanos);
  }

  /** Of two in the middle the lower, so that half of the peers can be slow. 0 if there is none. */
  public static long median(LongStream values) {
    long[] sorted = values.sorted().toArray();
    return sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
  }
}
