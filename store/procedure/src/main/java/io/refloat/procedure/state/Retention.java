package io.refloat.procedure.state;

import java.time.Duration;

/**
 * What a ledger keeps, and in how much memory. A token is remembered for all of {@code time} after
 * its procedure has ended: when there is no room for more, it is new ones that are refused. The
 * rest of an outcome goes sooner, once there are too many later {@code outcomes}.
 *
 * @param heapBytes of the process. The shares of it allow for a second ledger, in which a snapshot
 *     is made
 */
public record Retention(Duration time, int outcomes, long heapBytes) {
  private static final Duration USUAL_TIME = Duration.ofDays(1);
  private static final int USUAL_OUTCOMES = 100_000;

  /** For a ledger whose memory is no concern. */
  public static final Retention DEFAULT = within(Long.MAX_VALUE);

  private static final int BYTES_PER_TOKEN = 96;

  public Retention {
    if (!time.isPositive() || outcomes < 1) {
      throw new IllegalArgumentException("outcomes must be kept for some time, and at least one");
    }
  }

  public static Retention within(long heapBytes) {
    return new Retention(USUAL_TIME, USUAL_OUTCOMES, heapBytes);
  }

  long mostLiveBytes() {
    return heapBytes / 6;
  }

  long mostOutcomeBytes() {
    return heapBytes / 16;
  }

  long mostTokens() {
    return heapBytes / 8 / BYTES_PER_TOKEN;
  }
}
