package io.refloat.coordinator.state;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The cluster's state at one moment, which any thread may read: for snapshots, the sweep for lost
 * files, and checks. Nobody may change its collections.
 *
 * @param shards in no particular order
 * @param sharedFiles the number of references to each file that has more than one
 */
public record ClusterImage(
    IdCounters counters,
    TimeRecord time,
    VersionRecord version,
    List<ServerState> servers,
    List<RecoveryState> recoveries,
    ClusterHistory history,
    List<TableState.Head> tables,
    List<ShardState> shards,
    Map<String, Integer> sharedFiles,
    List<String> garbage,
    List<CheckpointRef> manifests,
    List<FencedWalState> deadLogs,
    OperatorSettings directives,
    List<Snapshot> snapshots,
    List<Transfer> transfers,
    List<StagedLoad> loads,
    RoomRecord room) {

  /** Those of any one table come from the oldest change to the newest. */
  public List<ShardState> shardsByVersion() {
    return shards.stream()
        .sorted(Comparator.comparingLong(ShardState::version).thenComparing(ShardState::id))
        .toList();
  }

  /** Table by table, and within each in order of key, which is the quickest order to index. */
  public List<ShardState> shardsByKey() {
    return shards.stream()
        .sorted(
            Comparator.<ShardState>comparingLong(shard -> shard.table().value())
                .thenComparing(shard -> shard.range().start()))
        .toList();
  }

  /** Of every shard, and of every part of a snapshot. */
  public Stream<ShardContents> contents() {
    return Stream.concat(
        shards.stream().map(ShardState::contents),
        snapshots.stream().flatMap(it -> it.parts().stream()).map(SnapshotPart::contents));
  }

  /** Every file and dead log that the state refers to, and so must exist. */
  public Set<String> namedFiles() {
    var named = new HashSet<String>();
    contents().forEach(held -> held.paths().forEach(named::add));
    manifests.forEach(manifest -> manifest.paths().forEach(named::add));
    loads.forEach(load -> load.files().forEach(file -> named.add(file.path())));
    deadLogs.stream().filter(FencedWalState::isHandover).forEach(it -> named.remove(it.path()));
    return named;
  }
}
