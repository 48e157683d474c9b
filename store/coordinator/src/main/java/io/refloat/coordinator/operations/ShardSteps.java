package io.refloat.coordinator.operations;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.state.Assignment.Phase;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.ServerState;
import io.refloat.coordinator.state.ShardState;
import io.refloat.coordinator.state.TargetState;
import io.refloat.procedure.Next;
import io.refloat.procedure.Step;
import java.time.Duration;
import java.util.List;

/**
 * What a procedure can want of the shards that it has locked. Each method says so, unless that has
 * been said, and waits until it is so; and so may be run any number of times.
 */
final class ShardSteps {
  /** For which a procedure keeps its locks for a shard that does not come back. */
  private static final Duration PATIENCE = Duration.ofSeconds(20);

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
    return shards.stream().allMatch(shard -> shard.goal().equals(flushed))
        ? step.done()
        : step.waitForAny(shards.stream().map(ShardState::id).toList());
  }

  /**
   * Done when the shards serve, or cannot for now. One that is closed goes back to its last server,
   * if it can.
   */
  static Next open(Step<ClusterState, ClusterChange, Effect> step, List<ShardState> shards) {
    shards.forEach(shard -> wantOpen(step, shard, shard.server()));
    if (step.isRollingBack(step.id())) {
      return awaitTries(step, shards);
    }
    List<ShardState> offline = shards.stream().filter(shard -> !serves(shard)).toList();
    if (offline.isEmpty()) {
      return step.done();
    }
    boolean hasServer =
        step.state().servers().latest().stream()
            .anyMatch(it -> it.stage() == ServerState.Stage.LIVE);
    return isOverdue(step) && hasServer
        ? awaitTries(
            step.remark(offline.size() + " of its shards could not be opened yet"), offline)
        : awaitLast(step, offline);
  }

  /**
   * The same for one shard, which opens on {@code server}, if it is closed and that one can take
   * it.
   */
  static Next openOn(
      Step<ClusterState, ClusterChange, Effect> step, ShardState shard, IncarnationId server) {
    wantOpen(step, shard, server);
    return awaitTries(step, List.of(shard));
  }

  /**
   * Done when each shard serves, or nothing but its assignment or an overdue recovery is in the
   * way. Those go on by themselves, perhaps for ever, and the procedure must not keep its locks
   * meanwhile.
   */
  private static Next awaitTries(
      Step<ClusterState, ClusterChange, Effect> step, List<ShardState> shards) {
    boolean isOverdue = isOverdue(step);
    List<ShardState> awaited = shards.stream().filter(it -> !hasHadItsTry(it, isOverdue)).toList();
    if (!awaited.isEmpty()) {
      return awaitLast(step, awaited);
    }
    shards.stream()
        .filter(it -> it.phase() == Phase.RECOVERING)
        .forEach(it -> want(step, it, new TargetState.Open()));
    return step.done();
  }

  /** Servers work in order of key, so few others are left when the last is ready. */
  private static Next awaitLast(
      Step<ClusterState, ClusterChange, Effect> step, List<ShardState> shards) {
    return step.waitFor(shards.getLast().id(), PATIENCE.dividedBy(4));
  }

  private static boolean isOverdue(Step<ClusterState, ClusterChange, Effect> step) {
    return step.elapsed().compareTo(PATIENCE) >= 0;
  }

  private static boolean hasHadItsTry(ShardState shard, boolean isOverdue) {
    return switch (shard.phase()) {
      case OPEN -> isLeftToOpen(shard);
      case CLOSED ->
          isLeftToOpen(shard)
              || (shard.goal() instanceof TargetState.OpenOn && shard.isQuarantined());
      case RECOVERING -> isOverdue;
      case OPENING, CLOSING -> false;
    };
  }

  private static boolean serves(ShardState shard) {
    return shard.phase() == Phase.OPEN && isLeftToOpen(shard);
  }

  /** Maintenance may have taken the shard up before the procedure looks, and is left to go on. */
  private static boolean isLeftToOpen(ShardState shard) {
    return shard.goal() instanceof TargetState.Open || shard.goal().isMaintenance();
  }

  static void wantOpen(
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
}
