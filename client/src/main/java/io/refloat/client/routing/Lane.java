package io.refloat.client.routing;

import io.refloat.protocol.Pace;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Attempts of one kind on their way to one server, and the calls that are carrying others. */
final class Lane {
  private static final int USUAL_CALLS = 2;
  private static final int FULL_BATCH_BYTES = 2 << 20;

  /** A backlog waits here. In the server it would take memory, time out, and be sent again. */
  private static final int MAX_SENT_BYTES = 8 * FULL_BATCH_BYTES;

  /**
   * How long each slow call may hold up those behind it. It adds up, or a server that is slow from
   * too many calls would be sent ever more.
   */
  private static final long PATIENCE_NANOS = Duration.ofMillis(10).toNanos();

  final Kind kind;
  final boolean cold;

  /** Oldest first: a busy server refuses the end of a batch, and those must not queue again. */
  private final AttemptQueue queue = new AttemptQueue();

  private long queuedBytes;
  private long sentBytes;
  private int calls;
  private long lastSentNanos;

  /** Narrows while the server cannot get through its calls, so that the queue is here, in order. */
  private int mostCalls;

  Lane(Kind kind, boolean cold) {
    this.kind = kind;
    this.cold = cold;
    this.mostCalls = kind.maxCalls;
  }

  void add(Attempt attempt) {
    queue.add(attempt);
    queuedBytes += attempt.request.bytes;
  }

  boolean isIdle() {
    return queue.isEmpty() && calls == 0;
  }

  /** Whether anything is queued, and the calls in flight leave room for it. */
  boolean maySend(long nowNanos) {
    boolean full = queue.size() >= kind.maxBatch || queuedBytes >= FULL_BATCH_BYTES;
    boolean heldUp = nowNanos - lastSentNanos > PATIENCE_NANOS * (calls - 1);
    return !queue.isEmpty()
        && sentBytes < MAX_SENT_BYTES
        && (calls < USUAL_CALLS || (calls < mostCalls && (full || heldUp)));
  }

  boolean isWorthwhile() {
    return Pace.isWorthwhile(queue.size(), queuedBytes);
  }

  /**
   * Whether what is queued has gathered or waited enough, here or for its shard to come back. One
   * that was refused is in no hurry, or the scouts of a recovery would undo the pace.
   */
  boolean cannotWait(long nowNanos, Pace pace) {
    Request oldest = queue.element().request;
    return isWorthwhile()
        || (oldest.failures == 0 && pace.hasPassedSince(oldest.admittedNanos, nowNanos));
  }

  /** The next batch, which counts as a call until {@link #callEnded} unless it is empty. */
  List<Attempt> takeBatch(long nowNanos) {
    var batch = new ArrayList<Attempt>();
    int bytes = 0;
    while (!queue.isEmpty() && batch.size() < kind.maxBatch && bytes < FULL_BATCH_BYTES) {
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
    }
    return batch;
  }

  void callEnded(long bytes, boolean serverIsBehind) {
    mostCalls =
        serverIsBehind
            ? Math.max(Math.min(mostCalls, calls) / 2, USUAL_CALLS)
            : Math.min(mostCalls + 1, kind.maxCalls);
    calls--;
    sentBytes -= bytes;
  }
}
