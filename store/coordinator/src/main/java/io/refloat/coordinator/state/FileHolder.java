package io.refloat.coordinator.state;

import com.google.common.collect.Streams;
import io.refloat.protocol.tenants.TenantRules;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Everything in the state that keeps files or logs in shared storage. What the sweep spares, what
 * the invariants count, and what can be lost are all derived from this list, by {@link Holdings}.
 * See journal/decisions/file-holders.md.
 */
public sealed interface FileHolder {
  /** All that it keeps. What it leaves out will be deleted. */
  Stream<Hold> holds();

  /** The path of each of its references that {@link FileRefCounts} counts, so some come twice. */
  default Stream<String> countedPaths() {
    return holds().map(Hold::countedPath).flatMap(Optional::stream);
  }

  /** For operators. A shard goes by the name of its table. */
  String name(Function<TableId, String> tables);

  /**
   * Every holder in an image. The pattern names each part of it, so that a new part does not
   * compile until somebody has said here whether it holds anything.
   */
  static Stream<FileHolder> allIn(ClusterImage image) {
    return switch (image) {
      case ClusterImage(
              IdCounters _,
              TimeRecord _,
              VersionRecord _,
              List<ServerState> servers,
              List<RecoveryState> recoveries,
              ClusterHistory _,
              List<TableState.Head> _,
              List<ShardState> shards,
              Map<String, Integer> _,
              List<String> _,
              List<CheckpointRef> manifests,
              List<FencedWalState> deadLogs,
              OperatorSettings _,
              List<Snapshot> snapshots,
              List<Transfer> transfers,
              List<StagedLoad> loads,
              RoomRecord _,
              Set<String> _,
              List<SnapshotManifest> discarded,
              TenantRules _,
              List<BackupSchedule> _) ->
          Streams.concat(
              shards.stream().map(OfShard::new),
              snapshots.stream().map(OfSnapshot::new),
              discarded.stream().map(OfDiscardedManifest::new),
              loads.stream().map(OfLoad::new),
              transfers.stream().map(OfTransfer::new),
              servers.stream().map(OfServer::new),
              recoveries.stream().map(OfRecovery::new),
              deadLogs.stream().map(OfDeadLog::new),
              manifests.stream().map(OfCheckpoint::new));
    };
  }

  /** A shard, with what its owner may yet report. */
  record OfShard(ShardState shard) implements FileHolder {
    @Override
    public Stream<Hold> holds() {
      return Streams.concat(
          shard.contents().files().stream().map(this::holdOn),
          shard.contents().bequests().stream().map(it -> editsIn(it.server(), it.range(), true)),
          holdsOfOwner());
    }

    /** The write history of a cleared file is still read. */
    private Hold holdOn(SortedFileRef file) {
      Hold.Need need =
          switch (file.standing()) {
            case LIVE, CLEARED -> Hold.Need.NEEDED;
            case GIVEN_UP, CLEARED_AND_GIVEN_UP -> Hold.Need.BEING_GIVEN_UP;
          };
      RowKeyRange rows = file.range().clippedTo(shard.range()).orElse(shard.range());
      return new Hold.Rows(file.path(), rows, need, true);
    }

    /** A dead owner's files may still be recorded from its flush note. */
    private Stream<Hold> holdsOfOwner() {
      var folder = new Hold.EpochFolder(shard.epoch());
      return switch (shard.phase()) {
        case CLOSED -> Stream.empty();
        case OPENING, OPEN, CLOSING -> Stream.of(folder);
        case RECOVERING -> Stream.of(folder, editsIn(shard.server(), shard.range(), false));
      };
    }

    private Hold editsIn(IncarnationId server, RowKeyRange rows, boolean isCounted) {
      return new Hold.Edits(
          server, rows, isCounted, shard.phase() != Assignment.Phase.OPEN, shard.isMissed());
    }

    @Override
    public String name(Function<TableId, String> tables) {
      return tables.apply(shard.table());
    }
  }

  /** A snapshot, whether it is complete or not. */
  record OfSnapshot(Snapshot snapshot) implements FileHolder {
    @Override
    public Stream<Hold> holds() {
      return Streams.concat(
          snapshot.filesInMemory().map(it -> holdOn(it, true)),
          snapshot.stored().manifests().stream().map(this::holdOn),
          snapshot.stored().readable().map(Hold.FilesIn::new),
          snapshot
              .bequests()
              .map(it -> new Hold.Edits(it.server(), it.range(), true, true, false)));
    }

    private Hold holdOn(SnapshotManifest manifest) {
      boolean isGivenUp = snapshot.stored().givenUp().contains(manifest.path());
      return new Hold.Rows(
          manifest.path(),
          manifest.range(),
          isGivenUp ? Hold.Need.GIVEN_UP : Hold.Need.NEEDED,
          false);
    }

    /** Only an owner can salvage a file, so a snapshot stays damaged. */
    private static Hold holdOn(SortedFileRef file, boolean isCounted) {
      Hold.Need need =
          switch (file.standing()) {
            case LIVE, CLEARED -> Hold.Need.NEEDED;
            case GIVEN_UP, CLEARED_AND_GIVEN_UP -> Hold.Need.GIVEN_UP;
          };
      return new Hold.Rows(file.path(), file.range(), need, isCounted);
    }

    @Override
    public String name(Function<TableId, String> tables) {
      return "snapshot " + snapshot.name();
    }
  }

  /** Some files of a snapshot that have been read from its manifests. No image has one of these. */
  record OfStoredFiles(Snapshot snapshot, List<SortedFileRef> files) implements FileHolder {
    @Override
    public Stream<Hold> holds() {
      return files.stream().map(it -> OfSnapshot.holdOn(it, false));
    }

    @Override
    public String name(Function<TableId, String> tables) {
      return new OfSnapshot(snapshot).name(tables);
    }
  }

  /** A deleted snapshot's manifest. It is kept for the search, but nobody needs its files. */
  record OfDiscardedManifest(SnapshotManifest manifest) implements FileHolder {
    @Override
    public Stream<Hold> holds() {
      return Stream.of(new Hold.Rows(manifest.path(), manifest.range(), Hold.Need.GIVEN_UP, false));
    }

    @Override
    public String name(Function<TableId, String> tables) {
      return "a deleted snapshot";
    }
  }

  /** A bulk load, with the files that servers are still writing for it. */
  record OfLoad(StagedLoad load) implements FileHolder {
    @Override
    public Stream<Hold> holds() {
      return Stream.concat(
          load.files().stream()
              .map(it -> new Hold.Rows(it.path(), it.range(), Hold.Need.NEEDED, false)),
          Stream.of(new Hold.EpochFolder(load.folder())));
    }

    @Override
    public String name(Function<TableId, String> tables) {
      return "bulk load " + load.id();
    }
  }

  /** A restore, whose copies no record names until all are made. A backup holds by its snapshot. */
  record OfTransfer(Transfer transfer) implements FileHolder {
    @Override
    public Stream<Hold> holds() {
      return Stream.of(new Hold.EpochFolder(transfer.epoch()));
    }

    @Override
    public String name(Function<TableId, String> tables) {
      return "operation " + transfer.operation();
    }
  }

  /** A server, until it is declared dead. Its recovery then takes over, in the same record. */
  record OfServer(ServerState server) implements FileHolder {
    @Override
    public Stream<Hold> holds() {
      return server.isDead()
          ? Stream.empty()
          : Stream.of(new Hold.ServerFolders(server.incarnation()));
    }

    @Override
    public String name(Function<TableId, String> tables) {
      return "server " + server.name();
    }
  }

  /** A recovery, until it has bequeathed the log to the dead server's shards. */
  record OfRecovery(RecoveryState recovery) implements FileHolder {
    @Override
    public Stream<Hold> holds() {
      return recovery.needsLog()
          ? Stream.of(new Hold.ServerFolders(recovery.incarnation()))
          : Stream.empty();
    }

    @Override
    public String name(Function<TableId, String> tables) {
      return "the recovery of " + recovery.server();
    }
  }

  /** A dead server's log, which lasts for as long as anything has {@link Hold.Edits} in it. */
  record OfDeadLog(FencedWalState log) implements FileHolder {
    @Override
    public Stream<Hold> holds() {
      return Stream.of(new Hold.Whole(log.path()));
    }

    @Override
    public String name(Function<TableId, String> tables) {
      return "the dead log of " + log.server();
    }
  }

  /** A server's latest checkpoint. */
  record OfCheckpoint(CheckpointRef manifest) implements FileHolder {
    @Override
    public Stream<Hold> holds() {
      return manifest.paths().map(Hold.Whole::new);
    }

    @Override
    public String name(Function<TableId, String> tables) {
      return "the checkpoint of " + manifest.server();
    }
  }
}
