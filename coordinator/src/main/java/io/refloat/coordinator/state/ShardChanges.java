package io.refloat.coordinator.state;

import io.refloat.coordinator.state.Change.Advance;
import io.refloat.coordinator.state.Change.FilesChanged;
import io.refloat.coordinator.state.Change.ShardSplit;
import io.refloat.coordinator.state.Change.ShardWanted;
import io.refloat.coordinator.state.Change.ShardsAdvanced;
import io.refloat.coordinator.state.Change.ShardsAssigned;
import io.refloat.coordinator.state.Change.ShardsMerged;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** What the changes of single shards do to the state. */
record ShardChanges(ClusterState state) {
  void apply(Change.OfShards change) {
    switch (change) {
      case ShardWanted(var id, var goal) -> state.update(state.shard(id).with(goal));
      case ShardsAssigned(var server, var ids) -> assign(server, ids);
      case ShardsAdvanced(var advance, var ids) ->
          ids.forEach(id -> state.update(advanced(state.shard(id), advance)));
      case ShardSplit(var parent, var key) -> split(atRest(parent), key);
      case ShardsMerged(var lower, var upper) -> merge(atRest(lower), atRest(upper));
      case Change.FileMoved(var id, var path, var locator) -> {
        Shard shard = state.shard(id);
        state.update(shard.with(shard.contents().withLocator(path, locator)));
      }
      case Change.FilesGivenUp(var id, var paths) -> {
        Shard shard = state.shard(id);
        var latest = new Epoch(state.counters().epoch());
        state.update(shard.with(shard.contents().givingUp(paths, latest)));
      }
      case Change.ContentsLost lost -> giveUp(state.shard(lost.shard()), lost);
      case FilesChanged changed -> changeFiles(state.shard(changed.shard()), changed);
    }
  }

  private void assign(Incarnation server, List<ShardId> ids) {
    if (state.servers().get(server).stage() != Server.Stage.LIVE) {
      throw new IllegalStateException("only a live server can be given shards");
    }
    for (ShardId id : ids) {
      Shard shard = state.shard(id);
      Goal goal = shard.goal() instanceof Goal.OpenOn ? new Goal.Open() : shard.goal();
      state.update(shard.with(shard.assignment().opening(server, state.nextEpoch())).with(goal));
    }
  }

  private static Shard advanced(Shard shard, Advance advance) {
    return switch (advance) {
      case OPENED -> shard.with(shard.assignment().opened());
      case FLUSHED ->
          shard.with(
              shard.goal() instanceof Goal.Maintain(long request, _)
                  ? new Goal.Maintained(request)
                  : new Goal.Flushed(((Goal.Flush) shard.goal()).request()));
      case CLOSING -> shard.with(shard.assignment().closing());
      case CLOSED -> shard.with(shard.assignment().closed());
      case CLEARED -> shard.with(shard.assignment().with(CrashCount.NONE));
      case LEASE_ENDED -> shard.with(shard.assignment().leaseEnded());
    };
  }

  private void split(Shard parent, RowKey key) {
    var lower = new KeyRange(parent.range().start(), key);
    var upper = new KeyRange(key, parent.range().end());
    replace(
        List.of(parent),
        List.of(
            childOf(parent, lower, parent.contents().clippedTo(lower)),
            childOf(parent, upper, parent.contents().clippedTo(upper))));
  }

  private void merge(Shard lower, Shard upper) {
    var range = new KeyRange(lower.range().start(), upper.range().end());
    Contents contents = lower.contents().followedBy(upper.contents());
    replace(List.of(lower, upper), List.of(childOf(lower, range, contents)));
  }

  /** A child opens where its parent was, since that server has the files' blocks in its cache. */
  private Shard childOf(Shard parent, KeyRange range, Contents contents) {
    var goal = new Goal.OpenOn(parent.server());
    return Shard.closed(state.nextShardId(), parent.table(), range, contents, goal);
  }

  /** The children take their references first, so that no inherited file is ever without one. */
  private void replace(List<Shard> parents, List<Shard> children) {
    children.forEach(child -> child.contents().paths().forEach(state.files()::share));
    parents.forEach(state::remove);
    children.forEach(state::add);
  }

  private void changeFiles(Shard shard, FilesChanged changed) {
    Assignment assignment = shard.assignment().recorded(changed.flushedThrough());
    List<SortedFile> files = release(shard, changed.removed());
    for (SortedFile file : changed.added()) {
      files.add(file.withRange(file.range().clippedTo(shard.range()).orElseThrow()));
      state.table(shard.table()).files().addBytes(file.bytes());
    }
    Contents kept = shard.contents();
    if (changed.inheritanceFlushed()) {
      kept.unflushedPaths().forEach(state.files()::release);
      state.forgetUnneededLogsOf(kept);
      kept = kept.withoutBequests();
    }
    state.update(shard.with(kept.withFiles(files)).with(assignment));
  }

  /**
   * Returns the files that stay. A flush removes none, and then none need be fetched from memory.
   */
  private List<SortedFile> release(Shard shard, List<SortedFile> removed) {
    List<SortedFile> files = shard.contents().files();
    if (removed.isEmpty()) {
      return new ArrayList<>(files);
    }
    var kept = new ArrayList<SortedFile>();
    for (SortedFile file : files) {
      if (isAmong(file, removed)) {
        state.release(shard, file);
      } else {
        kept.add(file);
      }
    }
    return kept;
  }

  private static boolean isAmong(SortedFile file, List<SortedFile> removed) {
    for (SortedFile other : removed) {
      if (other.path().equals(file.path()) && other.range().encloses(file.range())) {
        return true;
      }
    }
    return false;
  }

  private void giveUp(Shard shard, Change.ContentsLost lost) {
    Contents before = shard.contents();
    Contents after =
        before.without(lost.files(), lost.servers(), new Epoch(state.counters().epoch()));
    Set<String> kept = after.paths().collect(Collectors.toSet());
    before.paths().filter(path -> !kept.contains(path)).forEach(state.files()::release);
    state.forgetUnneededLogsOf(before);
    state.update(shard.with(after));
  }

  private Shard atRest(ShardId id) {
    Shard shard = state.shard(id);
    if (!shard.isAtRest()) {
      throw new IllegalStateException(id + " cannot be replaced while a server may answer for it");
    }
    return shard;
  }
}
