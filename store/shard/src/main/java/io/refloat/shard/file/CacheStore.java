package io.refloat.shard.file;

import org.jspecify.annotations.Nullable;

/** What a {@link BlockCache} keeps, and the choice of what to evict. Thread-safe. */
sealed interface CacheStore<K> permits TinyLfuStore, LruStore {
  int BYTES_PER_ENTRY = 128;

  static int weight(byte[] block) {
    return block.length + BYTES_PER_ENTRY;
  }

  byte @Nullable [] get(K key);

  void put(K key, byte[] block);

  long bytes();

  long capacity();

  /** Evicts on the calling thread. */
  void resize(long capacityBytes);
}
