package io.refloat.coordinator.operations;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.FamilyDescriptor;
import io.refloat.coordinator.state.RowKey;
import io.refloat.coordinator.state.TableId;
import io.refloat.coordinator.state.TableState;
import io.refloat.coordinator.state.TargetState;
import io.refloat.environment.Feature;
import io.refloat.procedure.Next;
import io.refloat.procedure.Step;
import java.util.List;

/**
 * How a table is truncated for good when disks have no room for its flush. Its shards are discarded
 * as a drop's are, and an empty table takes its place. That has a new id, since the outcomes of
 * unflushed writes go too, and a retry must not bring one back.
 */
record TableRenewal(Step<ClusterState, ClusterChange, Effect> step, TableState table) {

  /** Whether it waits for a flush, and for no dead server's log, which might never be fenced. */
  boolean canBegin() {
    return table.servers().stream().allMatch(step.state().servers()::isLiving)
        && table.shards().stream().anyMatch(id -> step.state().shard(id).goal().isMaintenance());
  }

  boolean isFlushedAndClosed() {
    return table.isAtRest()
        && table.shards().stream()
            .noneMatch(id -> step.state().shard(id).hasEditsInDeadLog(step.state()));
  }

  Next begin() {
    table
        .shards()
        .forEach(id -> ShardSteps.want(step, step.state().shard(id), new TargetState.Discarded()));
    return step.done();
  }

  boolean hasBegun() {
    return step.state().shard(table.shardHolding(RowKey.UNBOUNDED)).goal()
        instanceof TargetState.Discarded;
  }

  /** In one record, so that no client finds the table missing. The step then runs again. */
  Next finish() {
    if (table.isAtRest()) {
      List<FamilyDescriptor> families =
          table.schema().families().stream()
              .map(it -> FamilyDescriptor.wanted(it.name(), it.maxVersions(), it.maxAgeMicros()))
              .toList();
      List<RowKey> splitKeys =
          table.shards().stream()
              .skip(1)
              .map(id -> step.state().shard(id).range().start())
              .toList();
      step.change(new ClusterChange.TableRemoved(table.id()))
          .change(
              new ClusterChange.TableAdded(
                  table.name(), families, splitKeys, table.schema().granularity()));
      CreateTable.giveSettings(step, table.name(), table.schema().settings());
      var renewed = new TableId(step.state().counters().table() + 1);
      if (step.state().allows(Feature.INHERITED_LAYOUT)) {
        step.change(new ClusterChange.TableEmptied(renewed, table.firstShards()));
      }
      step.change(new ClusterChange.TablePublished(renewed));
    }
    return step.waitFor(table.name());
  }
}
