package io.refloat.client.routing;

import com.google.protobuf.Message;
import org.jspecify.annotations.Nullable;

/**
 * All that changes about a request. Only the {@link RequestMachine} makes one from another.
 *
 * @param route the shard that it relies on; null until a map has shown one
 * @param attempt the one that counts, while it is queued or sent. Earlier ones may still succeed,
 *     but their refusals are ignored
 * @param stamp what its next attempt carries; see {@code WriteRequest}
 * @param ending what its caller is told, once it has ended
 */
record RequestState(
    Phase phase,
    @Nullable ShardRoute route,
    @Nullable Attempt attempt,
    long stamp,
    Copies copies,
    Troubles troubles,
    @Nullable Ending ending) {
  enum Phase {
    /** It is new, or waits for a map, for its shard's owner or for its shard's scout. */
    UNROUTED,
    QUEUED,
    SENT,
    BACKING_OFF,
    /** Its caller has left. It ends with its last call, since a gateway counts its memory. */
    ABANDONED,
    ENDED
  }

  /**
   * The attempts that have left.
   *
   * @param inFlight how many have been neither answered nor lost
   * @param inDoubt whether one of the others may have been applied
   */
  record Copies(int inFlight, boolean inDoubt) {
    static final Copies NONE = new Copies(0, false);

    Copies plusOne() {
      return new Copies(inFlight + 1, inDoubt);
    }

    Copies lessOne(boolean mayHaveApplied) {
      return new Copies(inFlight - 1, inDoubt || mayHaveApplied);
    }

    boolean mayHaveApplied() {
      return inFlight > 0 || inDoubt;
    }
  }

  /**
   * What has gone wrong so far.
   *
   * @param pauses how often it has backed off since its shard last changed
   * @param timesHeldUp how often it was refused for its time on the way
   * @param timesBehind how often it showed a clock that was far behind the cluster's time
   * @param hasDetoured whether it has waited for anything but its turn at its present server. Its
   *     age then says nothing of that server's load
   */
  record Troubles(
      @Nullable String last, int pauses, int timesHeldUp, int timesBehind, boolean hasDetoured) {
    static final Troubles NONE = new Troubles(null, 0, 0, 0, false);

    Troubles detoured() {
      return hasDetoured ? this : new Troubles(last, pauses, timesHeldUp, timesBehind, true);
    }

    Troubles saying(String trouble) {
      return new Troubles(trouble, pauses, timesHeldUp, timesBehind, true);
    }

    Troubles withPauses(int count) {
      return count == pauses
          ? this
          : new Troubles(last, count, timesHeldUp, timesBehind, hasDetoured);
    }

    Troubles plus(Setback setback) {
      return new Troubles(
          setback.message(),
          pauses,
          timesHeldUp + (setback.fault() == Setback.Fault.HELD_UP ? 1 : 0),
          timesBehind + (setback.fault() == Setback.Fault.CLOCK_BEHIND ? 1 : 0),
          hasDetoured || !setback.keepsItsTurn());
    }
  }

  /** One of the two, until its caller has it. */
  record Ending(@Nullable Message answer, @Nullable RequestFailure failure) {
    static final Ending TOLD = new Ending(null, null);
  }

  static RequestState first(long stamp) {
    return new RequestState(Phase.UNROUTED, null, null, stamp, Copies.NONE, Troubles.NONE, null);
  }

  /** Whether it may still be sent. */
  boolean isLive() {
    return phase != Phase.ABANDONED && phase != Phase.ENDED;
  }

  boolean reliesOn(Attempt tried) {
    return tried.equals(attempt);
  }

  /** In a phase that has no attempt. */
  RequestState in(Phase next, Troubles now) {
    return new RequestState(next, route, null, stamp, copies, now, null);
  }

  RequestState at(ShardRoute shard) {
    return shard.equals(route)
        ? this
        : new RequestState(phase, shard, attempt, stamp, copies, troubles.withPauses(0), null);
  }

  RequestState queued(Attempt next) {
    return new RequestState(Phase.QUEUED, route, next, next.stamp, copies, troubles, null);
  }

  RequestState sent() {
    return new RequestState(Phase.SENT, route, attempt, stamp, copies.plusOne(), troubles, null);
  }

  RequestState withCopies(Copies now) {
    return new RequestState(phase, route, attempt, stamp, now, troubles, ending);
  }

  RequestState stamped(long next) {
    return new RequestState(phase, route, attempt, next, copies, troubles, ending);
  }

  RequestState ended(Ending how) {
    return new RequestState(Phase.ENDED, route, null, stamp, copies, troubles, how);
  }
}
