package io.refloat.coordinator.balancing;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.refloat.coordinator.operations.MergeShards;
import io.refloat.coordinator.placement.ReportedLoads;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.ServerState;
import io.refloat.coordinator.state.ShardState;
import io.refloat.coordinator.state.SortedFileRef;
import io.refloat.coordinator.state.TableId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds neighbours that are small and have long been idle. It leaves what an operator has laid out
 * for data that is yet to come: a shard that has no file is never merged, and a table keeps as many
 * shards as it was created with.
 */
final class MergePlanner {
  private MergePlanner() {}

  static List<Proposal> plan(ClusterSample sample, LoadHistory history, long mostBytes) {
    Set<IncarnationId> servers =
        sample.servers().stream().map(ServerState::incarnation).collect(Collectors.toSet());
    List<ShardState> idle =
        sample.shards().stream()
            .filter(shard -> sample.isAvailable(shard) && sample.tableOf(shard).addedShards() > 0)
            .filter(shard -> history.staysIdle(shard.id()) && servers.contains(shard.server()))
            .filter(shard -> !shard.contents().files().isEmpty())
            .filter(shard -> mergedBytesAtMost(List.of(shard), sample) <= mostBytes)
            .sorted(
                Comparator.<ShardState>comparingLong(shard -> shard.table().value())
                    .thenComparing(shard -> shard.range().start()))
            .toList();
    var merges = new ArrayList<Proposal>();
    Multiset<TableId> planned = HashMultiset.create();
    int next = 0;
    while (next + 1 < idle.size()) {
      ShardState lower = idle.get(next++);
      ShardState upper = idle.get(next);
      if (lower.table().equals(upper.table())
          && lower.range().end().equals(upper.range().start())
          && mergedBytesAtMost(List.of(lower, upper), sample) <= mostBytes
          && planned.count(lower.table()) < sample.tableOf(lower).addedShards()) {
        var merge = new MergeShards(sample.tableOf(lower).name(), lower.range().start());
        merges.add(
            new Proposal(ProposalReason.MERGE, merge, List.of(lower, upper), lower.server()));
        planned.add(lower.table());
        next++;
      }
    }
    return merges;
  }

  /** A file counts once, however many references to it splits have left. */
  private static long mergedBytesAtMost(List<ShardState> shards, ClusterSample sample) {
    var counted = new HashSet<String>();
    long bytes = 0;
    for (ShardState shard : shards) {
      ReportedLoads.Load load = sample.loadOf(shard);
      bytes += load == null ? 0 : load.unflushedBytes();
      for (SortedFileRef file : shard.contents().files()) {
        if (counted.add(file.path())) {
          bytes += file.bytes();
        }
      }
    }
    return bytes;
  }
}
