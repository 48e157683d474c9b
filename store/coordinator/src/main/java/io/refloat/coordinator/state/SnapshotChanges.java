package io.refloat.coordinator.state;

import io.refloat.environment.Feature;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** What the changes of snapshots do to the state. */
record SnapshotChanges(ClusterState state) {
  void apply(ClusterChange.OfSnapshot change) {
    SnapshotRegistry all = state.snapshots();
    switch (change) {
      case ClusterChange.SnapshotBegun(var head) -> begin(head);
      case ClusterChange.SnapshotExtended(var name, var end) -> extend(all.get(name), end);
      case ClusterChange.SnapshotImported(var name, var parts, var epoch) ->
          adopt(all.get(name), parts, epoch);
      case ClusterChange.SnapshotDamaged(var name, var files) ->
          all.put(all.get(name).givingUp(files));
      case ClusterChange.SnapshotKept(var name, long micros) ->
          all.put(all.get(name).expiringAt(micros));
      case ClusterChange.SnapshotSpared(var name) -> spare(all.get(name));
      case ClusterChange.SnapshotDeleted(var name) -> delete(all.get(name));
      case ClusterChange.SnapshotCloned(var name, var table, var age, boolean allVersions) ->
          addTable(all.get(name), table, age, allVersions, TableState.Stage.CREATING);
      case ClusterChange.SnapshotRestored(var name, var age) -> restore(all.get(name), age);
    }
  }

  private void begin(SnapshotHead head) {
    if (state.snapshots().named(head.name()).isPresent()) {
      throw new IllegalStateException("there is a snapshot '" + head.name() + "' already");
    }
    state.snapshots().put(Snapshot.empty(head));
  }

  /** A shard may have been merged with one that was taken before, so each is clipped. */
  private void extend(Snapshot snapshot, RowKey end) {
    var range = new RowKeyRange(snapshot.reached(), end);
    var parts = new ArrayList<SnapshotPart>();
    var latest = new AssignmentEpoch(state.counters().epoch());
    TableState table = state.table(snapshot.head().schema().table());
    for (ShardState shard : state.shardsIn(table, range).toList()) {
      RowKeyRange keys = range.clippedTo(shard.range()).orElseThrow();
      ShardContents all = shard.contents().withoutCleared().clippedTo(keys);
      // An operator's has waited for a flush, so what is unflushed came after it began.
      ShardContents taken = snapshot.head().isForUndo() ? all : all.withoutBequests();
      if (shard.contents().hasHadFiles() && state.allows(Feature.INHERITED_LAYOUT)) {
        taken = taken.emptiedBy(latest);
      }
      taken.paths().forEach(state.files()::share);
      parts.add(new SnapshotPart(keys, taken));
    }
    state.snapshots().put(snapshot.plus(parts, latest));
  }

  /** Later edits must outrank those in the files, or deletes would hide nothing. */
  private void adopt(Snapshot snapshot, List<SnapshotPart> parts, AssignmentEpoch latest) {
    state.skipEpochsThrough(latest);
    Set<String> known =
        snapshot.files().map(SortedFileRef::path).collect(Collectors.toCollection(HashSet::new));
    for (SnapshotPart part : parts) {
      part.contents().paths().filter(path -> !known.add(path)).forEach(state.files()::share);
    }
    state.snapshots().put(snapshot.plus(parts, new AssignmentEpoch(state.counters().epoch())));
  }

  /** Wakes its head, for the operation that may still be taking it. */
  private void delete(Snapshot snapshot) {
    state.snapshots().remove(snapshot);
    for (SnapshotPart part : snapshot.parts()) {
      part.contents().paths().forEach(state.files()::release);
      state.forgetUnneededLogsOf(part.contents());
    }
    state.touched(snapshot.head());
  }

  private void restore(Snapshot snapshot, Optional<Long> maxAgeMicros) {
    if (!snapshot.head().isOfWholeTable()) {
      putBack(snapshot, state.table(snapshot.head().schema().table()));
      return;
    }
    var tables = new TableChanges(state);
    Optional<TableState> replaced = state.tableNamed(snapshot.table());
    replaced.ifPresent(old -> tables.apply(new ClusterChange.TableRemoved(old.id())));
    addTable(snapshot, snapshot.table(), maxAgeMicros, false, TableState.Stage.SERVING);
    if (replaced.filter(old -> old.schema().settings().disabled()).isPresent()) {
      TableSettings restored = snapshot.head().schema().settings();
      tables.apply(
          new ClusterChange.SettingsChanged(snapshot.table(), restored.withDisabled(true)));
    }
  }

  /** The schema need not be spread: it differs only for closed shards, and each open brings it. */
  private void spare(Snapshot snapshot) {
    TableState table = state.table(snapshot.head().schema().table());
    state.alter(table, new ReturningRows(state, snapshot).schema());
    table.spread();
  }

  private void putBack(Snapshot snapshot, TableState table) {
    for (SnapshotPart part : snapshot.parts()) {
      for (ShardState shard : state.shardsIn(table, part.range()).toList()) {
        ShardContents returned = part.contents().clippedTo(shard.range());
        returned.paths().forEach(state.files()::share);
        state.update(shard.with(shard.contents().plus(returned)));
      }
    }
    state.countStoredBytes(table);
  }

  /** The outer shards reach to the ends of the keys, even if the snapshot does not. */
  private void addTable(
      Snapshot snapshot,
      String name,
      Optional<Long> maxAgeMicros,
      boolean allVersions,
      TableState.Stage stage) {
    TableDescriptor schema =
        snapshot
            .head()
            .schemaOf(
                state.nextTableId(), name, maxAgeMicros, allVersions, state.version().active());
    List<SnapshotPart> parts = snapshot.parts();
    var table =
        new TableState(
            new TableState.Head(schema, schema.version(), stage, 0, snapshot.leastShards()));
    state.add(table);
    for (int i = 0; i < parts.size(); i++) {
      SnapshotPart part = parts.get(i);
      var range =
          new RowKeyRange(
              i == 0 ? RowKey.UNBOUNDED : part.range().start(),
              i == parts.size() - 1 ? RowKey.UNBOUNDED : part.range().end());
      part.contents().paths().forEach(state.files()::share);
      state.add(
          ShardState.closed(
              state.nextShardId(), table.id(), range, part.contents(), new TargetState.Open()));
    }
    state.countStoredBytes(table);
  }
}
