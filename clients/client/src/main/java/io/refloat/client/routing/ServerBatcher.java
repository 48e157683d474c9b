package io.refloat.client.routing;

import com.google.common.primitives.Longs;
import io.refloat.protocol.LingerPolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Decides when the attempts for one server leave, and in which calls. Every rule by which the
 * client makes a request wait for others is here. It has no clock or thread of its own.
 *
 * <p>A request leaves at once unless two calls of its lane are out, and those that come meanwhile
 * leave together. So batches grow with the load. Writes that nobody waits for also keep to the
 * client's {@link Linger}.
 */
final class ServerBatcher {
  /**
   * Small batches gather while calls are out, but each call holds them up only this long. It adds
   * up, or a server that is slow from too many calls would be sent ever more.
   */
  private static final long PATIENCE_NANOS = Duration.ofMillis(10).toNanos();

  /** The wait of a lane that only a reply can end. It is looked at then, in case of a mistake. */
  private static final long UNTIL_A_REPLY_NANOS = Duration.ofSeconds(1).toNanos();

  private static final int USUAL_CALLS = 2;
  private static final int CALLS_OF_AWAITED_BATCHES = 16;
  private static final int LANES_KEPT = 16;

  final Reachability reachability = new Reachability();

  private final CallPacer pacer = new CallPacer();
  private final Map<SendQueue.Key, SendQueue> lanes = new LinkedHashMap<>();

  private long lastPatientNanos;

  /** Whether patient writes have left since the client last had all its answers. */
  private boolean isPausing;

  /** One call's worth of attempts, from lanes of one kind. */
  record Call(
      ServerBatcher batcher, RequestKind kind, List<SendQueue> lanes, List<Attempt> attempts) {
    /** The first part of its reply has come, or the news that none will. */
    void heard(long sentNanos, long nowNanos) {
      batcher.pacer.heard(sentNanos, nowNanos);
    }

    /** A large call is worth a wake of its server. */
    boolean isPatient() {
      if (!lanes.get(0).key.patient()) {
        return false;
      }
      long bytes = 0;
      for (Attempt attempt : attempts) {
        bytes += attempt.request.bytes;
      }
      return !LingerPolicy.isWorthwhile(attempts.size(), bytes);
    }

    int takeOffered() {
      int offered = 0;
      for (SendQueue lane : lanes) {
        offered += lane.takeOffered();
      }
      return offered;
    }
  }

  SendQueue laneFor(Request request) {
    return lanes.computeIfAbsent(request.laneKey, SendQueue::new);
  }

  /**
   * One that has waited for its shard does not also wait out a backlog that the heir had before.
   * Bulky ones keep their order, since the later would take the room of the earlier.
   */
  SendQueue laneFor(Attempt attempt, long nowNanos) {
    SendQueue usual = laneFor(attempt.request);
    return attempt.hasWaitedForItsShard() && !usual.key.bulky() && usual.isBackedUp(nowNanos)
        ? lanes.computeIfAbsent(usual.key.passing(), SendQueue::new)
        : usual;
  }

  Collection<SendQueue> lanes() {
    return lanes.values();
  }

  /**
   * The calls to make now, each of which counts until its lanes have heard of it.
   *
   * @param leaves takes an attempt for a call, unless its request no longer relies on it
   */
  List<Call> takeCalls(long nowNanos, Linger pace, Predicate<Attempt> leaves) {
    var calls = new ArrayList<Call>(1);
    for (SendQueue lane : lanes.values()) {
      while (lane.hasQueued() && waitNanos(lane, nowNanos, pace) <= 0) {
        Call call = takeCall(lane, nowNanos, leaves);
        if (!call.attempts.isEmpty()) {
          calls.add(call);
          reachability.sent(nowNanos);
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
    var call =
        new Call(
            this,
            kind,
            new ArrayList<>(1),
            new ArrayList<>(Math.min(first.queuedItems(), kind.maxBatch)));
    int most = reachability.isInDoubt(nowNanos) ? 1 : kind.maxBatch;
    boolean shares = !first.isWorthwhile();
    long bytes = first.fill(call, most, 0, nowNanos, leaves);
    for (SendQueue other : lanes.values()) {
      if (shares
          && other.key.kind() == kind
          && other.key.behalf().equals(first.key.behalf())
          && other.key.patient() == first.key.patient()
          && call.attempts.size() < most
          && bytes < SendQueue.FULL_BATCH_BYTES
          && !other.isWorthwhile()
          && !other.equals(first)
          && other.hasQueued()
          && blockedNanos(other, nowNanos) <= 0) {
        bytes = other.fill(call, most, bytes, nowNanos, leaves);
      }
    }
    // A server's threads then take turns at each shard for many changes, and not for each.
    if (kind == RequestKind.WRITE && LingerPolicy.isWorthwhile(call.attempts.size(), 0)) {
      call.attempts.sort(Comparator.comparingLong(attempt -> attempt.route.shardId));
    }
    return call;
  }

  /** The next patient write leaves at once. */
  void endPause() {
    isPausing = false;
  }

  /** What {@link #takeCalls} has just left queued. */
  List<Gathering> gatherings(long nowNanos, Linger pace) {
    var held = new ArrayList<Gathering>();
    for (SendQueue lane : lanes.values()) {
      if (lane.hasQueued()) {
        boolean lingers = lingerNanos(lane, nowNanos, pace) > 0;
        held.add(new Gathering(lane, nowNanos + waitNanos(lane, nowNanos, pace), lingers));
      }
    }
    return held;
  }

  /** For how long a lane that has something queued does not leave, unless more or a reply comes. */
  private long waitNanos(SendQueue lane, long nowNanos, Linger pace) {
    long blocked = Math.max(blockedNanos(lane, nowNanos), reachability.waitNanos(nowNanos));
    return lane.isWorthwhile()
        ? blocked
        : Longs.max(blocked, pacer.waitNanos(nowNanos), lingerNanos(lane, nowNanos, pace));
  }

  /**
   * How much longer a lane gathers. A write that has waited for its shard does not wait again. But
   * one that was refused is in no hurry, or the scouts of a recovery would undo the pace.
   */
  private long lingerNanos(SendQueue lane, long nowNanos, Linger pace) {
    if (!lane.key.patient() || !isPausing || lane.queuedItems() >= Linger.ENOUGH_WRITES) {
      return 0;
    }
    Attempt oldest = lane.oldest();
    long ofOldest = oldest.troubles.pauses() == 0 ? nowNanos - oldest.request.admittedNanos : 0;
    return pace.gapNanos() - Math.max(nowNanos - lastPatientNanos, ofOldest);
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

  private void departed(Call call, long nowNanos) {

    pacer.sent(nowNanos);
    if (call.lanes.get(0).key.patient()) {
      isPausing = true;
      lastPatientNanos = nowNanos;
    }
  }

  /** Until the server wants what is queued, and the calls in flight leave room for one more. */
  private static long blockedNanos(SendQueue lane, long nowNanos) {
    int calls = lane.unheardCalls();
    if (!lane.hasRoom() || calls >= lane.key.kind().maxCalls) {
      return UNTIL_A_REPLY_NANOS;
    }
    long heldBack = lane.heldBackNanos(nowNanos);
    return calls < USUAL_CALLS || lane.isFull() || isAwaitedBatch(lane)
        ? heldBack
        : Math.max(heldBack, PATIENCE_NANOS * (calls - 1) - (nowNanos - lane.lastSentNanos()));
  }

  /** A blocked caller cannot add to its batch, so holding the batch back gains nothing. */
  private static boolean isAwaitedBatch(SendQueue lane) {
    return lane.key.kind() == RequestKind.WRITE
        && lane.unheardCalls() < CALLS_OF_AWAITED_BATCHES
        && lane.oldest().request.manner.isAwaited()
        && lane.isWorthwhile();
  }
}
