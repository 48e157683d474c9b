package io.refloat.shard.file;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.refloat.storage.StoragePath;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Uncompressed blocks of sorted files, indexes and filters included. One serves a whole server.
 *
 * <p>Once it is full, Caffeine turns a block away unless it is more popular than one that it has.
 * That would drop what was prefetched before its read came, so the latest arrivals are kept too.
 */
public final class BlockCache {
  private static final int BYTES_PER_ENTRY = 128;
  private static final long MOST_ARRIVALS_BYTES = 32 << 20;

  private record Key(StoragePath file, long offset) {}

  private final Cache<Key, byte[]> blocks;
  private final Map<Key, CompletableFuture<Void>> loading = new ConcurrentHashMap<>();

  // The oldest first. Guarded by this.
  private final SequencedMap<Key, byte[]> arrivals = new LinkedHashMap<>();
  private long roomForArrivals;

  public BlockCache(long capacityBytes) {
    roomForArrivals = Math.min(capacityBytes / 2, MOST_ARRIVALS_BYTES);
    blocks =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(capacityBytes - roomForArrivals)
            .weigher((Key key, byte[] block) -> weigh(block))
            .build();
  }

  /**
   * A block, which {@code load} reads if it is not here. Those who miss it at the same time share
   * one read: a shard that has just opened meets its clients' whole backlog with nothing cached.
   */
  byte[] get(StoragePath file, long offset, Supplier<byte[]> load) {
    var key = new Key(file, offset);
    byte[] block = find(key);
    if (block != null) {
      return block;
    }
    var ours = new CompletableFuture<Void>();
    CompletableFuture<Void> theirs = loading.putIfAbsent(key, ours);
    if (theirs != null) {
      // If that read fails we make our own, since its failure may be only its caller's.
      theirs.join();
      return loadUnlessPresent(key, load);
    }
    try {
      return loadUnlessPresent(key, load);
    } finally {
      loading.remove(key);
      ours.complete(null);
    }
  }

  byte @Nullable [] getIfPresent(StoragePath file, long offset) {
    return find(new Key(file, offset));
  }

  // Looking and adding are apart so that storage is never read under one of the cache's locks.
  private byte[] loadUnlessPresent(Key key, Supplier<byte[]> load) {
    byte[] block = find(key);
    if (block == null) {
      block = load.get();
      blocks.put(key, block);
      noteArrival(key, block);
    }
    return block;
  }

  private byte @Nullable [] find(Key key) {
    byte[] block = blocks.getIfPresent(key);
    return block != null ? block : ifJustArrived(key);
  }

  private synchronized byte @Nullable [] ifJustArrived(Key key) {
    return arrivals.get(key);
  }

  private synchronized void noteArrival(Key key, byte[] block) {
    if (arrivals.putIfAbsent(key, block) == null) {
      roomForArrivals -= weigh(block);
    }
    while (roomForArrivals < 0) {
      roomForArrivals += weigh(arrivals.pollFirstEntry().getValue());
    }
  }

  private static int weigh(byte[] block) {
    return block.length + BYTES_PER_ENTRY;
  }
}
