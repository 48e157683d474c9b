package io.refloat.coordinator.state;

import io.refloat.coordinator.state.Snapshot.Residence;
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
      case ClusterChange.SnapshotImported(var name, var parts, var epoch, boolean isPage) ->
          adopt(all.get(name), parts, epoch, isPage);
      case ClusterChange.SnapshotDamaged(var name, var files) ->
          all.put(all.get(name).givingUp(files));
      case ClusterChange.SnapshotStored(var name, var manifest) -> store(all.get(name), manifest);
      case ClusterChange.SnapshotWanted(var name, boolean isWanted) ->
          all.put(all.get(name).residing(isWanted ? Residence.WANTED : Residence.IN_STORAGE));
      case ClusterChange.SnapshotLoaded(var name, var parts) -> load(all.get(name), parts);
      case ClusterChange.SnapshotKept(var name, long micros) ->
          all.put(all.get(name).expiringAt(micros));
      case ClusterChange.SnapshotSpared(var name) -> spare(all.get(name));
      case ClusterChange.SnapshotDeleted(var name) -> delete(all.get(name));
      case ClusterChange.SnapshotCloned(
              var name,
              var table,
              var age,
              boolean allVersions,
              int firstParts) -> {
        Snapshot source = all.get(name);
        TableState added = addTable(source, table, age, allVersions, TableState.Stage.CREATING);
        addShards(source, added, firstParts == 0 ? source.totals().shards() : firstParts);
      }
      case ClusterChange.CloneExtended(var name, var table, int parts) ->
          extendClone(all.get(name), state.table(table), parts);
      case ClusterChange.SnapshotRestored(var name, var age) -> restore(all.get(name), age);
    }
  }

  private void begin(SnapshotHead head) {
    if (state.snapshots().named(head.name()).isPresent()) {
      throw new IllegalStateException("there is a snapshot '" + head.name() + "' already");
    }
    Residence residence =
        state.allows(Feature.SNAPSHOT_MANIFESTS) ? Residence.IN_STORAGE : Residence.IN_MEMORY;
    state.snapshots().put(Snapshot.empty(head, residence));
  }

  private void store(Snapshot snapshot, SnapshotManifest manifest) {
    List<SnapshotPart> parts = snapshot.partsUpTo(manifest);
    Optional<SnapshotManifest> known = snapshot.stored().nextToUnload();
    if (parts.isEmpty()
        || !parts.getFirst().range().spanning(parts.getLast().range()).equals(manifest.range())
        || !known.orElse(manifest).equals(manifest)) {
      throw new IllegalStateException(manifest + " does not have the first parts in memory");
    }
    for (SnapshotPart part : parts) {
      part.paths().forEach(state.files()::pin);
      part.paths().forEach(state.files()::release);
      if (known.isPresent()) { // otherwise the manifest takes these references over
        part.contents().unflushedPaths().forEach(state.files()::release);
      }
    }
    state.snapshots().put(snapshot.storing(manifest));
    state.touched(snapshot.head());
  }

  private void load(Snapshot snapshot, List<SnapshotPart> parts) {
    for (SnapshotPart part : parts) {
      part.paths().forEach(state.files()::takeBack);
      part.contents().unflushedPaths().forEach(state.files()::share);
    }
    state.snapshots().put(snapshot.loading(parts));
  }

  void forget(SnapshotManifest manifest, List<String> orphans) {
    state.snapshots().forget(manifest);
    orphans.forEach(state.files()::letGo);
    state.files().condemn(manifest.path());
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
  private void adopt(
      Snapshot snapshot, List<SnapshotPart> parts, AssignmentEpoch latest, boolean isPage) {
    state.skipEpochsThrough(latest);
    Set<String> known =
        (isPage ? List.<SnapshotPart>of() : snapshot.allParts())
            .stream().flatMap(SnapshotPart::paths).collect(Collectors.toCollection(HashSet::new));
    for (SnapshotPart part : parts) {
      part.contents().paths().filter(path -> !known.add(path)).forEach(state.files()::share);
    }
    Snapshot grown = snapshot.plus(parts, new AssignmentEpoch(state.counters().epoch()));
    // Without pages, only memory can tell which of the next parts' files are new.
    boolean mustStay = !isPage && grown.residence() == Residence.IN_STORAGE;
    state.snapshots().put(mustStay ? grown.residing(Residence.WANTED) : grown);
  }

  /** Wakes its head, for the operation that may still be taking it. */
  private void delete(Snapshot snapshot) {
    state.snapshots().remove(snapshot);
    for (SnapshotPart part : snapshot.parts()) {
      part.contents().paths().forEach(state.files()::release);
      state.deadLogs().forgetUnneededOf(part.contents());
    }
    var unflushed = new ShardContents(List.of(), snapshot.stored().bequests());
    unflushed.paths().forEach(state.files()::release);
    state.deadLogs().forgetUnneededOf(unflushed);
    for (SnapshotManifest manifest : snapshot.stored().manifests()) {
      if (snapshot.stored().givenUp().contains(manifest.path())) {
        state.files().condemn(manifest.path());
      } else {
        state.snapshots().discard(manifest);
      }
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
    TableState added =
        addTable(snapshot, snapshot.table(), maxAgeMicros, false, TableState.Stage.SERVING);
    addShards(snapshot, added, snapshot.totals().shards());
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
    for (SnapshotPart part : snapshot.allParts()) {
      for (ShardState shard : state.shardsIn(table, part.range()).toList()) {
        ShardContents returned = part.contents().clippedTo(shard.range());
        returned.paths().forEach(state.files()::share);
        state.update(shard.with(shard.contents().plus(returned)));
      }
    }
    state.countStoredBytes(table);
  }

  private TableState addTable(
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
    var table =
        new TableState(
            new TableState.Head(schema, schema.version(), stage, 0, snapshot.leastShards()));
    state.add(table);
    return table;
  }

  private void extendClone(Snapshot snapshot, TableState table, int parts) {
    RowKey reached = snapshot.allParts().get(table.shards().size() - 1).range().start();
    ShardState rest = state.shard(table.shardHolding(reached));
    if (!rest.isNew() || rest.goal().isServing() || !rest.range().equals(restFrom(reached))) {
      throw new IllegalStateException(table.name() + " is no unfinished clone of this snapshot");
    }
    state.remove(rest);
    addShards(snapshot, table, parts);
  }

  /**
   * For the next parts. The outer shards reach to the ends of the keys, even if the snapshot does
   * not.
   */
  private void addShards(Snapshot snapshot, TableState table, int count) {
    List<SnapshotPart> parts = snapshot.allParts();
    int end = table.shards().size() + count;
    for (int i = table.shards().size(); i < end; i++) {
      SnapshotPart part = parts.get(i);
      var range =
          new RowKeyRange(
              i == 0 ? RowKey.UNBOUNDED : part.range().start(),
              i == parts.size() - 1 ? RowKey.UNBOUNDED : part.range().end());
      for (SortedFileRef file : part.contents().files()) {
        table.files().adopt(file, state.files().references(file.path()) > 1);
      }
      part.contents().paths().forEach(state.files()::share);
      addShard(table, range, part.contents(), new TargetState.Open());
    }
    if (end < parts.size()) {
      addShard(
          table,
          restFrom(parts.get(end).range().start()),
          ShardContents.EMPTY,
          new TargetState.Closed());
    } else {
      table.files().endAdoption();
    }
  }

  private void addShard(
      TableState table, RowKeyRange range, ShardContents contents, TargetState goal) {
    state.add(ShardState.closed(state.nextShardId(), table.id(), range, contents, goal));
  }

  private static RowKeyRange restFrom(RowKey key) {
    return new RowKeyRange(key, RowKey.UNBOUNDED);
  }
}
