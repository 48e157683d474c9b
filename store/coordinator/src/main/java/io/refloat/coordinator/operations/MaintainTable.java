package io.refloat.coordinator.operations;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.RowKey;
import io.refloat.coordinator.state.ShardId;
import io.refloat.coordinator.state.ShardState;
import io.refloat.coordinator.state.TableState;
import io.refloat.coordinator.state.TargetState;
import io.refloat.procedure.Lock;
import io.refloat.procedure.Next;
import io.refloat.procedure.Plan;
import io.refloat.procedure.Step;
import java.util.ArrayList;
import java.util.List;

/**
 * Flushes every shard of a table and, if told to, compacts each into one file. It goes through the
 * keys in order, a few shards for each server at a time. That may take hours, so it locks no shard:
 * a split, merge or move simply replaces its goal, and it asks again when that has ended.
 *
 * @param from all keys below this are done
 */
public record MaintainTable(String table, boolean compact, RowKey from) implements Operation {
  private static final int SHARDS_PER_SERVER = 2;

  public MaintainTable(String table, boolean compact) {
    this(table, compact, RowKey.UNBOUNDED);
  }

  /** One at a time for a table, or two would keep replacing each other's goals. */
  @Override
  public List<Lock> locks(ClusterState state) {
    return List.of(Locks.table(table).child("maintenance").exclusive());
  }

  @Override
  public Plan<ClusterState, ClusterChange, Effect> plan() {
    return Plan.<ClusterState, ClusterChange, Effect>begin()
        .step("check", this::check, Step::done)
        .step(verb() + " its shards in order of key", this::advance, this::withdraw)
        .commit("finish", Step::done);
  }

  /**
   * Waits only for the first shard that is not done, so that a run for each shard is not needed.
   */
  private Next advance(Step<ClusterState, ClusterChange, Effect> step) {
    var maintained = new TargetState.Maintained(step.id().value());
    TableState whole = tableIn(step.state());
    int width = SHARDS_PER_SERVER * Math.max(whole.servers().size(), 1);
    var window = new ArrayList<ShardState>();
    for (ShardId id : whole.shardsFrom(from)) {
      ShardState shard = step.state().shard(id);
      if (window.isEmpty() && shard.goal().equals(maintained)) {
        ShardSteps.want(step, shard, new TargetState.Open());
      } else if (window.add(shard) && window.size() == width) {
        break;
      }
    }
    if (window.isEmpty()) {
      return step.remember(new MaintainTable(table, compact)).done();
    }
    var wanted = new TargetState.Maintain(maintained.request(), compact);
    window.stream()
        .filter(it -> it.goal() instanceof TargetState.Open)
        .forEach(it -> ShardSteps.want(step, it, wanted));
    RowKey reached = window.getFirst().range().start();
    if (!reached.equals(from)) {
      step.remember(new MaintainTable(table, compact, reached));
    }
    return step.waitFor(window.getFirst().id());
  }

  /** What has been flushed or compacted stays so, which no reader can tell. */
  private Next withdraw(Step<ClusterState, ClusterChange, Effect> step) {
    tableIn(step.state()).shardsFrom(from).stream()
        .map(step.state()::shard)
        .filter(shard -> shard.goal().isMaintenance())
        .forEach(shard -> ShardSteps.want(step, shard, new TargetState.Open()));
    return step.done();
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
