package io.refloat.coordinator.state;

import com.google.protobuf.ByteString;
import io.refloat.coordinator.state.ClusterChange.Advance;
import io.refloat.coordinator.state.ClusterChange.FilesChanged;
import io.refloat.coordinator.state.ClusterChange.ShardSplit;
import io.refloat.coordinator.state.ClusterChange.ShardWanted;
import io.refloat.coordinator.state.ClusterChange.ShardsAdvanced;
import io.refloat.coordinator.state.ClusterChange.ShardsAssigned;
import io.refloat.coordinator.state.ClusterChange.ShardsMerged;
import io.refloat.storage.InlineSpans;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What the changes of single shards do to the state. */
record ShardChanges(ClusterState state) {
  void apply(ClusterChange.OfShards change) {
    switch (change) {
      case ShardWanted(var id, var goal) -> state.update(state.shard(id).with(goal));
      case ShardsAssigned(var server, var ids) -> assign(server, ids);
      case ShardsAdvanced(var advance, var ids) ->
          ids.forEach(id -> state.update(advanced(state.shard(id), advance)));
      case ClusterChange.ShardHandedOver(var id, var edits) -> handOver(state.shard(id), edits);
      case ClusterChange.ShardCheckpointed close -> handOver(state.shard(close.shard()), close);
      case ClusterChange.LastEpochSet(long epoch) -> state.setLastEpoch(epoch);
      case ClusterChange.ShardRenumbered(var shard, var id) -> renumber(atRest(shard), id);
      case ShardSplit(var parent, var key) -> split(atRest(parent), key);
      case ShardsMerged(var lower, var upper) -> merge(atRest(lower), atRest(upper));
      case ClusterChange.FileMoved(var id, var path, var locator) -> {
        ShardState shard = state.shard(id);
        state.update(shard.with(shard.contents().withLocator(path, locator)));
      }
      case ClusterChange.FilesGivenUp(var id, var paths) -> {
        ShardState shard = state.shard(id);
        var latest = new AssignmentEpoch(state.counters().epoch());
        state.update(shard.with(shard.contents().givingUp(paths, latest)));
      }
      case ClusterChange.ContentsLost lost -> giveUp(state.shard(lost.shard()), lost);
      case FilesChanged changed -> changeFiles(state.shard(changed.shard()), changed);
    }
  }

  private void assign(IncarnationId server, List<ShardId> ids) {
    if (state.servers().get(server).stage() != ServerState.Stage.LIVE) {
      throw new IllegalStateException("only a live server can be given shards");
    }
    for (ShardId id : ids) {
      ShardState shard = state.shard(id);
      TargetState goal =
          shard.goal() instanceof TargetState.OpenOn ? new TargetState.Open() : shard.goal();
      state.update(shard.with(shard.assignment().opening(server, state.nextEpoch())).with(goal));
    }
  }

  private static ShardState advanced(ShardState shard, Advance advance) {
    return switch (advance) {
      case OPENED -> shard.with(shard.assignment().opened());
      case FLUSHED ->
          shard.with(
              shard.goal() instanceof TargetState.Maintain(long request, _)
                  ? new TargetState.Maintained(request)
                  : new TargetState.Flushed(((TargetState.Flush) shard.goal()).request()));
      case CLOSING -> shard.with(shard.assignment().closing());
      case CLOSED -> shard.with(shard.assignment().closed());
      case CLEARED -> shard.with(shard.assignment().with(CrashCount.NONE));
      case LEASE_ENDED -> shard.with(shard.assignment());
    };
  }

  private void handOver(ShardState shard, ByteString edits) {
    IncarnationId log = state.nextIncarnation();
    state.deadLogs().keep(new FencedWalState(log, List.of(InlineSpans.of(edits.toByteArray()))), 1);
    state.update(shard.withEditsIn(log, edits.size()).with(shard.assignment().closed()));
  }

  private void handOver(ShardState shard, ClusterChange.ShardCheckpointed close) {
    var log = new FencedWalState(close.id(), List.of());
    if (state.deadLog(close.id()).isPresent()) {
      state.files().share(log.path());
    } else {
      // Lost closes are adopted one by one, so the file's other shards may have let go of it.
      state.files().reprieve(close.path());
      state.deadLogs().keep(log, 1);
      state
          .manifests()
          .put(new CheckpointRef(close.id(), close.place(), List.of(close.place().file())));
    }
    state.update(shard.withEditsIn(close.id(), close.bytes()).with(shard.assignment().closed()));
  }

  private void renumber(ShardState shard, ShardId id) {
    state.skipShardsThrough(id);
    if (state.findShard(id).isPresent()) {
      renumber(atRest(id), state.nextShardId());
    }
    var same = ShardState.closed(id, shard.table(), shard.range(), shard.contents(), shard.goal());
    replace(List.of(shard), List.of(same));
    state.table(shard.table()).markRenumbered();
  }

  private void split(ShardState parent, RowKey key) {
    var lower = new RowKeyRange(parent.range().start(), key);
    var upper = new RowKeyRange(key, parent.range().end());
    replace(
        List.of(parent),
        List.of(
            childOf(parent, lower, parent.contents().clippedTo(lower)),
            childOf(parent, upper, parent.contents().clippedTo(upper))));
  }

  private void merge(ShardState lower, ShardState upper) {
    var range = new RowKeyRange(lower.range().start(), upper.range().end());
    ShardContents contents = lower.contents().followedBy(upper.contents());
    replace(List.of(lower, upper), List.of(childOf(lower, range, contents)));
  }

  /** A child opens where its parent was, since that server has the files' blocks in its cache. */
  private ShardState childOf(ShardState parent, RowKeyRange range, ShardContents contents) {
    var goal = new TargetState.OpenOn(parent.server());
    return ShardState.closed(state.nextShardId(), parent.table(), range, contents, goal);
  }

  /** The children take their references first, so that no inherited file is ever without one. */
  private void replace(List<ShardState> parents, List<ShardState> children) {
    children.forEach(child -> child.contents().paths().forEach(state.files()::share));
    FileTotals totals = state.table(parents.getFirst().table()).files();
    children.forEach(child -> child.contents().files().forEach(totals::share));
    parents.forEach(state::remove);
    children.forEach(state::add);
  }

  private void changeFiles(ShardState shard, FilesChanged changed) {
    Assignment assignment = shard.assignment().recorded(changed.flushedThrough());
    FileTotals totals = state.table(shard.table()).files();
    List<SortedFileRef> files = release(shard, changed, totals);
    for (SortedFileRef file : changed.added()) {
      files.add(file.withRange(file.range().clippedTo(shard.range()).orElseThrow()));
      totals.add(file);
    }
    ShardContents kept = shard.contents();
    if (changed.inheritanceFlushed() && !kept.bequests().isEmpty()) {
      kept.unflushedPaths().forEach(state.files()::release);
      state.deadLogs().forgetUnneededOf(kept);
      kept = kept.withoutBequests();
    }
    state.update(shard.with(kept.withFiles(files), assignment));
  }

  /** Returns the files that stay, with room for those that come. */
  private List<SortedFileRef> release(ShardState shard, FilesChanged changed, FileTotals totals) {
    List<SortedFileRef> files = shard.contents().files();
    var kept = new ArrayList<SortedFileRef>(files.size() + changed.added().size());
    if (changed.removed().isEmpty() && shard.assignment().flushedThrough() > 0) {
      // A later flush removes none, and then none need be fetched from memory.
      kept.addAll(files);
      return kept;
    }
    for (SortedFileRef file : files) {
      SortedFileRef removal = removalOf(file, changed);
      if (removal == null) {
        kept.add(file);
      } else {
        // The change's copy of the name lies beside the others that will be deleted with it.
        state.files().release(removal.path());
        totals.release(file);
      }
    }
    return kept;
  }

  /** Null if the file stays. A flush has the write history of those that were cleared. */
  private static @Nullable SortedFileRef removalOf(SortedFileRef file, FilesChanged changed) {
    if (file.cleared()) {
      return changed.inheritanceFlushed() ? file : null;
    }
    for (SortedFileRef other : changed.removed()) {
      if (other.path().equals(file.path()) && other.range().encloses(file.range())) {
        return other;
      }
    }
    return null;
  }

  private void giveUp(ShardState shard, ClusterChange.ContentsLost lost) {
    ShardContents before = shard.contents();
    ShardContents after =
        before.without(lost.files(), lost.servers(), new AssignmentEpoch(state.counters().epoch()));
    Set<String> kept = after.paths().collect(Collectors.toSet());
    before.paths().filter(path -> !kept.contains(path)).forEach(state.files()::release);
    before.files().stream()
        .filter(file -> !kept.contains(file.path()))
        .forEach(state.table(shard.table()).files()::release);
    state.deadLogs().forgetUnneededOf(before);
    state.update(shard.with(after));
  }

  private ShardState atRest(ShardId id) {
    ShardState shard = state.shard(id);
    if (!shard.isAtRest()) {
      throw new IllegalStateException(id + " cannot be replaced while a server may answer for it");
    }
    return shard;
  }
}
