package io.refloat.coordinator.state;

import io.refloat.protocol.tenants.TenantRules;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The cluster's state at one moment, which any thread may read: for snapshots, the sweep for lost
 * files, and checks. Nobody may change its collections.
 *
 * @param shards in no particular order
 * @param sharedFiles the number of references to each file that has more than one
 * @param pinnedFiles see {@link FileRefCounts}
 * @param discardedManifests see {@link SnapshotRegistry#discarded}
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
    RoomRecord room,
    Set<String> pinnedFiles,
    List<SnapshotManifest> discardedManifests,
    TenantRules rules,
    List<BackupSchedule> schedules) {

  /** Those of any one table come from the oldest change to the newest. */
  public List<ShardState> shardsByVersion() {
    return shards.stream()
        .sorted(Comparator.comparingLong(ShardState::version).thenComparing(ShardState::id))
        .toList();
  }

  /** Table by table, and within each in order of key, which is the quickest order to index. */
  public List<ShardState> shardsByKey() {
    return shards.stream().sorted(ShardState.BY_KEY).toList();
  }

  /** As {@link Holdings#named}. */
  public Set<String> namedFiles() {
    return new Holdings(this).named();
  }
}
