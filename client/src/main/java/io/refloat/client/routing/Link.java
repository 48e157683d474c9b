package io.refloat.client.routing;

import io.refloat.protocol.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * The lanes to one server. A request that finds them all idle leaves at once; those that come while
 * one is busy leave together, at the client's {@link Pace}. So batches grow with the load, a lone
 * request never waits, and the server wakes once for the writes, gets and scans of a departure.
 */
final class Link {
  /** Callers who add nothing for this long are probably waiting for their answers. */
  private static final long LULL_NANOS = Duration.ofMillis(5).toNanos();

  final Address server;

  private final List<Lane> lanes = new ArrayList<>();
  private long lastArrivalNanos;
  private long lastDepartureNanos;
  private boolean hasSent;

  /** One call's worth of a lane's attempts. */
  record Call(Lane lane, List<Attempt> attempts) {
    /** May be called without the router's lock. */
    long bytes() {
      return attempts.stream().mapToLong(attempt -> attempt.request.bytes).sum();
    }
  }

  Link(Address server) {
    this.server = server;
  }

  /** A reply waits for all of its batch, so cold shards do not share a lane with the others. */
  void add(Attempt attempt, boolean cold, long nowNanos) {
    lastArrivalNanos = nowNanos;
    laneFor(attempt.request.kind, cold).add(attempt);
  }

  /** The calls to make now, each of which counts until its lane is told that it has ended. */
  List<Call> takeCalls(long nowNanos, Pace pace) {
    if (!isDue(nowNanos, pace)) {
      return List.of();
    }
    var calls = new ArrayList<Call>();
    for (Lane lane : lanes) {
      while (lane.maySend(nowNanos)) {
        List<Attempt> batch = lane.takeBatch(nowNanos);
        if (!batch.isEmpty()) {
          calls.add(new Call(lane, batch));
          hasSent = true;
          lastDepartureNanos = nowNanos;
        }
      }
    }
    return calls;
  }

  /** An idle link knows nothing that a new one would need. */
  boolean isIdle() {
    lanes.removeIf(Lane::isIdle);
    return lanes.isEmpty();
  }

  private boolean isDue(long nowNanos, Pace pace) {
    for (Lane lane : lanes) {
      if (lane.maySend(nowNanos) && lane.cannotWait(nowNanos, pace)) {
        return true;
      }
    }
    return !hasSent
        || nowNanos - lastArrivalNanos >= LULL_NANOS
        || pace.hasPassedSince(lastDepartureNanos, nowNanos);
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
