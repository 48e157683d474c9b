package io.refloat.coordinator.assignment;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.state.ShardId;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a term remembers of each shard that it is working on, in one record. Only queues keep a
 * shard's id elsewhere, for its place in line.
 */
final class ShardTasks {
  private final Map<ShardId, Task> all = new HashMap<>();

  static final class Task {
    /** What its server is to do now. */
    @Nullable PendingCommand order;

    /** What an operation is about to do with it. */
    Effect.@Nullable ExpectHandover handover;

    // The rest is about the opens that were cut short since it last served.
    boolean wasTakenAway;
    long wastedNanos;
    int failedOpens;
    long failingSinceNanos;

    /** Whether it has begun its pause before the next server's try. */
    boolean isResting;
  }

  /** Its record, which is begun if it has none. */
  Task of(ShardId shard) {
    return all.computeIfAbsent(shard, _ -> new Task());
  }

  /** Its record, or else a blank one that is not kept. */
  Task peek(ShardId shard) {
    Task task = all.get(shard);
    return task == null ? new Task() : task;
  }

  /** For a shard that is gone, or of which nothing more is wanted. */
  void forget(ShardId shard) {
    all.remove(shard);
  }
}
