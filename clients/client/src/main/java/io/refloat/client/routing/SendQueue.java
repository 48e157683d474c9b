package io.refloat.client.routing;

import io.refloat.protocol.LingerPolicy;
import java.time.Duration;
import java.util.List;

/**
 * Like attempts on their way to one server, and those that it has not answered yet. The server says
 * how much it may have, and the rest waits here, in order.
 */
final class SendQueue {
  /**
   * What may wait for different reasons has a lane of its own: one table's backlog holds up no
   * other table, and neither changes that wait for their rows nor bulky ones that wait for room
   * hold up a put.
   */
  record Key(RequestKind kind, String table, boolean readsRow, boolean bulky) {}

  static final int FULL_BATCH_BYTES = 2 << 20;

  private static final int USUAL_CALLS = 2;
  private static final int CALLS_OF_AWAITED_BATCHES = 16;

  /**
   * Small batches gather while calls are out, but each call holds them up only this long. It adds
   * up, or a server that is slow from too many calls would be sent ever more.
   */
  private static final long PATIENCE_NANOS = Duration.ofMillis(10).toNanos();

  final Key key;
  final OverloadDetector estimate = new OverloadDetector();

  /** Oldest first, so that a request that was refused does not lose its place. */
  private final AttemptQueue queue = new AttemptQueue();

  private long queuedBytes;
  private long abandonedBytes;
  private int unanswered;
  private long unansweredBytes;
  private long creditBytes = FULL_BATCH_BYTES;
  private boolean heldBack;
  private long heldBackUntilNanos;

  /** Those of which the server has said nothing yet. */
  private int calls;

  private long lastSentNanos;

  SendQueue(Key key) {
    this.key = key;
  }

  void add(Attempt attempt) {
    attempt.lane = this;
    queue.add(attempt);
    queuedBytes += attempt.request.bytes;
  }

  /**
   * Its request has ended out of turn. No bound counts its memory any more, so it must not stay
   * until it is first in the queue. Sweeping only now and then keeps the cost of each constant.
   */
  void abandoned(Attempt attempt) {
    abandonedBytes += attempt.request.bytes;
    if (abandonedBytes > queuedBytes / 8) {
      abandonedBytes = 0;
      queuedBytes -= queue.sweep();
    }
  }

  boolean isIdle() {
    return backlog() == 0;
  }

  int backlog() {
    return queue.size() + unanswered;
  }

  /** Whether anything is queued, and the server and the calls in flight leave room for it. */
  boolean maySend(long nowNanos) {
    while (!queue.isEmpty() && !queue.element().counts()) {
      queuedBytes -= queue.remove().request.bytes;
    }
    heldBack &= nowNanos - heldBackUntilNanos < 0;
    boolean full = queue.size() >= key.kind().maxBatch || queuedBytes >= FULL_BATCH_BYTES;
    boolean heldUp = nowNanos - lastSentNanos > PATIENCE_NANOS * (calls - 1);
    return !queue.isEmpty()
        && !heldBack
        && hasRoom()
        && (calls < USUAL_CALLS
            || (calls < key.kind().maxCalls && (full || heldUp || isAwaitedBatch())));
  }

  /**
   * Its caller adds nothing until it is answered. See journal/decisions/write-path-third-pass.md.
   */
  private boolean isAwaitedBatch() {
    return key.kind() == RequestKind.WRITE
        && calls < CALLS_OF_AWAITED_BATCHES
        && queue.element().request.awaited
        && isWorthwhile();
  }

  boolean isWorthwhile() {
    return LingerPolicy.isWorthwhile(queue.size(), queuedBytes);
  }

  /**
   * Whether what is queued has gathered or waited enough, here or for its shard to come back. One
   * that was refused is in no hurry, or the scouts of a recovery would undo the pace.
   */
  boolean cannotWait(long nowNanos, LingerPolicy pace) {
    Request oldest = queue.element().request;
    return isWorthwhile()
        || (oldest.failures == 0 && pace.hasPassedSince(oldest.admittedNanos, nowNanos));
  }

  /**
   * Adds to a batch that holds so many bytes, and returns how many it holds then. That counts as a
   * call until {@link #callHeardOf}. Called only if it {@link #maySend}.
   */
  long fill(List<Attempt> batch, long batchBytes, long nowNanos) {
    long bytes = batchBytes;
    while (!queue.isEmpty()
        && batch.size() < key.kind().maxBatch
        // A server may refuse a call for its size, and a full batch is within what any allows.
        && (batch.isEmpty() || bytes + queue.element().request.bytes <= FULL_BATCH_BYTES)
        && hasRoom()) {
      Attempt attempt = queue.remove();
      queuedBytes -= attempt.request.bytes;
      if (attempt.counts()) {
        batch.add(attempt);
        bytes += attempt.request.bytes;
        unanswered++;
        unansweredBytes += attempt.request.bytes;
      }
    }
    calls++;
    lastSentNanos = nowNanos;
    return bytes;
  }

  /** Counts a call that was made past this queue. */
  void adopt(List<Attempt> call, long nowNanos) {
    for (Attempt attempt : call) {
      attempt.lane = this;
      unanswered++;
      unansweredBytes += attempt.request.bytes;
    }
    calls++;
    lastSentNanos = nowNanos;
  }

  /** Whether the server wants no more, or a request has been queued since that moment. */
  boolean isHeldUp(long sinceNanos, long nowNanos) {
    return (heldBack && nowNanos - heldBackUntilNanos < 0)
        || !hasRoom()
        || (!queue.isEmpty() && queue.element().request.admittedNanos - sinceNanos <= 0);
  }

  private boolean hasRoom() {
    return unansweredBytes < creditBytes;
  }

  /** A call has had its first reply, or has failed. */
  void callHeardOf() {
    calls--;
  }

  /** An attempt that was sent has been answered, refused or lost. */
  void ended(Attempt attempt) {
    unanswered--;
    unansweredBytes -= attempt.request.bytes;
  }

  void setCredit(long bytes) {
    creditBytes = bytes;
  }

  void holdBackUntil(long nanos) {
    heldBack = true;
    heldBackUntilNanos = nanos;
  }
}
