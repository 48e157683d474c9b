package io.refloat.environment.clock;

import io.refloat.environment.Timeouts;
import java.time.Duration;

/**
 * The limits by which clocks are compared, in microseconds.
 *
 * @param agreement two monotonic clocks agree if their running times are this close
 * @param period how often each process looks at its clock, and compares it with others
 * @param skew wall clocks agree if they are this close
 * @param settling for how long wall clocks must keep to a time before it is followed
 */
public record ClockLimits(long agreement, long period, long skew, long settling) {
  /** So many nodes of storage are anchored and asked. Two machines are left if a rack is lost. */
  public static final int STORAGE_NODES_ASKED = 4;

  /** Two wall clocks that are both within the promised 5 s of the true time may differ by this. */
  public static final long MOST_SKEW_MICROS = 10_000_000;

  public static ClockLimits of(Timeouts timeouts) {
    return new ClockLimits(
        micros(timeouts.clockAgreement()),
        micros(timeouts.heartbeat()),
        micros(timeouts.clockSkew()),
        micros(timeouts.clockSettling()));
  }

  public static long micros(Duration duration) {
    return duration.toNanos() / 1_000;
  }

  /** A process has missed a longer time between two looks. It was paused, or its clock leapt. */
  public long gap() {
    return 2 * period;
  }

  /** The greatest lead that a clock gives up on the word of just one other. */
  public long lead() {
    return 2 * gap();
  }

  /** A smaller difference is left to slewing, which a correction would undo. */
  public long drift() {
    return agreement / 5;
  }

  /** An older reading is of no use, since clocks drift. */
  long freshness() {
    return 3 * skew;
  }
}
