package io.refloat.client.routing;

import java.time.Duration;

/**
 * How long writes that nobody waits for gather for one call. A call costs both ends several times
 * what a write in it does, so a busy client that has many servers fills its calls a little. A quiet
 * one would gather nothing, and one with few servers has gathered enough at once. See
 * journal/decisions/patient-writes-in-the-client.md.
 */
record Linger(long gapNanos) {
  static final Linger NONE = new Linger(0);

  /** With so many writes, the call is a small part of their cost. */
  static final int ENOUGH_WRITES = 8;

  private static final long LONGEST_NANOS = Duration.ofMillis(30).toNanos();
  private static final long NANOS_PER_REQUEST = 400_000;

  /**
   * Callers who add nothing for this long are probably waiting for their answers. One server's
   * queue cannot tell: of hundreds, each often gets nothing for longer even from a busy client.
   */
  private static final long LULL_NANOS = Duration.ofMillis(5).toNanos();

  /** For a client with so many requests out that nobody awaits, whose last came so long ago. */
  static Linger of(int outstanding, long quietNanos) {
    long gap = Math.min((outstanding - ENOUGH_WRITES) * NANOS_PER_REQUEST, LONGEST_NANOS);
    return gap <= 0 || isLull(quietNanos) ? NONE : new Linger(gap);
  }

  static boolean isLull(long quietNanos) {
    return quietNanos >= LULL_NANOS;
  }
}
