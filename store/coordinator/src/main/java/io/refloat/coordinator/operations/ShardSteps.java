package io.refloat.coordinator.operations;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.ShardState;
import io.refloat.coordinator.state.TargetState;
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

  /** As below, for rows that stay on the first shard's server. */
  static Next flush(Step<ClusterState, ClusterChange, Effect> step, List<ShardState> shards) {
    return flush(step, shards, shards.getFirst().server());
  }

  /**
   * Flushes while the shards serve, so that the close has little left to hand over to {@code next}.
   */
  static Next flush(
      Step<ClusterState, ClusterChange, Effect> step, List<ShardState> shards, IncarnationId next) {
    step.send(
        new Effect.ExpectHandover(
            step.id().value(), shards.stream().map(ShardState::id).toList(), next));
    var flushed = new TargetState.Flushed(step.id().value());
    for (ShardState shard : shards) {
      if (!shard.goal().equals(flushed)) {
        want(step, shard, new TargetState.Flush(flushed.request()));
      }
    }
    return until(step, shards, shard -> shard.goal().equals(flushed));
  }

  /** Done when the shards' contents are complete, and no server answers for them. */
  static Next close(Step<ClusterState, ClusterChange, Effect> step, List<ShardState> shards) {
    shards.forEach(shard -> want(step, shard, new TargetState.Closed()));
    return until(
        step, shards, shard -> shard.goal() instanceof TargetState.Closed && shard.isAtRest());
  }

  /**
   * As {@link #open}, for more shards than could each wake the procedure. Servers work in order of
   * key, so few others are left when the last is ready.
   */
  static Next openMany(Step<ClusterState, ClusterChange, Effect> step, List<ShardState> shards) {
    shards.forEach(shard -> wantOpen(step, shard, shard.server()));
    return shards.reversed().stream()
        .filter(shard -> !hasHadItsTry(shard))
        .findFirst()
        .map(it -> step.waitFor(it.id()))
        .orElseGet(step::done);
  }

  /**
   * Done when the shards serve, or cannot for now. One that is closed goes back to its last server,
   * if it can.
   */
  static Next open(Step<ClusterState, ClusterChange, Effect> step, List<ShardState> shards) {
    shards.forEach(shard -> wantOpen(step, shard, shard.server()));
    return until(step, shards, ShardSteps::hasHadItsTry);
  }

  /**
   * The same for one shard, which opens on {@code server}, if it is closed and that one can take
   * it.
   */
  static Next openOn(
      Step<ClusterState, ClusterChange, Effect> step, ShardState shard, IncarnationId server) {
    wantOpen(step, shard, server);
    return step.until(hasHadItsTry(shard), shard.id());
  }

  /**
   * Whether it serves, or is closed though nothing but its assignment is in the way. That goes on
   * trying by itself, perhaps for ever, and the procedure must not keep its locks meanwhile.
   * Maintenance may have taken the shard up before the procedure looks, and is left to go on.
   */
  private static boolean hasHadItsTry(ShardState shard) {
    boolean isLeftToOpen = shard.goal() instanceof TargetState.Open || shard.goal().isMaintenance();
    return switch (shard.phase()) {
      case OPEN -> isLeftToOpen;
      case CLOSED ->
          isLeftToOpen || (shard.goal() instanceof TargetState.OpenOn && shard.isQuarantined());
      case OPENING, CLOSING, RECOVERING -> false;
    };
  }

  private static void wantOpen(
      Step<ClusterState, ClusterChange, Effect> step, ShardState shard, IncarnationId server) {
    switch (shard.goal()) {
      case TargetState.Closed _ -> want(step, shard, new TargetState.OpenOn(server));
      case TargetState.Flush _, TargetState.Flushed _ -> want(step, shard, new TargetState.Open());
      case TargetState.Open _,
          TargetState.OpenOn _,
          TargetState.Discarded _,
          TargetState.Maintain _,
          TargetState.Maintained _ -> {}
    }
  }

  static void want(
      Step<ClusterState, ClusterChange, Effect> step, ShardState shard, TargetState goal) {
    if (!shard.goal().equals(goal)) {
      step.change(new ClusterChange.ShardWanted(shard.id(), goal));
    }
  }

  private static Next until(
      Step<ClusterState, ClusterChange, Effect> step,
      List<ShardState> shards,
      Predicate<ShardState> ready) {
    return shards.stream().allMatch(ready)
        ? step.done()
        : step.waitForAny(shards.stream().map(ShardState::id).toList());
  }
}
