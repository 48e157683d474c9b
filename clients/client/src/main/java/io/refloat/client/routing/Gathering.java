package io.refloat.client.routing;

import io.refloat.protocol.LingerPolicy;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A batcher's word to other threads that a lane will not leave before some time, unless a reply
 * comes or it has gathered enough. So they need not wake its thread to add to it.
 */
final class Gathering {
  final long untilNanos;

  /** Whether a {@link Linger} holds it back, which a lull or a few more writes would end. */
  final boolean lingers;

  private final SendQueue.Key lane;

  private final AtomicInteger items;
  private final AtomicLong bytes;

  Gathering(SendQueue lane, long untilNanos, boolean lingers) {
    this.lingers = lingers;
    this.lane = lane.key;
    this.untilNanos = untilNanos;
    items = new AtomicInteger(lane.queuedItems());
    bytes = new AtomicLong(lane.queuedBytes());
  }

  /** Whether these would only wait with the others. */
  boolean absorbs(List<Attempt> attempts, long nowNanos) {
    long more = 0;
    for (Attempt attempt : attempts) {
      if (!attempt.request.laneKey.equals(lane) || (attempt.hasWaitedForItsShard() && !lingers)) {
        return false;
      }
      more += attempt.request.bytes;
    }
    int all = items.addAndGet(attempts.size());
    return nowNanos - untilNanos < 0
        && (!lingers || all < Linger.ENOUGH_WRITES)
        && !LingerPolicy.isWorthwhile(all, bytes.addAndGet(more));
  }
}
