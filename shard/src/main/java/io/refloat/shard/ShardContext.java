package io.refloat.shard;

import io.refloat.environment.Environment;
import io.refloat.shard.file.BlockCache;
import io.refloat.storage.SharedStorage;

/** What all the shards of one server share. */
public record ShardContext(
    Environment environment,
    SharedStorage storage,
    BlockCache cache,
    ShardSettings settings,
    PieceFiles pieceFiles) {
  public ShardContext(
      Environment environment, SharedStorage storage, BlockCache cache, ShardSettings settings) {
    this(environment, storage, cache, settings, new PieceFiles(storage));
  }
}
