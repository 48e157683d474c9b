package io.refloat.coordinator.state;

import java.util.ArrayList;
import java.util.List;

/**
 * Brings what some changes are about into the processor's cache. Applying a change follows one
 * pointer after another, and waits for memory at each. Each loop here takes one such step for many
 * shards or files, and does so little else that their waits overlap.
 */
public final class ShardPrefetch {
  private final List<ShardId> ids = new ArrayList<>();

  /** Those whose files will be compared by name, or handed to other shards. */
  private final List<ShardId> idsWithFiles = new ArrayList<>();

  private ShardPrefetch() {}

  /** Returns a number that means nothing, but must be kept for the reads to be made. */
  public static long of(List<ClusterChange> changes, ClusterState state) {
    var wanted = new ShardPrefetch();
    changes.forEach(wanted::note);
    return touchShards(find(wanted.ids, state)) + touchFiles(find(wanted.idsWithFiles, state));
  }

  private void note(ClusterChange change) {
    switch (change) {
      case ClusterChange.FilesChanged it -> note(it.shard(), !it.removed().isEmpty());
      case ClusterChange.ShardWanted it -> ids.add(it.shard());
      case ClusterChange.ShardsAdvanced it -> it.shards().forEach(ids::add);
      case ClusterChange.ShardsAssigned it -> it.shards().forEach(ids::add);
      case ClusterChange.ShardSplit it -> note(it.parent(), true);
      case ClusterChange.ShardsMerged it -> {
        note(it.lower(), true);
        note(it.upper(), true);
      }
      default -> {}
    }
  }

  private void note(ShardId shard, boolean withFiles) {
    ids.add(shard);
    if (withFiles) {
      idsWithFiles.add(shard);
    }
  }

  /** A shard that one of the changes makes is not there yet. */
  private static List<ShardState> find(List<ShardId> ids, ClusterState state) {
    var shards = new ArrayList<ShardState>(ids.size());
    for (ShardId id : ids) {
      ShardSlot slot = state.findSlot(id);
      if (slot != null) {
        shards.add(slot.shard);
      }
    }
    return shards;
  }

  private static long touchShards(List<ShardState> shards) {
    long sum = 0;
    for (ShardState shard : shards) {
      sum += shard.version();
    }
    for (ShardState shard : shards) {
      sum += shard.id().value() + shard.assignment().flushedThrough();
      sum += shard.contents().bequests().size() + (shard.goal().isServing() ? 1 : 0);
    }
    for (ShardState shard : shards) {
      sum += shard.contents().files().size() + shard.server().value();
    }
    for (ShardState shard : shards) {
      sum += shard.range().start().bytes().length;
    }
    return sum;
  }

  private static long touchFiles(List<ShardState> shards) {
    var files = new ArrayList<SortedFileRef>();
    shards.forEach(shard -> files.addAll(shard.contents().files()));
    long sum = 0;
    for (SortedFileRef file : files) {
      sum += file.bytes();
    }
    for (SortedFileRef file : files) {
      sum += file.path().length();
    }
    return sum;
  }
}
