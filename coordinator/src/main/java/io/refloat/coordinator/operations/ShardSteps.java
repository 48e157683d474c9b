package io.refloat.coordinator.operations;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.state.Assignment.Phase;
import io.refloat.coordinator.state.Change;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.Goal;
import io.refloat.coordinator.state.Incarnation;
import io.refloat.coordinator.state.Shard;
import io.refloat.procedure.Next;
import io.refloat.procedure.Step;
import java.util.List;
import java.util.function.Predicate;

/**
 * What a procedure can want of the shards that it has locked. Each method says so, unless that has
 * been said, and waits until it is so; and so may be run any number of times.
 */
final class ShardSteps {
  private ShardSteps() {}

  /** Flushes while the shards serve, so that the close to come has little left to write. */
  static Next flush(Step<ClusterState, Change, Effect> step, List<Shard> shards) {
    var flushed = new Goal.Flushed(step.id().value());
    for (Shard shard : shards) {
      if (!shard.goal().equals(flushed)) {
        want(step, shard, new Goal.Flush(flushed.request()));
      }
    }
    return until(step, shards, shard -> shard.goal().equals(flushed));
  }

  /** Done when the shards' contents are complete, and no server answers for them. */
  static Next close(Step<ClusterState, Change, Effect> step, List<Shard> shards) {
    shards.forEach(shard -> want(step, shard, new Goal.Closed()));
    return until(step, shards, shard -> shard.goal() instanceof Goal.Closed && shard.isAtRest());
  }

  /** Done when the shards serve. One that is closed goes back to its last server, if it can. */
  static Next open(Step<ClusterState, Change, Effect> step, List<Shard> shards) {
    shards.forEach(shard -> wantOpen(step, shard, shard.server()));
    return until(step, shards, ShardSteps::serves);
  }

  /** Done when the shard serves: on {@code server}, if it is closed and that one can take it. */
  static Next openOn(Step<ClusterState, Change, Effect> step, Shard shard, Incarnation server) {
    wantOpen(step, shard, server);
    return step.until(serves(shard), shard.id());
  }

  /** Maintenance may have taken it up before the procedure looks, and is left to go on. */
  private static boolean serves(Shard shard) {
    return shard.isSettled() || (shard.phase() == Phase.OPEN && shard.goal().isMaintenance());
  }

  private static void wantOpen(
      Step<ClusterState, Change, Effect> step, Shard shard, Incarnation server) {
    switch (shard.goal()) {
      case Goal.Closed _ -> want(step, shard, new Goal.OpenOn(server));
      case Goal.Flush _, Goal.Flushed _ -> want(step, shard, new Goal.Open());
      case Goal.Open _, Goal.OpenOn _, Goal.Discarded _, Goal.Maintain _, Goal.Maintained _ -> {}
    }
  }

  static void want(Step<ClusterState, Change, Effect> step, Shard shard, Goal goal) {
    if (!shard.goal().equals(goal)) {
      step.change(new Change.ShardWanted(shard.id(), goal));
    }
  }

  private static Next until(
      Step<ClusterState, Change, Effect> step, List<Shard> shards, Predicate<Shard> ready) {
    return shards.stream().allMatch(ready)
        ? step.done()
        : step.waitForAny(shards.stream().map(Shard::id).toList());
  }
}
