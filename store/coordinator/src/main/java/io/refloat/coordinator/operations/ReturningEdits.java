package io.refloat.coordinator.operations;

import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.RowKey;
import io.refloat.coordinator.state.ShardId;
import io.refloat.coordinator.state.ShardState;
import io.refloat.coordinator.state.Snapshot;
import io.refloat.coordinator.state.SnapshotPart;
import io.refloat.coordinator.state.TableState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;

/**
 * The handed-over edits in the snapshot of a range. If its shards have been merged since, one would
 * get more of them than its open can carry.
 */
record ReturningEdits(ClusterState state, Snapshot snapshot) {
  /** In order, the splits that keep each shard within bounds, at keys where the old ones met. */
  List<ClusterChange> splits() {
    TableState table = state.table(snapshot.head().schema().table());
    var splits = new ArrayList<ClusterChange>();
    // Both by a present shard, and about its upper end once it has been split.
    var bytes = new HashMap<ShardId, Long>();
    var upperEnds = new HashMap<ShardId, ShardId>();
    for (SnapshotPart part : snapshot.allParts()) {
      long more = part.contents().handedOverBytes(state);
      RowKey key = part.range().start();
      ShardId first = table.shardHolding(key);
      long before = bytes.getOrDefault(first, 0L);
      if (before > 0 && more > 0 && before + more > ShardState.MOST_HANDED_OVER_BYTES) {
        splits.add(new ClusterChange.ShardSplit(upperEnds.getOrDefault(first, first), key));
        upperEnds.put(first, new ShardId(state.counters().shard() + 2L * splits.size()));
        bytes.remove(first);
      }
      state.shardsIn(table, part.range()).forEach(it -> bytes.merge(it.id(), more, Long::sum));
    }
    return splits;
  }
}
