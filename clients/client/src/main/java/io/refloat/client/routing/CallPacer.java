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

  void sent(long nowNanos) {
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

  /** The least time between two departures. */
  long gapNanos(long nowNanos) {
    if (unheardCalls < UNSPACED_CALLS) {
      return 0;
    }
    long delay = Math.max(lastDelayNanos, nowNanos - silentSinceNanos);
    return Math.min(Math.max(delay - PROMPT_NANOS, 0), LONGEST_GAP_NANOS);
  }
}
