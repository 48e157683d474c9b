package io.refloat.client.routing;

import io.refloat.protocol.LingerPolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the attempts for one server leave, and in which calls. Every rule by which the
 * client makes a request wait for others is here. It has no clock or thread of its own.
 *
 * <p>The first request leaves at once; those that follow leave together, at the client's {@link
 * LingerPolicy}. So batches grow with the load, and the server wakes once for the writes, gets and
 * scans of a departure.
 *
 * <p>A server that many clients keep busy appends on a beat, and says when the next is. Writes then
 * leave just in time for it: sooner they would only wait there, and take more calls.
 */
final class ServerBatcher {
  /** Allows for the router's tick, and for the way to the server. */
  private static final long AHEAD_OF_THE_BEAT_NANOS = Duration.ofMillis(8).toNanos();

  /** After so long without a departure, it knows nothing that a new one would need. */
  private static final long MEMORY_NANOS = 2 * LingerPolicy.LONGEST_BEAT.toNanos();

  /**
   * Callers who add nothing for this long are probably waiting for their answers. One server's
   * queue cannot tell: of hundreds, each often gets nothing for longer even from a busy client.
   */
  private static final long LULL_NANOS = Duration.ofMillis(5).toNanos();

  /**
   * Small batches gather while calls are out, but each call holds them up only this long. It adds
   * up, or a server that is slow from too many calls would be sent ever more.
   */
  private static final long PATIENCE_NANOS = Duration.ofMillis(10).toNanos();

  private static final int USUAL_CALLS = 2;
  private static final int CALLS_OF_AWAITED_BATCHES = 16;
  private static final int LANES_KEPT = 16;

  private final CallPacer pacer = new CallPacer();
  private final Map<SendQueue.Key, SendQueue> lanes = new LinkedHashMap<>();
  private long lastDepartureNanos;
  private boolean hasSent;
  private boolean followsBeat;
  private long writesDueNanos;

  /** One call's worth of attempts, from lanes of one kind. */
  record Call(
      ServerBatcher batcher, RequestKind kind, List<SendQueue> lanes, List<Attempt> attempts) {
    /** A part of its reply has come, or with null the news that none will. */
    void heard(RequestKind.@Nullable Reply reply, boolean isFirst, long sentNanos, long nowNanos) {
      if (kind == RequestKind.WRITE) {
        batcher.nextAppendIn(reply == null ? 0 : reply.nextAppendNanos(), nowNanos);
      }
      if (isFirst) {
        batcher.pacer.heard(sentNanos, nowNanos);
      }
    }
  }

  /** For a client with so many requests out, whose last was queued so long ago. */
  static LingerPolicy paceOf(int outstanding, long quietNanos) {
    return new LingerPolicy(isLull(quietNanos) ? 0 : outstanding);
  }

  static boolean isLull(long quietNanos) {
    return quietNanos >= LULL_NANOS;
  }

  SendQueue laneFor(Request request) {
    return lanes.computeIfAbsent(request.laneKey, SendQueue::new);
  }

  Collection<SendQueue> lanes() {
    return lanes.values();
  }

  /**
   * The calls to make now, each of which counts until its lanes have heard of it.
   *
   * @param leaves takes an attempt for a call, unless its request no longer relies on it
   */
  List<Call> takeCalls(long nowNanos, LingerPolicy pace, Predicate<Attempt> leaves) {
    if (!isDue(nowNanos, pace)) {
      return List.of();
    }
    var calls = new ArrayList<Call>();
    for (SendQueue lane : lanes.values()) {
      while (maySend(lane, nowNanos)) {
        Call call = takeCall(lane, nowNanos, leaves);
        if (!call.attempts.isEmpty()) {
          calls.add(call);
        }
      }
    }
    calls.forEach(call -> departed(call, nowNanos));
    // A client may go through many tables.
    if (lanes.size() > LANES_KEPT) {
      lanes.values().removeIf(SendQueue::isIdle);
    }
    return calls;
  }

  /** Lanes with little in them share a call. One with a backlog has its own, and its own turn. */
  private Call takeCall(SendQueue first, long nowNanos, Predicate<Attempt> leaves) {
    RequestKind kind = first.key.kind();
    var call = new Call(this, kind, new ArrayList<>(), new ArrayList<>());
    boolean shares = !first.isWorthwhile();
    long bytes = first.fill(call, 0, nowNanos, leaves);
    for (SendQueue other : lanes.values()) {
      if (shares
          && other.key.kind() == kind
          && call.attempts.size() < kind.maxBatch
          && bytes < SendQueue.FULL_BATCH_BYTES
          && !other.isWorthwhile()
          && !other.equals(first)
          && hasGathered(other, nowNanos)) {
        bytes = other.fill(call, bytes, nowNanos, leaves);
      }
    }
    // A server's threads then take turns at each shard for many changes, and not for each.
    if (kind == RequestKind.WRITE && LingerPolicy.isWorthwhile(call.attempts.size(), 0)) {
      call.attempts.sort(Comparator.comparingLong(attempt -> attempt.route.shardId));
    }
    return call;
  }

  /** Takes in what the answer to a write said. Zero means that the server keeps no beat. */
  void nextAppendIn(long nanos, long nowNanos) {
    followsBeat = nanos > 0;
    writesDueNanos =
        nowNanos + Math.min(nanos, LingerPolicy.LONGEST_BEAT.toNanos()) - AHEAD_OF_THE_BEAT_NANOS;
  }

  /** What {@link #takeCalls} has just left queued. */
  List<Gathering> gatherings(long nowNanos, LingerPolicy pace) {
    var held = new ArrayList<Gathering>();
    for (SendQueue lane : lanes.values()) {
      if (lane.hasQueued()) {
        held.add(new Gathering(lane, nowNanos + leastWaitNanos(lane, nowNanos, pace)));
      }
    }
    return held;
  }

  private long leastWaitNanos(SendQueue lane, long nowNanos, LingerPolicy pace) {
    if (!hasGathered(lane, nowNanos)) {
      // It waits for a reply, as a rule. Its other reasons can do with a look at each tick.
      return Router.TICK.toNanos() / 2;
    }
    if (isOnTheBeat(lane)) {
      return writesDueNanos - nowNanos;
    }
    long waited = nowNanos - lastDepartureNanos;
    long ofOldest = nowNanos - lane.oldest().request.admittedNanos;
    return pace.gapNanos(LingerPolicy.LONGEST_GAP) - Math.max(waited, ofOldest);
  }

  boolean hasQueued() {
    for (SendQueue lane : lanes.values()) {
      if (lane.hasQueued()) {
        return true;
      }
    }
    return false;
  }

  /** Whether nothing is queued or in flight. */
  boolean isIdle() {
    for (SendQueue lane : lanes.values()) {
      if (!lane.isIdle()) {
        return false;
      }
    }
    return true;
  }

  boolean hasRested(long nowNanos) {
    return hasSent && nowNanos - lastDepartureNanos >= MEMORY_NANOS;
  }

  private void departed(Call call, long nowNanos) {
    hasSent = true;
    lastDepartureNanos = nowNanos;
    pacer.sent(nowNanos);
    if (call.kind == RequestKind.WRITE) {
      // Its answer will tell of the next beat, unless it is late.
      writesDueNanos = nowNanos + LingerPolicy.LONGEST_GAP.toNanos();
    }
  }

  private boolean isDue(long nowNanos, LingerPolicy pace) {
    boolean rested = !hasSent || pace.hasPassedSince(lastDepartureNanos, nowNanos);
    boolean spaced = !hasSent || nowNanos - lastDepartureNanos >= pacer.gapNanos(nowNanos);
    for (SendQueue lane : lanes.values()) {
      if (maySend(lane, nowNanos)
          && (spaced || lane.isWorthwhile())
          && (rested || isOnTheBeat(lane) || cannotWait(lane, nowNanos, pace))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Whether what is queued has gathered or waited enough, here or for its shard to come back. One
   * that was refused is in no hurry, or the scouts of a recovery would undo the pace.
   */
  private static boolean cannotWait(SendQueue lane, long nowNanos, LingerPolicy pace) {
    Attempt oldest = lane.oldest();
    return lane.isWorthwhile()
        || (oldest.troubles.pauses() == 0
            && pace.hasPassedSince(oldest.request.admittedNanos, nowNanos));
  }

  private boolean maySend(SendQueue lane, long nowNanos) {
    boolean early = isOnTheBeat(lane) && nowNanos - writesDueNanos < 0 && !lane.isWorthwhile();
    return !early && hasGathered(lane, nowNanos);
  }

  /** Whether the server wants what is queued, and the calls in flight leave room for one more. */
  private static boolean hasGathered(SendQueue lane, long nowNanos) {
    if (!lane.hasQueued() || !lane.isWanted(nowNanos)) {
      return false;
    }
    int calls = lane.unheardCalls();
    boolean heldUp = nowNanos - lane.lastSentNanos() > PATIENCE_NANOS * (calls - 1);
    return calls < USUAL_CALLS
        || (calls < lane.key.kind().maxCalls && (lane.isFull() || heldUp || isAwaitedBatch(lane)));
  }

  /** A blocked caller cannot add to its batch, so holding the batch back gains nothing. */
  private static boolean isAwaitedBatch(SendQueue lane) {
    return lane.key.kind() == RequestKind.WRITE
        && lane.unheardCalls() < CALLS_OF_AWAITED_BATCHES
        && lane.oldest().request.awaited
        && lane.isWorthwhile();
  }

  private boolean isOnTheBeat(SendQueue lane) {
    return followsBeat && lane.key.kind() == RequestKind.WRITE;
  }
}
