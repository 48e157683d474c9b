package io.refloat.coordinator.operations;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.state.Assignment;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.RowKey;
import io.refloat.coordinator.state.ShardState;
import io.refloat.procedure.Lock;
import io.refloat.procedure.Next;
import io.refloat.procedure.Plan;
import io.refloat.procedure.Step;
import java.util.List;
import java.util.Optional;

/** Joins the shard that holds {@code key} with the next. */
public record MergeShards(String table, RowKey key) implements Operation {
  @Override
  public List<Lock> locks(ClusterState state) {
    return Locks.shards(
        this, state, () -> parents(state).stream().map(shard -> shard.range().start()).toList());
  }

  @Override
  public Plan<ClusterState, ClusterChange, Effect> plan() {
    return Plan.<ClusterState, ClusterChange, Effect>begin()
        .step("check", this::check, Step::done)
        .step("flush both", step -> ShardSteps.flush(step, parents(step.state())), this::reopen)
        .step("close both", this::close, this::reopen)
        .commit("replace them by one child", this::replace)
        .then("open the child", step -> ShardSteps.open(step, List.of(shardAt(step.state(), key))));
  }

  /** Nobody needs a merge enough to pause a healthy shard twice for it. */
  private Next close(Step<ClusterState, ClusterChange, Effect> step) {
    List<ShardState> parents = parents(step.state());
    if (parents.stream().filter(each -> each.phase() == Assignment.Phase.RECOVERING).count() == 1) {
      return step.fail("the server of one of the shards died");
    }
    return ShardPause.close(step, parents);
  }

  private Next reopen(Step<ClusterState, ClusterChange, Effect> step) {
    return ShardSteps.open(step, parents(step.state()));
  }

  private Next replace(Step<ClusterState, ClusterChange, Effect> step) {
    List<ShardState> parents = parents(step.state());
    return step.change(new ClusterChange.ShardsMerged(parents.get(0).id(), parents.get(1).id()))
        .done();
  }

  /** Both, or only the first if no shard comes after it. */
  private List<ShardState> parents(ClusterState state) {
    ShardState lower = shardAt(state, key);
    RowKey boundary = lower.range().end();
    return boundary.isUnbounded() ? List.of(lower) : List.of(lower, shardAt(state, boundary));
  }

  @Override
  public Optional<Refusal> refusal(ClusterState state) {
    return Refusal.unlessTableExists(state, table)
        .or(
            () ->
                Refusal.when(
                    parents(state).size() < 2,
                    Refusal.Kind.INVALID,
                    key + " is in the last shard of '" + table + "', which has no next to join"));
  }

  @Override
  public String kind() {
    return "merge_shards";
  }

  @Override
  public String description() {
    return "merge the shard of " + table + " at " + key + " with the next";
  }
}
