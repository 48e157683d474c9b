package io.refloat.shard.file;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.refloat.storage.StoragePath;
import org.jspecify.annotations.Nullable;

/** Uncompressed blocks of sorted files, indexes and filters included. One serves a whole server. */
public final class BlockCache {
  private static final int BYTES_PER_ENTRY = 128;

  private record Key(StoragePath file, long offset) {}

  private final Cache<Key, byte[]> blocks;

  public BlockCache(long capacityBytes) {
    blocks =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(capacityBytes)
            .weigher((Key key, byte[] block) -> block.length + BYTES_PER_ENTRY)
            .build();
  }

  // Looking and adding are apart so that storage is never read under one of the cache's locks.
  byte @Nullable [] get(StoragePath file, long offset) {
    return blocks.getIfPresent(new Key(file, offset));
  }

  void put(StoragePath file, long offset, byte[] block) {
    blocks.put(new Key(file, offset), block);
  }
}
