package io.refloat.client.routing;

import io.refloat.protocol.Address;
import io.refloat.protocol.Pace;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * The lanes to one server. Its first request leaves at once; those that follow leave together, at
 * the client's {@link Pace}. So batches grow with the load, and the server wakes once for the
 * writes, gets and scans of a departure.
 *
 * <p>A server that many clients keep busy appends on a beat, and says when the next is. Writes then
 * leave just in time for it: sooner they would only wait there, and take more calls.
 */
final class Link {
  /** Allows for the router's tick, and for the way to the server. */
  private static final long AHEAD_OF_THE_BEAT_NANOS = Duration.ofMillis(8).toNanos();

  /** After so long without a departure, a link knows nothing that a new one would need. */
  private static final long MEMORY_NANOS = 2 * Pace.LONGEST_BEAT.toNanos();

  final Address server;

  private final List<Lane> lanes = new ArrayList<>();
  private long lastDepartureNanos;
  private boolean hasSent;
  private boolean followsBeat;
  private long writesDueNanos;

  /** One call's worth of a lane's attempts. */
  record Call(Link link, Lane lane, List<Attempt> attempts) {
    /** May be called without the router's lock. */
    long bytes() {
      return attempts.stream().mapToLong(attempt -> attempt.request.bytes).sum();
    }
  }

  Link(Address server) {
    this.server = server;
  }

  /** A reply waits for all of its batch, so cold shards do not share a lane with the others. */
  void add(Attempt attempt, boolean cold) {
    laneFor(attempt.request.kind, cold).add(attempt);
  }

  /** The calls to make now, each of which counts until its lane is told that it has ended. */
  List<Call> takeCalls(long nowNanos, Pace pace) {
    if (!isDue(nowNanos, pace)) {
      return List.of();
    }
    var calls = new ArrayList<Call>();
    for (Lane lane : lanes) {
      while (maySend(lane, nowNanos)) {
        List<Attempt> batch = lane.takeBatch(nowNanos);
        if (!batch.isEmpty()) {
          calls.add(new Call(this, lane, batch));
        }
      }
    }
    calls.forEach(call -> departed(call, nowNanos));
    return calls;
  }

  /** Takes in what the answer to a write said. Zero means that the server keeps no beat. */
  void nextAppendIn(long nanos, long nowNanos) {
    followsBeat = nanos > 0;
    writesDueNanos =
        nowNanos + Math.min(nanos, Pace.LONGEST_BEAT.toNanos()) - AHEAD_OF_THE_BEAT_NANOS;
  }

  /** Whether nothing is queued or in flight. */
  boolean isIdle() {
    return lanes.stream().allMatch(Lane::isIdle);
  }

  boolean isForgettable(long nowNanos) {
    return (!hasSent || nowNanos - lastDepartureNanos >= MEMORY_NANOS) && isIdle();
  }

  private void departed(Call call, long nowNanos) {
    hasSent = true;
    lastDepartureNanos = nowNanos;
    if (call.lane().kind == Kind.WRITE) {
      // Its answer will tell of the next beat, unless it is late.
      writesDueNanos = nowNanos + Pace.LONGEST_GAP.toNanos();
    }
  }

  private boolean isDue(long nowNanos, Pace pace) {
    boolean rested = !hasSent || pace.hasPassedSince(lastDepartureNanos, nowNanos);
    for (Lane lane : lanes) {
      if (maySend(lane, nowNanos)
          && (rested || isOnTheBeat(lane) || lane.cannotWait(nowNanos, pace))) {
        return true;
      }
    }
    return false;
  }

  private boolean maySend(Lane lane, long nowNanos) {
    boolean early = isOnTheBeat(lane) && nowNanos - writesDueNanos < 0 && !lane.isWorthwhile();
    return !early && lane.maySend(nowNanos);
  }

  private boolean isOnTheBeat(Lane lane) {
    return followsBeat && lane.kind == Kind.WRITE;
  }

  private Lane laneFor(Kind kind, boolean cold) {
    for (Lane lane : lanes) {
      if (lane.kind == kind && lane.cold == cold) {
        return lane;
      }
    }
    var lane = new Lane(kind, cold);
    lanes.add(lane);
    return lane;
  }
}
