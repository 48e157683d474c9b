package io.refloat.coordinator.state;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What the changes of a bulk load do to the state. */
record LoadChanges(ClusterState state, Map<Long, StagedLoad> loads) {
  void apply(ClusterChange.OfLoad change) {
    switch (change) {
      case ClusterChange.LoadBegun(long id, var table, var clock) ->
          put(
              new StagedLoad(
                  id,
                  state.table(table).schema(),
                  state.nextEpoch(),
                  clock,
                  0,
                  false,
                  LoadStamps.NONE,
                  List.of()));
      case ClusterChange.LoadRenewed(long id, var clock, int percent) ->
          put(take(id).renewedAt(clock, percent));
      case ClusterChange.FileStaged(long id, var file) -> put(take(id).plus(file));
      case ClusterChange.LoadStamped(long id, var stamp) -> put(take(id).plus(stamp));
      case ClusterChange.LoadSealed(long id, var files) -> put(seal(take(id), files));
      case ClusterChange.LoadAttached(long id) -> attach(take(id));
      case ClusterChange.LoadDiscarded(long id) ->
          take(id).files().forEach(file -> state.files().condemn(file.path()));
    }
    state.touched(new StagedLoad.Key(change.load()));
  }

  private StagedLoad take(long id) {
    return requireNonNull(loads.remove(id), "unknown load");
  }

  private void put(StagedLoad load) {
    loads.put(load.id(), load);
  }

  private StagedLoad seal(StagedLoad load, List<Long> numbers) {
    Map<String, SortedFileRef> others = load.filesByPath();
    var chosen = new ArrayList<SortedFileRef>();
    numbers.forEach(it -> chosen.add(requireNonNull(others.remove(load.pathOf(it)))));
    others.keySet().forEach(state.files()::condemn);
    return load.sealedWith(chosen);
  }

  /**
   * Each file gets an epoch above every edit of its shards, and below those of their next owners.
   */
  private void attach(StagedLoad load) {
    TableState table = state.table(load.schema().table());
    var byShard = new LinkedHashMap<ShardId, List<SortedFileRef>>();
    for (SortedFileRef staged : load.files()) {
      SortedFileRef file = staged.loadedAt(state.nextEpoch());
      List<ShardState> shards = state.shardsIn(table, file.range()).toList();
      shards.forEach(it -> byShard.computeIfAbsent(it.id(), _ -> new ArrayList<>()).add(file));
      state.files().add(file.path(), shards.size());
      table.files().add(file);
      shards.stream().skip(1).forEach(_ -> table.files().share(file));
    }
    byShard.forEach((id, files) -> give(state.shard(id), files));
  }

  private void give(ShardState shard, List<SortedFileRef> files) {
    if (!shard.isAtRest() || shard.hasEditsInDeadLog(state)) {
      throw new IllegalStateException(shard.id() + " may have edits that are in none of its files");
    }
    ShardContents added = new ShardContents(files, List.of()).clippedTo(shard.range());
    state.update(shard.with(shard.contents().plus(added)));
  }
}
