package io.refloat.shard;

import io.refloat.environment.Environment;
import io.refloat.environment.Feature;
import io.refloat.shard.budget.MemoryBudget;
import io.refloat.shard.file.BlockCache;
import io.refloat.shard.file.FileLayout;
import io.refloat.shard.model.Epoch;
import io.refloat.shard.model.KeyRange;
import io.refloat.shard.run.RunFormat;
import io.refloat.storage.SharedStorage;
import java.util.function.Predicate;

/**
 * What all the shards of one server share.
 *
 * @param version says whether the cluster's version allows a feature
 */
public record ShardContext(
    Environment environment,
    SharedStorage storage,
    BlockCache cache,
    MemoryBudget budget,
    PinnedMemtables heldTables,
    ShardSettings settings,
    Predicate<Feature> version) {
  WriteHistory newHistory() {
    return new WriteHistory(settings.retryMemoryBytes());
  }

  RunFormat runFormat(Epoch epoch, KeyRange range) {
    return new RunFormat(cache, epoch, range);
  }

  /** For a file that is made of so many stored bytes, which are 0 for what comes from memory. */
  FileLayout layout(long inputBytes) {
    return FileLayout.of(settings.blockBytes(), inputBytes);
  }
}
