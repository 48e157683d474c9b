package io.refloat.client.routing;

import io.refloat.protocol.Address;
import io.refloat.protocol.LingerPolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The lanes to one server. Its first request leaves at once; those that follow leave together, at
 * the client's {@link LingerPolicy}. So batches grow with the load, and the server wakes once for
 * the writes, gets and scans of a departure.
 *
 * <p>A server that many clients keep busy appends on a beat, and says when the next is. Writes then
 * leave just in time for it: sooner they would only wait there, and take more calls.
 */
final class ServerBatcher {
  /** Allows for the router's tick, and for the way to the server. */
  private static final long AHEAD_OF_THE_BEAT_NANOS = Duration.ofMillis(8).toNanos();

  /** After so long without a departure, a link knows nothing that a new one would need. */
  private static final long MEMORY_NANOS = 2 * LingerPolicy.LONGEST_BEAT.toNanos();

  private static final int LANES_KEPT = 16;

  final Address server;
  final CallPacer pacer = new CallPacer();

  private final Map<SendQueue.Key, SendQueue> lanes = new LinkedHashMap<>();
  private long lastDepartureNanos;
  private boolean hasSent;
  private boolean followsBeat;
  private long writesDueNanos;

  /** One call's worth of attempts, from lanes of one kind. */
  record Call(ServerBatcher link, RequestKind kind, List<SendQueue> lanes, List<Attempt> attempts) {
    /** May be called without the router's lock. */
    long bytes() {
      return attempts.stream().mapToLong(attempt -> attempt.request.bytes).sum();
    }
  }

  ServerBatcher(Address server) {
    this.server = server;
  }

  SendQueue laneFor(Request request) {
    return lanes.computeIfAbsent(request.laneKey, SendQueue::new);
  }

  boolean isHeldUp(SendQueue.Key key, long sinceNanos, long nowNanos) {
    SendQueue lane = lanes.get(key);
    return lane != null && lane.isHeldUp(sinceNanos, nowNanos);
  }

  /**
   * Notes a new request, and returns how long it would wait if the server is overloaded. When that
   * is for want of processors, a table's lanes all share the longest wait. Otherwise its few scans
   * would all get in, however many times the usual there were, at the cost of far more puts.
   */
  Duration offer(Request request, long nowNanos, long windowNanos) {
    SendQueue own = laneFor(request);
    long wait = own.estimate.offer(own.backlog(), nowNanos, windowNanos).toNanos();
    for (SendQueue lane : lanes.values()) {
      long ofLane = lane.estimate.waitForProcessorsNanos(lane.backlog(), nowNanos, windowNanos);
      wait = ofLane > wait && lane.key.table().equals(request.table) ? ofLane : wait;
    }
    return Duration.ofNanos(wait);
  }

  /**
   * Whether a request should be refused rather than wait so long. Usually it may wait for half of
   * its timeout. But a queue that stands adds nothing to what gets done, and must be worked off
   * afterwards. And a server that is just back from an outage is cold, and will soon be faster. So
   * will one that fails at a {@linkplain PeakThroughput load that has not grown}, unless that
   * lasts.
   */
  boolean isTooLong(
      Duration wait, String table, boolean loadHasGrown, long nowNanos, long windowNanos) {
    long timeoutNanos = OverloadDetector.WINDOWS_PER_TIMEOUT * windowNanos;
    if (wait.toNanos() <= timeoutNanos / 8) {
      return false;
    }
    boolean recovering = false;
    for (SendQueue lane : lanes.values()) {
      if (lane.estimate.isLasting(nowNanos, windowNanos) && lane.key.table().equals(table)) {
        return true;
      }
      recovering |= lane.estimate.isRecovering(nowNanos, windowNanos);
    }
    return loadHasGrown && wait.toNanos() > (recovering ? timeoutNanos : timeoutNanos / 2);
  }

  /** The calls to make now, each of which counts until its lanes have heard of it. */
  List<Call> takeCalls(long nowNanos, LingerPolicy pace) {
    if (!isDue(nowNanos, pace)) {
      return List.of();
    }
    var calls = new ArrayList<Call>();
    for (SendQueue lane : lanes.values()) {
      while (maySend(lane, nowNanos)) {
        calls.add(takeCall(lane, nowNanos));
      }
    }
    calls.forEach(call -> departed(call, nowNanos));
    return calls;
  }

  /** Lanes with little in them share a call. One with a backlog has its own, and its own turn. */
  private Call takeCall(SendQueue first, long nowNanos) {
    RequestKind kind = first.key.kind();
    var call = new Call(this, kind, new ArrayList<>(List.of(first)), new ArrayList<>());
    boolean shares = !first.isWorthwhile();
    long bytes = first.fill(call.attempts(), 0, nowNanos);
    for (SendQueue other : lanes.values()) {
      if (shares
          && other.key.kind() == kind
          && call.attempts().size() < kind.maxBatch
          && bytes < SendQueue.FULL_BATCH_BYTES
          && !other.isWorthwhile()
          && !other.equals(first)
          && other.maySend(nowNanos)) {
        bytes = other.fill(call.attempts(), bytes, nowNanos);
        call.lanes().add(other);
      }
    }
    return call;
  }

  /** Keeps the lanes few, for a client that goes through many tables. */
  void forgetIdleLanes() {
    if (lanes.size() > LANES_KEPT) {
      lanes.values().removeIf(SendQueue::isIdle);
    }
  }

  /** Takes in what the answer to a write said. Zero means that the server keeps no beat. */
  void nextAppendIn(long nanos, long nowNanos) {
    followsBeat = nanos > 0;
    writesDueNanos =
        nowNanos + Math.min(nanos, LingerPolicy.LONGEST_BEAT.toNanos()) - AHEAD_OF_THE_BEAT_NANOS;
  }

  /** Whether nothing is queued or in flight. */
  boolean isIdle() {
    return lanes.values().stream().allMatch(SendQueue::isIdle);
  }

  boolean isForgettable(long nowNanos) {
    return (!hasSent || nowNanos - lastDepartureNanos >= MEMORY_NANOS) && isIdle();
  }

  private void departed(Call call, long nowNanos) {
    hasSent = true;
    lastDepartureNanos = nowNanos;
    if (call.kind() == RequestKind.WRITE) {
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
          && (rested || isOnTheBeat(lane) || lane.cannotWait(nowNanos, pace))) {
        return true;
      }
    }
    return false;
  }

  private boolean maySend(SendQueue lane, long nowNanos) {
    boolean early = isOnTheBeat(lane) && nowNanos - writesDueNanos < 0 && !lane.isWorthwhile();
    return !early && lane.maySend(nowNanos);
  }

  private boolean isOnTheBeat(SendQueue lane) {
    return followsBeat && lane.key.kind() == RequestKind.WRITE;
  }
}
