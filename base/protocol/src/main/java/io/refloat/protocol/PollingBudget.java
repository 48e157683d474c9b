package io.refloat.protocol;

/**
 * Lets one thread poll only while that pays. Each sleep that polling spares earns what a sleep
 * costs, and all polling is paid from those earnings. So a loop whose work comes seldom soon stops,
 * but for a rare trial. Not thread-safe.
 */
final class PollingBudget {
  /** With few processors, the one that polls is likely to be the one that the awaited work needs. */
  static final boolean IS_ON = Integer.getInteger("x.poll", 100) > 0;

  static final boolean YIELD = Boolean.getBoolean("x.yield"); //X
  static final long LONGEST_NANOS = 1000L * Integer.getInteger("x.poll", 100);

  /** To sleep and be woken, in a virtual machine: in delay, and about as much in processor time. */
  private static final long SLEEP_NANOS = 1000L * Integer.getInteger("x.gain", 50);

  /** Earned by each sleep, which makes one trial in some hundreds. */
  private static final long FOR_TRIALS_NANOS = 500;

  private static final long MOST_NANOS = 16 * LONGEST_NANOS;

  private long balanceNanos;

  /** If not, the thread is taken to sleep. */
  boolean allowsAPoll() {
    if (balanceNanos >= LONGEST_NANOS) {
      return true;
    }
    balanceNanos += FOR_TRIALS_NANOS;
    return false;
  }

  /** Work that was there at once would have been found without polling. */
  void found(long waitedNanos) {
    if (waitedNanos > 0) {
      balanceNanos = Math.min(balanceNanos + SLEEP_NANOS - waitedNanos, MOST_NANOS);
    }
  }

  void foundNothing() {
    balanceNanos -= LONGEST_NANOS;
  }
}
