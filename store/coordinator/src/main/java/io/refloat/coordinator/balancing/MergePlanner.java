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
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * Finds neighbours that are small and have long been idle. It leaves what an operator has laid out
 * for data that is yet to come: a shard that has never had a file is not merged, and a table keeps
 * as many shards as it was created with.
 */
final class MergePlanner {
  /** A clone's shard has the same rows of a file, so it takes no share of them. */
  private record FileInTable(TableId table, String path) {}

  private MergePlanner() {}

  static List<Proposal> plan(ClusterSample sample, LoadHistory history, long mostBytes) {
    Set<IncarnationId> servers =
        sample.servers().stream().map(ServerState::incarnation).collect(Collectors.toSet());
    List<ShardState> idle =
        sample.shards().stream()
            .filter(shard -> sample.isAvailable(shard) && sample.tableOf(shard).addedShards() > 0)
            .filter(shard -> history.staysIdle(shard.id()) && servers.contains(shard.server()))
            .filter(shard -> shard.contents().hasHadFiles())
            .toList();
    List<ShardState> candidates = thatMayBeSmall(idle, mostBytes);
    Multiset<FileInTable> references = HashMultiset.create();
    candidates.forEach(
        shard ->
            shard
                .contents()
                .files()
                .forEach(it -> references.add(new FileInTable(shard.table(), it.path()))));
    ToLongFunction<ShardState> bytes = shard -> bytesOf(shard, references, sample);
    List<ShardState> small =
        candidates.stream()
            .filter(shard -> bytes.applyAsLong(shard) <= mostBytes)
            .sorted(ShardState.BY_KEY)
            .toList();
    return pair(small, bytes, mostBytes, sample);
  }

  private static List<Proposal> pair(
      List<ShardState> idle,
      ToLongFunction<ShardState> bytes,
      long mostBytes,
      ClusterSample sample) {
    var merges = new ArrayList<Proposal>();
    Multiset<TableId> planned = HashMultiset.create();
    int next = 0;
    while (next + 1 < idle.size()) {
      ShardState lower = idle.get(next++);
      ShardState upper = idle.get(next);
      if (lower.table().equals(upper.table())
          && lower.range().end().equals(upper.range().start())
          && bytes.applyAsLong(lower) + bytes.applyAsLong(upper) <= mostBytes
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

  /** Spares counting the references to every file, by going by each shard's largest. */
  private static List<ShardState> thatMayBeSmall(List<ShardState> shards, long mostBytes) {
    Multiset<FileInTable> sharers = HashMultiset.create();
    shards.forEach(it -> sharers.add(largestFileOf(it)));
    return shards.stream()
        .filter(
            it -> SplitPlanner.fileBytesAtMost(it) / sharers.count(largestFileOf(it)) <= mostBytes)
        .toList();
  }

  private static FileInTable largestFileOf(ShardState shard) {
    return new FileInTable(
        shard.table(),
        shard.contents().files().stream()
            .max(Comparator.comparingLong(SortedFileRef::bytes))
            .map(SortedFileRef::path)
            .orElse(""));
  }

  /**
   * A file is divided evenly. A shard that has far less of one than that soon rewrites its part.
   */
  private static long bytesOf(
      ShardState shard, Multiset<FileInTable> references, ClusterSample sample) {
    ReportedLoads.Load load = sample.loadOf(shard);
    long bytes = load == null ? 0 : load.unflushedBytes();
    for (SortedFileRef file : shard.contents().files()) {
      bytes += file.bytes() / references.count(new FileInTable(shard.table(), file.path()));
    }
    return bytes;
  }
}
