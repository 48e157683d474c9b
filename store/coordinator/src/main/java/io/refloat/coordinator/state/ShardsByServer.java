package io.refloat.coordinator.state;

import static java.util.Objects.requireNonNull;

import io.refloat.coordinator.state.Assignment.Phase;
import java.util.AbstractCollection;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The index behind {@link ClusterState#shardsOn} and {@link ClusterState#revisionOf}. */
final class ShardsByServer {
  private final Map<IncarnationId, Hosted> all = new HashMap<>();
  private long lastRevision;

  /** A list through the slots of one server's shards. */
  private static final class Hosted extends AbstractCollection<ShardId> {
    private @Nullable ShardSlot first;
    private @Nullable ShardSlot last;
    private int size;
    long revision;

    void append(ShardSlot slot) {
      slot.earlierOnServer = last;
      if (last == null) {
        first = slot;
      } else {
        last.laterOnServer = slot;
      }
      last = slot;
      size++;
    }

    void unlink(ShardSlot slot) {
      if (slot.earlierOnServer == null) {
        first = slot.laterOnServer;
      } else {
        slot.earlierOnServer.laterOnServer = slot.laterOnServer;
      }
      if (slot.laterOnServer == null) {
        last = slot.earlierOnServer;
      } else {
        slot.laterOnServer.earlierOnServer = slot.earlierOnServer;
      }
      slot.earlierOnServer = null;
      slot.laterOnServer = null;
      size--;
    }

    @Override
    public Iterator<ShardId> iterator() {
      return ShardSlots.idsFrom(first, it -> it.laterOnServer);
    }

    @Override
    public int size() {
      return size;
    }
  }

  Collection<ShardId> on(IncarnationId server) {
    Hosted hosted = all.get(server);
    return hosted == null ? List.of() : hosted;
  }

  long revisionOf(IncarnationId server) {
    Hosted hosted = all.get(server);
    return hosted == null ? 0 : hosted.revision;
  }

  void add(ShardSlot slot) {
    if (slot.shard.phase() != Phase.CLOSED) {
      Hosted hosted = all.computeIfAbsent(slot.shard.server(), _ -> new Hosted());
      hosted.append(slot);
      hosted.revision = ++lastRevision;
    }
  }

  /** A shard changes its server only by way of being closed. */
  void replace(ShardState before, ShardSlot after) {
    if (before.phase() == Phase.CLOSED) {
      add(after);
      return;
    }
    Hosted hosted = requireNonNull(all.get(before.server()));
    hosted.revision = ++lastRevision;
    if (after.shard.phase() == Phase.CLOSED) {
      hosted.unlink(after);
    }
    if (hosted.isEmpty()) {
      all.remove(before.server());
    }
  }
}
