package io.refloat.client.routing;

import io.refloat.protocol.LingerPolicy;
import io.refloat.protocol.access.OnBehalfOf;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Like attempts on their way to one server, and those that it has not answered yet. The server says
 * how much it may have, and the rest waits here, in order. Its {@link ServerBatcher} says when.
 */
final class SendQueue {
  /**
   * What may wait for different reasons has a lane of its own: one table's backlog holds up no
   * other table, and neither changes that wait for their rows nor bulky ones that wait for room
   * hold up a put. Nor does a write that may wait for its server's beat hold up one that may not. A
   * call has one caller, so each of a gateway's has its own lanes.
   *
   * @param passes whether it is for retries that go past the backlog of the lane that is like it
   */
  record Key(
      RequestKind kind,
      OnBehalfOf behalf,
      String table,
      boolean readsRow,
      boolean bulky,
      boolean patient,
      boolean passes) {
    Key passing() {
      return new Key(kind, behalf, table, readsRow, bulky, patient, true);
    }
  }

  static final int FULL_BATCH_BYTES = 2 << 20;

  private static final long LIMIT_LASTS_NANOS = Duration.ofSeconds(5).toNanos();

  private record Limited(String why, long sinceNanos) {}

  final Key key;

  private volatile @Nullable Limited limited;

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

  /** Since the last call told the server of them. */
  private int offered;

  SendQueue(Key key) {
    this.key = key;
  }

  void add(Attempt attempt) {
    attempt.lane = this;
    queue.add(attempt);
    offered += attempt.isOffer ? 1 : 0;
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
    return queue.isEmpty() && unanswered == 0;
  }

  /** Drops the attempts at its head on which nobody relies any more. */
  boolean hasQueued() {
    while (!queue.isEmpty() && !queue.element().counts()) {
      queuedBytes -= queue.remove().request.bytes;
    }
    return !queue.isEmpty();
  }

  Attempt oldest() {
    return queue.element();
  }

  void addQueuedTo(List<Attempt> attempts) {
    queue.addAllTo(attempts);
  }

  /** What is left of the pause that the server has asked for. */
  long heldBackNanos(long nowNanos) {
    heldBack &= nowNanos - heldBackUntilNanos < 0;
    return heldBack ? heldBackUntilNanos - nowNanos : 0;
  }

  boolean isWorthwhile() {
    return LingerPolicy.isWorthwhile(queue.size(), queuedBytes);
  }

  boolean isFull() {
    return queue.size() >= key.kind().maxBatch || queuedBytes >= FULL_BATCH_BYTES;
  }

  int queuedItems() {
    return queue.size();
  }

  long queuedBytes() {
    return queuedBytes;
  }

  int unheardCalls() {
    return calls;
  }

  long lastSentNanos() {
    return lastSentNanos;
  }

  /**
   * Adds to a call that holds so many bytes, and returns how many it holds then. If it has added
   * any, the call counts here until {@link #callHeardOf}.
   */
  long fill(
      ServerBatcher.Call call,
      int mostItems,
      long callBytes,
      long nowNanos,
      Predicate<Attempt> leaves) {
    List<Attempt> batch = call.attempts();
    long bytes = callBytes;
    while (!queue.isEmpty()
        && batch.size() < mostItems
        // A server may refuse a call for its size, and a full batch is within what any allows.
        && (batch.isEmpty() || bytes + queue.element().request.bytes <= FULL_BATCH_BYTES)
        && hasRoom()) {
      Attempt attempt = queue.remove();
      queuedBytes -= attempt.request.bytes;
      if (leaves.test(attempt)) {
        batch.add(attempt);
        bytes += attempt.request.bytes;
        unanswered++;
        unansweredBytes += attempt.request.bytes;
      }
    }
    if (bytes > callBytes) {
      call.lanes().add(this);
      calls++;
      lastSentNanos = nowNanos;
    }
    return bytes;
  }

  /** One that was queued has been refused here after all, so it adds nothing to the load. */
  void withdrawOffer() {
    offered = Math.max(offered - 1, 0);
  }

  int takeOffered() {
    int since = offered;
    offered = 0;
    return since;
  }

  /** Whether the server's credit allows more. */
  boolean hasRoom() {
    return unansweredBytes < creditBytes;
  }

  /** Whether the server wants no more for now, and what waits here waits only for that. */
  boolean isBackedUp(long nowNanos) {
    return (!hasRoom() || heldBackNanos(nowNanos) > 0)
        && !(hasQueued() && oldest().hasWaitedForItsShard());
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

  /** The server has refused one of its attempts for its caller's limit on a rate. */
  void noteLimit(String why, long nowNanos) {
    limited = new Limited(why, nowNanos);
  }

  /** What the server said then, if that was of late. For any thread. */
  @Nullable String limit(long nowNanos) {
    Limited last = limited;
    return last != null && nowNanos - last.sinceNanos < LIMIT_LASTS_NANOS ? last.why : null;
  }

  void holdBackUntil(long nanos) {
    heldBack = true;
    heldBackUntilNanos = nanos;
  }
}
