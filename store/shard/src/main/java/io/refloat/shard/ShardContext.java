package io.refloat.shard;

import io.refloat.environment.Environment;
import io.refloat.shard.budget.MemoryBudget;
import io.refloat.shard.file.BlockCache;
import io.refloat.shard.model.Epoch;
import io.refloat.shard.model.KeyRange;
import io.refloat.shard.run.RunFormat;
import io.refloat.storage.SharedStorage;

/** What all the shards of one server share. */
public record ShardContext(
    Environment environment,
    SharedStorage storage,
    BlockCache cache,
    MemoryBudget budget,
    PinnedMemtables heldTables,
    ShardSettings settings) {
  WriteHistory newHistory() {
    return new WriteHistory(settings.retryMemoryBytes());
  }

  RunFormat runFormat(Epoch epoch, KeyRange range) {
    return new RunFormat(cache, settings.blockBytes(), epoch, range);
  }
}
