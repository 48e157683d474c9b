package io.refloat.client.routing;

import java.time.Duration;

/**
 * How soon a busy link may start its next calls. A call of one write costs its server nearly as
 * much as a call of fifty, because each takes an append and three syncs. Links that sent whenever
 * they could would therefore keep a cluster flat out at almost any load.
 *
 * <p>The gap grows with what the client has outstanding. A few dozen callers that each await their
 * answer get next to none, since it would only slow them. Hundreds at a time show an application
 * that does not stop for its answers, so that waiting gathers more.
 *
 * @param outstanding the client's unanswered requests, to all servers
 */
record Pace(int outstanding) {
  private static final long GAP_NANOS_PER_REQUEST = 25_000;
  private static final long LONGEST_GAP_NANOS = Duration.ofMillis(30).toNanos();
  private static final int UNPACED_REQUESTS = 40;

  boolean hasPassedSince(long thenNanos, long nowNanos) {
    long gapNanos = (outstanding - UNPACED_REQUESTS) * GAP_NANOS_PER_REQUEST;
    return nowNanos - thenNanos >= Math.min(gapNanos, LONGEST_GAP_NANOS);
  }
}
