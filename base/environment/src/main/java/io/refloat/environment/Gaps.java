package io.refloat.environment;

/**
 * Tells which intervals between a process's looks at its monotonic clock are gaps: time that it did
 * not see pass, and that may be a leap. It must look every heartbeat. Not safe for several threads.
 *
 * <p>A look that is only a little late counts, and other machines outvote it if it was a leap. That
 * takes them a moment, and works only on a lead within {@link Timeouts#clockSkew}. So late looks
 * share an allowance, and each moment that is seen to pass earns as much of it back. It is half of
 * that lead, since a coordinator may add its own to that of a server on its machine.
 */
public final class Gaps {
  private final long toleranceMicros;
  private final long punctualMicros;
  private long lateMicros;

  public Gaps(Timeouts timeouts) {
    toleranceMicros = timeouts.clockSkew().toNanos() / 1_000;
    punctualMicros = timeouts.heartbeat().multipliedBy(2).toNanos() / 1_000;
  }

  /**
   * Takes in the time since the last look, and says whether to leave it out.
   *
   * @param canBeOutvoted there are two other machines. Fewer could not tell a leap from a pause
   */
  public boolean isGap(long sinceMicros, boolean canBeOutvoted) {
    if (!canBeOutvoted) {
      return sinceMicros > toleranceMicros;
    }
    if (sinceMicros <= punctualMicros) {
      lateMicros = Math.max(lateMicros - sinceMicros, 0);
      return false;
    }
    if (lateMicros + sinceMicros > toleranceMicros / 2) {
      return true;
    }
    lateMicros += sinceMicros;
    return false;
  }
}
