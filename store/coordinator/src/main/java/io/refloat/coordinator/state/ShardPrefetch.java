package io.refloat.coordinator.state;

import java.util.ArrayList;
import java.util.List;

/**
 * Brings the shards that some changes are about into the processor's cache. Applying a change
 * follows one pointer after another, and waits for memory at each. These loops take the same step
 * for many shards, so that the waits overlap.
 */
public final class ShardPrefetch {
  private ShardPrefetch() {}

  /** Returns a number that means nothing, but must be kept for the reads to be made. */
  public static int of(List<ClusterChange> changes, ClusterState state) {
    var ids = new ArrayList<ShardId>(changes.size());
    for (ClusterChange change : changes) {
      switch (change) {
        case ClusterChange.FilesChanged it -> ids.add(it.shard());
        case ClusterChange.ShardWanted it -> ids.add(it.shard());
        case ClusterChange.ShardsAdvanced(_, var shards) -> ids.addAll(shards);
        case ClusterChange.ShardsAssigned(_, var shards) -> ids.addAll(shards);
        default -> {}
      }
    }
    var shards = new ArrayList<ShardState>(ids.size());
    for (ShardId id : ids) {
      state.findShard(id).ifPresent(shards::add);
    }
    int sum = 0;
    for (ShardState shard : shards) {
      sum += shard.contents().files().size() + shard.server().hashCode();
    }
    for (ShardState shard : shards) {
      sum += shard.range().start().bytes().length;
    }
    return sum;
  }
}
