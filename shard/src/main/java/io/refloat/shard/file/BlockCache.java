package io.refloat.shard.file;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.refloat.storage.StoragePath;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Uncompressed blocks of sorted files, indexes and filters included. One serves a whole server. */
public final class BlockCache {
  private static final int BYTES_PER_ENTRY = 128;

  private record Key(StoragePath file, long offset) {}

  private final Cache<Key, byte[]> blocks;
  private final Map<Key, CompletableFuture<byte @Nullable []>> loading = new ConcurrentHashMap<>();

  public BlockCache(long capacityBytes) {
    blocks =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(capacityBytes)
            .weigher((Key key, byte[] block) -> block.length + BYTES_PER_ENTRY)
            .build();
  }

  /** What the blocks that are here take. */
  public long bytes() {
    return blocks.policy().eviction().orElseThrow().weightedSize().orElseThrow();
  }

  /**
   * * A block, which {@code load} reads if it is not here, or null if {@code load} declines. Those
   * who miss it at the same time share one read: a shard that has just opened meets its clients'
   * whole backlog with nothing cached.
   */
  byte @Nullable [] get(StoragePath file, long offset, Supplier<byte @Nullable []> load) {
    var key = new Key(file, offset);
    var ours = new CompletableFuture<byte @Nullable []>();
    CompletableFuture<byte @Nullable []> theirs = loading.putIfAbsent(key, ours);
    if (theirs != null) {
      // If that read fails we make our own, since its failure may be only its caller's.
      byte[] shared = theirs.join();
      return shared != null ? shared : loadUnlessPresent(key, load);
    }
    byte[] block = null;
    try {
      block = loadUnlessPresent(key, load);
      return block;
    } finally {
      loading.remove(key);
      ours.complete(block);
    }
  }

  byte @Nullable [] getIfPresent(StoragePath file, long offset) {
    return blocks.getIfPresent(new Key(file, offset));
  }

  void put(StoragePath file, long offset, byte[] block) {
    blocks.put(new Key(file, offset), block);
  }

  // Looking and adding are apart so that storage is never read under one of the cache's locks.
  private byte @Nullable [] loadUnlessPresent(Key key, Supplier<byte @Nullable []> load) {
    byte[] block = blocks.getIfPresent(key);
    if (block == null && (block = load.get()) != null) {
      blocks.put(key, block);
    }
    return block;
  }
}
