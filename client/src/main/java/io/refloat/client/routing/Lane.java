package io.refloat.client.routing;

import io.refloat.protocol.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Attempts of one kind on their way to one server. A request that finds the lane free leaves at
 * once; those that come while it is busy leave together, at the client's {@link Pace}. So batches
 * grow with the load, and a lone request never waits.
 */
final class Lane {
  private static final int USUAL_CALLS = 2;
  private static final int FULL_BATCH_BYTES = 2 << 20;

  /** A backlog waits here. In the server it would take memory, time out, and be sent again. */
  private static final int MAX_SENT_BYTES = 8 * FULL_BATCH_BYTES;

  /**
   * How long each slow call may hold up those behind it. It adds up, or a server that is slow from
   * too many calls would be sent ever more.
   */
  private static final Duration PATIENCE = Duration.ofMillis(10);

  final Key key;

  /** Oldest first: a busy server refuses the end of a batch, and those must not queue again. */
  private final Queue<Attempt> queue =
      new PriorityQueue<>(Comparator.comparingLong(attempt -> attempt.request.number));

  private long queuedBytes;
  private long sentBytes;
  private int calls;
  private long lastSentNanos;

  /** Since it was last idle. */
  private boolean hasSent;

  /** Narrows while the server cannot get through its calls, so that the queue is here, in order. */
  private int mostCalls;

  /** A reply waits for all of its batch, so cold shards do not share a lane with the others. */
  record Key(Address server, Kind kind, boolean cold) {}

  Lane(Key key) {
    this.key = key;
    this.mostCalls = key.kind().maxCalls;
  }

  void add(Attempt attempt) {
    queue.add(attempt);
    queuedBytes += attempt.request.bytes;
  }

  boolean isEmpty() {
    return queue.isEmpty();
  }

  boolean isIdle() {
    return isEmpty() && calls == 0;
  }

  /** The next batch, which counts as a call until {@link #callEnded}; none if it should wait. */
  List<Attempt> takeBatch(long nowNanos, Pace pace) {
    if (!maySend(nowNanos, pace)) {
      return List.of();
    }
    var batch = new ArrayList<Attempt>();
    int bytes = 0;
    while (!queue.isEmpty() && batch.size() < key.kind().maxBatch && bytes < FULL_BATCH_BYTES) {
      Attempt attempt = queue.remove();
      queuedBytes -= attempt.request.bytes;
      if (attempt.counts()) {
        batch.add(attempt);
        bytes += attempt.request.bytes;
      }
    }
    if (!batch.isEmpty()) {
      calls++;
      sentBytes += bytes;
      lastSentNanos = nowNanos;
      hasSent = true;
    }
    return batch;
  }

  void callEnded(List<Attempt> batch, boolean serverIsBehind) {
    mostCalls =
        serverIsBehind
            ? Math.max(Math.min(mostCalls, calls) / 2, USUAL_CALLS)
            : Math.min(mostCalls + 1, key.kind().maxCalls);
    calls--;
    batch.forEach(attempt -> sentBytes -= attempt.request.bytes);
    hasSent &= !isIdle();
  }

  private boolean maySend(long nowNanos, Pace pace) {
    boolean full = queue.size() >= key.kind().maxBatch || queuedBytes >= FULL_BATCH_BYTES;
    boolean heldUp = nowNanos - lastSentNanos > PATIENCE.toNanos() * (calls - 1);
    boolean due =
        !hasSent || full || pace.allows(nowNanos - lastSentNanos, queue.size(), queuedBytes);
    return !queue.isEmpty()
        && due
        && sentBytes < MAX_SENT_BYTES
        && (calls < USUAL_CALLS || (calls < mostCalls && (full || heldUp)));
  }
}
