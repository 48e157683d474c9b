package io.refloat.coordinator.operations;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.state.Change;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.RowKey;
import io.refloat.coordinator.state.Shard;
import io.refloat.coordinator.state.Table;
import io.refloat.procedure.Lock;
import io.refloat.procedure.Next;
import io.refloat.procedure.Procedure;
import io.refloat.procedure.Step;
import java.util.List;
import java.util.Optional;

/** An operator's procedure on one table. */
public sealed interface Operation extends Procedure<ClusterState, Change, Effect>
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

  /**
   * Why it cannot be done now, if so. This is asked when it is submitted, and again once it has its
   * locks, since those ahead of it may have changed the answer.
   */
  default Optional<Refusal> refusal(ClusterState state) {
    return Refusal.unlessTableExists(state, table());
  }

  /** The whole table, unless overridden. */
  @Override
  default List<Lock> locks(ClusterState state) {
    return List.of(Locks.table(table()).exclusive());
  }

  /** The first step of every plan. It has nothing to undo. */
  default Next check(Step<ClusterState, Change, Effect> step) {
    return refusal(step.state()).map(why -> step.fail(why.message())).orElseGet(step::done);
  }

  /** The table, which the check has found and the locks keep there. */
  default Table tableIn(ClusterState state) {
    return state.tableNamed(table()).orElseThrow();
  }

  /** The shard that holds {@code key}. */
  default Shard shardAt(ClusterState state, RowKey key) {
    return state.shard(tableIn(state).shardHolding(key));
  }
}
