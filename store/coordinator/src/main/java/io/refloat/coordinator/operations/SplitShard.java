package io.refloat.coordinator.operations;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.RowKey;
import io.refloat.coordinator.state.ShardState;
import io.refloat.coordinator.state.TableState;
import io.refloat.procedure.Lock;
import io.refloat.procedure.Next;
import io.refloat.procedure.Plan;
import io.refloat.procedure.Step;
import java.util.List;
import java.util.Optional;

/** Splits the shard that holds {@code key}, which becomes the first key of the upper child. */
public record SplitShard(String table, RowKey key) implements Operation {
  @Override
  public List<Lock> locks(ClusterState state) {
    return Locks.shards(this, state, () -> List.of(shardAt(state, key).range().start(), key));
  }

  @Override
  public Plan<ClusterState, ClusterChange, Effect> plan() {
    return Plan.<ClusterState, ClusterChange, Effect>begin()
        .step("check", this::check, Step::done)
        .step("flush the parent", step -> ShardSteps.flush(step, parent(step)), this::reopen)
        .step("close the parent", step -> ShardPause.close(step, parent(step)), this::reopen)
        .commit("replace the parent by two children", this::replace)
        .then("open the children", step -> ShardSteps.open(step, children(step.state())));
  }

  private Next reopen(Step<ClusterState, ClusterChange, Effect> step) {
    return ShardSteps.open(step, parent(step));
  }

  private Next replace(Step<ClusterState, ClusterChange, Effect> step) {
    return step.change(new ClusterChange.ShardSplit(shardAt(step.state(), key).id(), key)).done();
  }

  private List<ShardState> parent(Step<ClusterState, ClusterChange, Effect> step) {
    return List.of(shardAt(step.state(), key));
  }

  private List<ShardState> children(ClusterState state) {
    return List.of(state.shard(tableIn(state).shardBelow(key)), shardAt(state, key));
  }

  @Override
  public Optional<Refusal> refusal(ClusterState state) {
    return Refusal.unlessTableExists(state, table)
        .or(
            () ->
                Refusal.when(
                    shardAt(state, key).range().start().equals(key),
                    Refusal.Kind.INVALID,
                    "a shard of '" + table + "' already starts at " + key));
  }

  @Override
  public Optional<Footprint> footprint(ClusterState state) {
    return Optional.of(Footprint.of(tableIn(state)).plus(TableState.weightOf(key), 0));
  }

  @Override
  public String kind() {
    return "split_shard";
  }

  @Override
  public String description() {
    return "split " + table + " at " + key;
  }
}
