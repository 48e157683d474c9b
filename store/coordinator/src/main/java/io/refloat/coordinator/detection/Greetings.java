package io.refloat.coordinator.detection;

/**
 * The pace at which a new coordinator takes up with its servers. Were it to call them all and be
 * called by all in its first moment, the recovery that it took over for would wait behind that.
 */
public final class Greetings {
  private static final int FEWEST_AT_ONCE = 32;

  /** Well within the time for which an answer to the roll call counts as a sign of life. */
  private static final int MOST_TICKS = 10;

  private Greetings() {}

  /** How many of so many servers have their turn in one {@link FailureDetector#TICK}. */
  public static int atOnce(int servers) {
    return Math.max(FEWEST_AT_ONCE, Math.ceilDiv(servers, MOST_TICKS));
  }
}
