package io.refloat.coordinator.recovery;

import io.refloat.coordinator.core.StateWire;
import io.refloat.coordinator.operations.MergeShards;
import io.refloat.coordinator.operations.Operation;
import io.refloat.coordinator.operations.SplitShard;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.RowKey;
import io.refloat.coordinator.state.RowKeyRange;
import io.refloat.coordinator.state.ShardState;
import io.refloat.protocol.control.OpenedEpoch;
import java.util.List;
import java.util.Optional;

/** A split or merge whose record the procedure log may have lost, and its commit. */
record LostReshaping(Operation operation, List<ShardState> parents, ClusterChange commit) {
  /** The shards that now have the rows of an open. */
  static List<ShardState> shardsUnder(OpenedEpoch open, ClusterState state) {

    return state.tables().stream()
        .filter(it -> it.id().value() == open.getTableId())
        .flatMap(table -> state.shardsIn(table, StateWire.range(open.getRange())))
        .toList();
  }

  /** The one that would make a shard of just that range if it were committed now. */
  static Optional<LostReshaping> behind(OpenedEpoch child, ClusterState state) {
    List<ShardState> parents = shardsUnder(child, state);
    if (parents.isEmpty()) {
      return Optional.empty();
    }
    String name = state.table(parents.getFirst().table()).name();
    RowKeyRange range = StateWire.range(child.getRange());
    boolean sharesStart = range.start().equals(parents.getFirst().range().start());
    boolean sharesEnd = range.end().equals(parents.getLast().range().end());
    if (parents.size() == 1 && sharesStart != sharesEnd) {
      RowKey key = sharesStart ? range.end() : range.start();
      var split = new ClusterChange.ShardSplit(parents.getFirst().id(), key);
      return Optional.of(new LostReshaping(new SplitShard(name, key), parents, split));
    }
    if (parents.size() == 2 && sharesStart && sharesEnd) {
      var merge = new ClusterChange.ShardsMerged(parents.getFirst().id(), parents.getLast().id());
      return Optional.of(new LostReshaping(new MergeShards(name, range.start()), parents, merge));
    }
    return Optional.empty();
  }
}
