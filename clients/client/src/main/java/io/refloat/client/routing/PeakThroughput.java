package io.refloat.client.routing;

import java.util.concurrent.atomic.LongAdder;

/**
 * The most requests of one kind that a table has answered for this client in one window.
 *
 * <p>A server that falls behind looks the same whether the load has grown or its disks are slow for
 * a spell. But a load that the table has borne before is not what is wrong, and a fault is waited
 * out like any other. For any thread.
 */
final class PeakThroughput {
  /** Allows for noise. So much too much for a whole timeout makes a wait of only half of one. */
  private static final double MARGIN = 1.5;

  private final LongAdder offered = new LongAdder();
  private final LongAdder answered = new LongAdder();
  private volatile boolean measuring;
  private volatile long windowStartNanos;

  // Of earlier windows. Guarded by this.
  private long offeredBefore;
  private long mostAnswered;

  void offered(long nowNanos, long windowNanos) {
    if (isOver(nowNanos, windowNanos)) {
      beginWindow(nowNanos, windowNanos);
    }
    offered.increment();
  }

  void answered() {
    answered.increment();
  }

  /** Whether there are more requests than have ever been answered. */
  synchronized boolean hasGrown() {
    return Math.max(offered.sum(), offeredBefore) > MARGIN * Math.max(mostAnswered, answered.sum());
  }

  /** Waiting has not helped, so what the table once did says nothing any more. */
  synchronized void timedOut() {
    mostAnswered = 0;
  }

  private boolean isOver(long nowNanos, long windowNanos) {
    return !measuring || nowNanos - windowStartNanos >= windowNanos;
  }

  private synchronized void beginWindow(long nowNanos, long windowNanos) {
    if (isOver(nowNanos, windowNanos)) {
      windowStartNanos = nowNanos;
      measuring = true;
      offeredBefore = offered.sumThenReset();
      mostAnswered = Math.max(mostAnswered, answered.sumThenReset());
    }
  }
}
