package io.refloat.coordinator.operations;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.RowKey;
import io.refloat.coordinator.state.RowKeyRange;
import io.refloat.coordinator.state.ShardState;
import io.refloat.procedure.Lock;
import io.refloat.procedure.Next;
import io.refloat.procedure.Plan;
import io.refloat.procedure.Step;
import java.util.List;
import java.util.Optional;

/**
 * Flushes every shard of a table and, if told to, compacts each into one file. That may take hours,
 * so it is a {@link ShardWalk}.
 *
 * @param from all keys below this are done
 */
public record MaintainTable(String table, boolean compact, RowKey from) implements Operation {

  public MaintainTable(String table, boolean compact) {
    this(table, compact, RowKey.UNBOUNDED);
  }

  @Override
  public List<Lock> locks(ClusterState state) {
    return List.of(Locks.maintenance(table));
  }

  @Override
  public Plan<ClusterState, ClusterChange, Effect> plan() {
    return Plan.<ClusterState, ClusterChange, Effect>begin()
        .step("check", this::check, Step::done)
        .step(verb() + " its shards in order of key", this::advance, this::withdraw)
        .commit("finish", Step::done);
  }

  private Next advance(Step<ClusterState, ClusterChange, Effect> step) {
    Optional<ShardState> next = compact ? walk(step).compact() : walk(step).flush();
    RowKey reached = next.map(it -> it.range().start()).orElse(RowKey.UNBOUNDED);
    if (!reached.equals(from)) {
      step.remember(new MaintainTable(table, compact, reached));
    }
    return next.map(it -> step.waitFor(it.id())).orElseGet(step::done);
  }

  private Next withdraw(Step<ClusterState, ClusterChange, Effect> step) {
    walk(step).withdraw();
    return step.done();
  }

  private ShardWalk walk(Step<ClusterState, ClusterChange, Effect> step) {
    var left = new RowKeyRange(from, RowKey.UNBOUNDED);
    return new ShardWalk(step, tableIn(step.state()), left);
  }

  @Override
  public String kind() {
    return verb() + "_table";
  }

  @Override
  public String description() {
    return verb() + " " + table + (from.isUnbounded() ? "" : ", done up to " + from);
  }

  private String verb() {
    return compact ? "compact" : "flush";
  }
}
