package io.refloat.client.routing;

import java.time.Duration;

/**
 * Tells whether a program that uses futures waits for them before it sends more: by {@code join},
 * in a callback or behind a semaphore. Its writes must not wait for a server's beat, or each of its
 * loops would make a hundred a second.
 *
 * <p>A thread that blocks on one of our futures is seen. Any other such program sends right after
 * an answer, and then either had nothing out or gets back to as many requests as the time before.
 * Others do that only by chance, and not many times in a row. A wrong verdict costs only time. See
 * journal/decisions/patient-writes-in-the-client.md.
 */
final class ClosedLoops {
  private static final long PROMPT_NANOS = Duration.ofMillis(1).toNanos();
  private static final int ROUNDS_IN_A_ROW = 8;

  /** Loops show best while they are slow, so a verdict outlasts its signs. */
  private static final long VERDICT_NANOS = Duration.ofSeconds(1).toNanos();

  private volatile long foundNanos;

  // Guarded by OutstandingRequests.
  private boolean hasAnswers;
  private long answeredNanos;
  private int peak;
  private int peakBefore;
  private int rounds;

  ClosedLoops(long nowNanos) {
    foundNanos = nowNanos - VERDICT_NANOS;
  }

  /** For any thread. */
  boolean areLikely(long nowNanos) {
    return nowNanos - foundNanos < VERDICT_NANOS;
  }

  /** A thread blocks on a write's future. For any thread. */
  void blocked(long nowNanos) {
    foundNanos = nowNanos;
  }

  /** Some of so many requests have ended. */
  void answered(int ofHowMany, long nowNanos) {
    if (!hasAnswers) {
      hasAnswers = true;
      peakBefore = peak;
      peak = ofHowMany;
    }
    answeredNanos = nowNanos;
  }

  /** More requests join so many. */
  void asked(int outstanding, long nowNanos) {
    if (hasAnswers) {
      hasAnswers = false;
      boolean isRound =
          nowNanos - answeredNanos < PROMPT_NANOS && (outstanding == 0 || peak == peakBefore);
      rounds = isRound ? Math.min(rounds + 1, ROUNDS_IN_A_ROW) : 0;
      if (rounds == ROUNDS_IN_A_ROW) {
        foundNanos = nowNanos;
      }
    }
  }
}
