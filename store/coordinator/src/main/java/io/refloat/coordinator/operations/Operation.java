package io.refloat.coordinator.operations;

import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.RowKey;
import io.refloat.coordinator.state.ShardState;
import io.refloat.coordinator.state.TableState;
import io.refloat.procedure.Lock;
import java.util.List;
import java.util.Optional;

/** An operator's procedure on one table. */
public sealed interface Operation extends Refusable
    permits CreateTable,
        AlterTable,
        DropTable,
        HoldTable,
        MaintainTable,
        SplitShard,
        MergeShards,
        MoveShard {

  /** The table's name. */
  String table();

  @Override
  default Optional<Refusal> refusal(ClusterState state) {
    return Refusal.unlessTableExists(state, table());
  }

  /** The whole table, unless overridden. */
  @Override
  default List<Lock> locks(ClusterState state) {
    return List.of(Locks.table(table()).exclusive());
  }

  /** The table, which the check has found and the locks keep there. */
  default TableState tableIn(ClusterState state) {
    return state.tableNamed(table()).orElseThrow();
  }

  /** The shard that holds {@code key}. */
  default ShardState shardAt(ClusterState state, RowKey key) {
    return state.shard(tableIn(state).shardHolding(key));
  }
}
