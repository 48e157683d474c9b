package io.refloat.coordinator.operations;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.state.Assignment;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.RowKey;
import io.refloat.coordinator.state.ServerState;
import io.refloat.coordinator.state.ShardState;
import io.refloat.coordinator.state.TargetState;
import io.refloat.procedure.Action;
import io.refloat.procedure.Lock;
import io.refloat.procedure.Next;
import io.refloat.procedure.Plan;
import io.refloat.procedure.Step;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;

/**
 * Moves the shard that holds {@code key} to the server named {@code target}. It commits only once
 * the shard serves there. A shard that is there already is left alone.
 *
 * @param origin where a rollback takes it, once the first step has looked
 */
public record MoveShard(String table, RowKey key, String target, IncarnationId origin)
    implements Operation {

  public MoveShard(String table, RowKey key, String target) {
    this(table, key, target, IncarnationId.NONE);
  }

  @Override
  public List<Lock> locks(ClusterState state) {
    return Locks.shards(this, state, () -> List.of(shardAt(state, key).range().start()));
  }

  @Override
  public Plan<ClusterState, ClusterChange, Effect> plan() {
    return Plan.<ClusterState, ClusterChange, Effect>begin()
        .step("check", this::check, Step::done)
        .step("note where it is", this::noteOrigin, Step::done)
        .step("flush it", unlessArrived(this::flush), this::reopenAtOrigin)
        .step("close it", unlessArrived(ShardPause::close), this::reopenAtOrigin)
        .step("open it on the target", this::openOnTarget, this::closeUnlessAtOrigin)
        .commit("keep it there", step -> hasArrived(step) ? step.done() : targetFailed(step));
  }

  private Next noteOrigin(Step<ClusterState, ClusterChange, Effect> step) {
    return step.remember(new MoveShard(table, key, target, shard(step).server())).done();
  }

  private Action<ClusterState, ClusterChange, Effect> unlessArrived(
      BiFunction<Step<ClusterState, ClusterChange, Effect>, List<ShardState>, Next> action) {
    return step -> hasArrived(step) ? step.done() : action.apply(step, List.of(shard(step)));
  }

  private Next flush(Step<ClusterState, ClusterChange, Effect> step, List<ShardState> shards) {
    return ShardSteps.flush(step, shards, targetIn(step.state()));
  }

  private Next openOnTarget(Step<ClusterState, ClusterChange, Effect> step) {
    return ShardSteps.openOn(step, shard(step), targetIn(step.state()));
  }

  private Next targetFailed(Step<ClusterState, ClusterChange, Effect> step) {
    return step.fail(
        "server '" + target + "' died, was slow to answer, or could not open the shard");
  }

  /** If the origin has died, wherever the shard is now is as good a place as any. */
  private Next closeUnlessAtOrigin(Step<ClusterState, ClusterChange, Effect> step) {
    if (shard(step).phase() == Assignment.Phase.RECOVERING) {
      // Its log may never be fenced, and it will come out of that closed in any case.
      ShardSteps.want(step, shard(step), new TargetState.Closed());
      return step.done();
    }
    boolean stays = shard(step).server().equals(origin) || !step.state().servers().isLiving(origin);
    if (stays && !(shard(step).goal() instanceof TargetState.OpenOn)) {
      return step.done();
    }
    // An undo cannot fail, and so has no deadline.
    return new ShardWalk(step, tableIn(step.state()), shard(step).range())
        .close()
        .map(it -> step.waitFor(it.id()))
        .orElseGet(step::done);
  }

  private Next reopenAtOrigin(Step<ClusterState, ClusterChange, Effect> step) {
    return ShardSteps.openOn(step, shard(step), origin);
  }

  private boolean hasArrived(Step<ClusterState, ClusterChange, Effect> step) {
    ShardState shard = shard(step);
    return shard.phase() == Assignment.Phase.OPEN && shard.server().equals(targetIn(step.state()));
  }

  private ShardState shard(Step<ClusterState, ClusterChange, Effect> step) {
    return shardAt(step.state(), key);
  }

  private IncarnationId targetIn(ClusterState state) {
    return state.servers().named(target).map(ServerState::incarnation).orElse(IncarnationId.NONE);
  }

  @Override
  public Optional<Refusal> refusal(ClusterState state) {
    return Refusal.unlessTableExists(state, table)
        .or(() -> Refusal.unlessServerLives(state, target))
        .or(
            () ->
                Refusal.when(
                    state.directives().isDrained(target),
                    Refusal.Kind.INVALID,
                    "server '" + target + "' is drained"));
  }

  @Override
  public String kind() {
    return "move_shard";
  }

  @Override
  public String description() {
    return "move the shard of " + table + " at " + key + " to " + target;
  }
}
