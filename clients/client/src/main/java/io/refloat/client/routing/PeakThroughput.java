package io.refloat.client.routing;

/**
 * The most requests of one kind that a table has answered for this client in one window.
 *
 * <p>A server that falls behind looks the same whether the load has grown or its disks are slow for
 * a spell. But a load that the table has borne before is not what is wrong, and a fault is waited
 * out like any other.
 */
final class PeakThroughput {
  /** Allows for noise. So much too much for a whole timeout makes a wait of only half of one. */
  private static final double MARGIN = 1.5;

  private boolean measuring;
  private long windowStartNanos;
  private long offeredBefore;
  private long offered;
  private long answered;
  private long mostAnswered;

  /** Notes a new request, and says whether there are more of them than have ever been answered. */
  boolean offerExceeds(long nowNanos, long windowNanos) {
    if (!measuring || nowNanos - windowStartNanos >= windowNanos) {
      measuring = true;
      windowStartNanos = nowNanos;
      offeredBefore = offered;
      offered = 0;
      answered = 0;
    }
    offered++;
    return Math.max(offered, offeredBefore) > MARGIN * mostAnswered;
  }

  void answered() {
    mostAnswered = Math.max(mostAnswered, ++answered);
  }

  /** Notes so many requests, all of which were answered at once. */
  void borne(int requests, long nowNanos, long windowNanos) {
    for (int i = 0; i < requests; i++) {
      offerExceeds(nowNanos, windowNanos);
      answered();
    }
  }

  /** Waiting has not helped, so what the table once did says nothing any more. */
  void timedOut() {
    mostAnswered = answered;
  }
}
