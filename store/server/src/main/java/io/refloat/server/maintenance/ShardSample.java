package io.refloat.server.maintenance;

import io.refloat.server.hosting.HostedShard;
import io.refloat.shard.Shard;
import io.refloat.shard.ShardUsage;

/** A shard as one look found it. */
record ShardSample(
    HostedShard hosted, Shard shard, ShardUsage usage, long pinsLogOffset, long flushes) {
  /** A shard with this many files, some of which should be merged, is behind with compaction. */
  private static final int FILES_WHEN_BEHIND = 8;

  long memoryBytes() {
    return usage.memoryTableBytes();
  }

  /** Whether it still serves, and no flush has ended since the look. */
  boolean isUnflushedSince() {
    return hosted.serving() != null && hosted.ledger().flushes() == flushes;
  }

  int files() {
    return usage.files();
  }

  boolean isBehind() {
    return files() >= FILES_WHEN_BEHIND && shard.needsCompaction();
  }
}
