package io.refloat.client.routing;

import java.time.Duration;

/**
 * Spaces the calls to a server that is slow to say anything of them. A call costs a server far more
 * than a request in it does, and is handled by the threads that also carry its appends and its
 * opens. So if a slow server were called as often as a quick one, it would only fall further
 * behind. One prompt reply ends the spacing, and callers who await their answers never meet it.
 */
final class CallPacer {
  private static final long PROMPT_NANOS = Duration.ofMillis(50).toNanos();
  private static final long LONGEST_GAP_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int UNSPACED_CALLS = 2;

  private int unheardCalls;
  private long silentSinceNanos;
  private long lastDelayNanos;
  private long lastSentNanos;

  void sent(long nowNanos) {
    lastSentNanos = nowNanos;
    if (unheardCalls++ == 0) {
      silentSinceNanos = nowNanos;
    }
  }

  /** A call has had its first reply, or has failed. */
  void heard(long sentNanos, long nowNanos) {
    unheardCalls--;
    silentSinceNanos = nowNanos;
    lastDelayNanos = nowNanos - sentNanos;
  }

  /** How long the next departure must wait, unless a reply comes first. */
  long waitNanos(long nowNanos) {
    if (unheardCalls < UNSPACED_CALLS) {
      return 0;
    }
    // A call that was sent into a silence is followed by another only after the longest gap.
    boolean isSilent = lastSentNanos - silentSinceNanos > PROMPT_NANOS;
    long gap =
        isSilent ? LONGEST_GAP_NANOS : Math.min(lastDelayNanos - PROMPT_NANOS, LONGEST_GAP_NANOS);
    return gap - (nowNanos - lastSentNanos);
  }
}
