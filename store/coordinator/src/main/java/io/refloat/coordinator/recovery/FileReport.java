package io.refloat.coordinator.recovery;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.core.StateWire;
import io.refloat.coordinator.state.Assignment;
import io.refloat.coordinator.state.AssignmentEpoch;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.RowKeyRange;
import io.refloat.coordinator.state.ShardId;
import io.refloat.coordinator.state.ShardState;
import io.refloat.coordinator.state.SortedFileRef;
import io.refloat.procedure.Transaction;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.control.FileChange;
import io.refloat.storage.StoragePath;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A server's word that it has flushed or compacted a shard, in a call or in a flush note. It counts
 * once it is recorded.
 *
 * @param noted whether it is from the flush note of a server whose log has been fenced
 */
public record FileReport(
    AssignmentEpoch epoch,
    long number,
    ClusterChange.FilesChanged change,
    List<String> abandoned,
    boolean noted) {

  public static FileReport of(FileChange message) {
    return of(message, false);
  }

  static FileReport of(FileChange message, boolean noted) {
    var change =
        new ClusterChange.FilesChanged(
            new ShardId(message.getShardId()),
            message.getAddedList().stream().map(StateWire::file).toList(),
            message.getRemovedList().stream().map(StateWire::file).toList(),
            message.getFlushedThrough(),
            message.getInheritanceFlushed());
    var report =
        new FileReport(
            new AssignmentEpoch(message.getEpoch()),
            message.getNumber(),
            change,
            List.copyOf(message.getAbandonedList()),
            noted);
    // The sweep goes by names, and would delete a file that was reported under another epoch.
    String folder = StorageLayout.SORTED_FILES + message.getEpoch() + "/";
    report
        .written()
        .forEach(path -> report.require(new StoragePath(path).name().startsWith(folder), path));
    return report;
  }

  /** Throws if any report cannot be applied, so that a bad request changes nothing. */
  public static void checkAll(List<FileReport> reports, IncarnationId server, ClusterState state) {
    var reached = new HashMap<ShardId, Long>();
    for (FileReport report : reports) {
      ShardState shard = report.shardOf(server, state).orElse(null);
      if (shard == null) {
        continue;
      }
      long last = reached.getOrDefault(shard.id(), shard.assignment().changesRecorded());
      report.require(report.number >= 1 && report.number <= last + 1, "its number");
      if (report.number == last + 1) {
        reached.put(shard.id(), report.number);
        report.checkAgainst(shard);
      }
    }
  }

  /** Records the change, unless that has been done. False if the epoch is over. */
  public boolean record(
      Transaction<ClusterState, ClusterChange, Effect> transaction, IncarnationId server) {
    Optional<ShardState> shard = shardOf(server, transaction.state());
    if (shard.isPresent() && number > shard.get().assignment().changesRecorded()) {
      transaction.change(withoutKeysOf(shard.get()));
      if (!abandoned.isEmpty()) {
        transaction.change(new ClusterChange.GarbageFound(abandoned));
      }
    }
    return shard.isPresent();
  }

  /** A file that spans its shard need not say so by keys, which a replay would have to compare. */
  private ClusterChange.FilesChanged withoutKeysOf(ShardState shard) {
    UnaryOperator<SortedFileRef> widen =
        file -> file.range().encloses(shard.range()) ? file.withRange(RowKeyRange.ALL) : file;
    return new ClusterChange.FilesChanged(
        change.shard(),
        change.added().stream().map(widen).toList(),
        change.removed().stream().map(widen).toList(),
        change.flushedThrough(),
        change.inheritanceFlushed());
  }

  private Optional<ShardState> shardOf(IncarnationId server, ClusterState state) {
    return state
        .findShard(change.shard())
        .filter(
            shard ->
                noted
                    ? shard.phase() == Assignment.Phase.RECOVERING
                    : shard.assignment().hasLivingOwner())
        .filter(shard -> shard.epoch().equals(epoch) && shard.server().equals(server));
  }

  private void checkAgainst(ShardState shard) {
    Set<String> known = shard.contents().paths().collect(Collectors.toCollection(HashSet::new));
    written().forEach(path -> require(known.add(path), path));
    for (SortedFileRef file : change.added()) {
      require(file.range().clippedTo(shard.range()).isPresent(), "the range of " + file.path());
    }
  }

  private Stream<String> written() {
    return Stream.concat(change.added().stream().map(SortedFileRef::path), abandoned.stream());
  }

  private void require(boolean fits, String what) {
    if (!fits) {
      throw new IllegalArgumentException(
          "change %d of %s cannot be recorded: %s does not fit"
              .formatted(number, change.shard(), what));
    }
  }
}
