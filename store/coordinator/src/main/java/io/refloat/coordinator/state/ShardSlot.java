package io.refloat.coordinator.state;

import org.jspecify.annotations.Nullable;

/**
 * A shard's one place in memory, which is also its entry in each index. Changing a shard mostly
 * waits for memory, so it should meet few objects: see
 * journal/bugs/replay-of-ten-million-entries-is-too-slow.md.
 */
final class ShardSlot {
  final long id;
  ShardState shard;

  // For ShardSlots.
  @Nullable ShardSlot nextInBucket;

  // For its table, in order of version.
  @Nullable ShardSlot older;
  @Nullable ShardSlot newer;

  // For ShardsByServer, in the order in which they came.
  @Nullable ShardSlot earlierOnServer;
  @Nullable ShardSlot laterOnServer;

  ShardSlot(ShardState shard) {
    this.id = shard.id().value();
    this.shard = shard;
  }
}
