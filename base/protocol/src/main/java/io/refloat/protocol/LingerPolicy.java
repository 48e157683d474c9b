package io.refloat.protocol;

import java.time.Duration;

/**
 * How long small writes gather before they travel on: in a client for a call, and in a server for
 * an append. One write costs nearly as much as fifty, because an append takes three syncs. If all
 * left whenever they could, they would keep a cluster flat out at almost any load.
 *
 * <p>The gap grows with what is outstanding. Callers that await their answers get none, since it
 * would only slow them. Hundreds at a time show an application that does not stop for its answers,
 * so that waiting gathers more.
 *
 * @param outstanding unanswered requests, to all servers
 */
public record LingerPolicy(long outstanding) {
  public static final Duration LONGEST_GAP = Duration.ofMillis(30);

  /** A server may be set to gather for up to this, and its clients then make fewer calls. */
  public static final Duration LONGEST_BEAT = Duration.ofMillis(60);

  private static final long GAP_NANOS_PER_REQUEST = 25_000;
  private static final int UNPACED_REQUESTS = 40;

  private static final int WORTHWHILE_ITEMS = 128;
  private static final int WORTHWHILE_BYTES = 256 << 10;

  /** Whether a batch has so much in it that nothing would be gained by gathering more. */
  public static boolean isWorthwhile(int items, long bytes) {
    return items >= WORTHWHILE_ITEMS || bytes >= WORTHWHILE_BYTES;
  }

  public long gapNanos(Duration longest) {
    long paced = Math.max(outstanding - UNPACED_REQUESTS, 0);
    return Math.min(paced * GAP_NANOS_PER_REQUEST, longest.toNanos());
  }

  public boolean hasPassedSince(long thenNanos, long nowNanos) {
    return nowNanos - thenNanos >= gapNanos(LONGEST_GAP);
  }
}
