package io.refloat.client.routing;

import java.time.Duration;

/**
 * How soon a busy lane may start its next call. A call of one write costs its server nearly as much
 * as a call of fifty, because each takes an append and three syncs. Lanes that sent whenever they
 * could would therefore keep a cluster flat out at almost any load.
 *
 * <p>The gap grows with what the client has outstanding. A few dozen callers that each await their
 * answer get a gap shorter than a round trip, and lose little. Hundreds at a time show an
 * application that does not stop for its answers, so that waiting gathers more.
 *
 * @param outstanding the client's unanswered requests, to all servers
 */
record Pace(int outstanding) {
  private static final Duration GAP_PER_REQUEST = Duration.ofNanos(25_000);
  private static final Duration LONGEST_GAP = Duration.ofMillis(10);

  /** With so much in it, the call itself is the smaller part of a batch's cost. */
  private static final int WORTHWHILE_ITEMS = 128;

  private static final int WORTHWHILE_BYTES = 256 << 10;

  /** Whether a batch may leave this long after the one before. */
  boolean allows(long gapNanos, int items, long bytes) {
    return items >= WORTHWHILE_ITEMS
        || bytes >= WORTHWHILE_BYTES
        || gapNanos >= Math.min(outstanding * GAP_PER_REQUEST.toNanos(), LONGEST_GAP.toNanos());
  }
}
