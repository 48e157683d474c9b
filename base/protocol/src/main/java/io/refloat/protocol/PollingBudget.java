package io.refloat.protocol;

/**
 * Lets one thread poll only while its work comes densely. Each sleep that polling spares earns some
 * time, and all polling is paid from that. So a loop stops when polls find nothing, or when it must
 * wait for its processor. Not thread-safe.
 */
final class PollingBudget {
  /** Longer than any burst: the answers to one request come close together at any load. */
  private static final long WINDOW_NANOS = 50_000_000;

  /** A sleep earns this part of what a spared one does, which pays for a rare trial. */
  private static final int TRIAL_DIVISOR = 100;

  private static final int MOST_POLLS_SAVED_UP = 16;

  private final long worthNanos;
  private long balanceNanos;
  private long windowStartNanos;
  private long turns;
  private boolean isDense;

  /** It spends at most {@code worthNanos} for each sleep that it spares. */
  PollingBudget(long worthNanos, long nowNanos) {
    this.worthNanos = worthNanos;
    windowStartNanos = nowNanos;
  }

  /** Counts a turn of the loop, and says for how long it may poll now, which is often 0. */
  long beginTurn(long nowNanos) {
    turns++;
    long elapsed = nowNanos - windowStartNanos;
    if (elapsed >= WINDOW_NANOS) {
      // Polling about doubles the rate of callers who wait for their answers.
      isDense = elapsed / turns <= 2 * worthNanos;
      windowStartNanos = nowNanos;
      turns = 0;
    }
    return allowance(isDense);
  }

  /** The same for a turn in which an answer is due, however seldom that is. */
  long beginAwaiting() {
    return allowance(true);
  }

  private long allowance(boolean isWorkNear) {
    if (isWorkNear && balanceNanos >= longestNanos()) {
      return longestNanos();
    }
    add(worthNanos / TRIAL_DIVISOR);
    return 0;
  }

  /** Work that was there at once would have been found without polling, and earns nothing. */
  void polled(long nanos, boolean foundWork) {
    add((foundWork && nanos > 0 ? worthNanos : 0) - nanos);
  }

  private void add(long nanos) {
    balanceNanos =
        Math.max(Math.min(balanceNanos + nanos, MOST_POLLS_SAVED_UP * longestNanos()), 0);
  }

  private long longestNanos() {
    return 2 * worthNanos;
  }
}
