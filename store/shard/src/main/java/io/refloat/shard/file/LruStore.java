package io.refloat.shard.file;

import java.util.Collection;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the blocks that were read last. It is for runs that must repeat from their seed: the
 * library under {@link TinyLfuStore} draws random numbers of its own, which no seed can set.
 */
final class LruStore<K> implements CacheStore<K> {
  private final LinkedHashMap<K, byte[]> oldestFirst = new LinkedHashMap<>(16, 0.75f, true);
  private long capacity;
  private long bytes;

  LruStore(long capacityBytes) {
    capacity = capacityBytes;
  }

  @Override
  public synchronized byte @Nullable [] get(K key) {
    return oldestFirst.get(key);
  }

  @Override
  public synchronized void put(K key, byte[] block) {
    byte[] replaced = oldestFirst.put(key, block);
    bytes += CacheStore.weight(block) - (replaced == null ? 0 : CacheStore.weight(replaced));
    evict();
  }

  @Override
  public synchronized long bytes() {
    return bytes;
  }

  @Override
  public synchronized long capacity() {
    return capacity;
  }

  @Override
  public synchronized void resize(long capacityBytes) {
    capacity = capacityBytes;
    evict();
  }

  @Override
  public synchronized Collection<K> hottest(int count) {
    return oldestFirst.sequencedKeySet().reversed().stream().limit(count).toList();
  }

  private void evict() {
    while (bytes > capacity) {
      bytes -= CacheStore.weight(oldestFirst.pollFirstEntry().getValue());
    }
  }
}
