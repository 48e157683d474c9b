package io.refloat.coordinator.state;

import static java.util.Objects.requireNonNull;

import io.refloat.coordinator.state.Assignment.Phase;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/** The index behind {@link ClusterState#shardsOn} and {@link ClusterState#revisionOf}. */
final class ShardsByServer {
  private final Map<IncarnationId, Hosted> all = new HashMap<>();
  private long lastRevision;

  private static final class Hosted {
    final Set<ShardId> shards = new LinkedHashSet<>();
    long revision;
  }

  Set<ShardId> on(IncarnationId server) {
    Hosted hosted = all.get(server);
    return hosted == null ? Set.of() : Collections.unmodifiableSet(hosted.shards);
  }

  long revisionOf(IncarnationId server) {
    Hosted hosted = all.get(server);
    return hosted == null ? 0 : hosted.revision;
  }

  void add(ShardState shard) {
    if (shard.phase() != Phase.CLOSED) {
      Hosted hosted = all.computeIfAbsent(shard.server(), _ -> new Hosted());
      hosted.shards.add(shard.id());
      hosted.revision = ++lastRevision;
    }
  }

  /** A shard changes its server only by way of being closed. */
  void replace(ShardState before, ShardState after) {
    if (before.phase() == Phase.CLOSED) {
      add(after);
      return;
    }
    Hosted hosted = requireNonNull(all.get(before.server()));
    hosted.revision = ++lastRevision;
    if (after.phase() == Phase.CLOSED) {
      hosted.shards.remove(before.id());
    }
    if (hosted.shards.isEmpty()) {
      all.remove(before.server());
    }
  }
}
