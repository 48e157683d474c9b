package io.refloat.shard.file;

import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the blocks that were read last. It is for runs that must repeat from their seed: the
 * library under {@link TinyLfuStore} draws random numbers of its own, which no seed can set.
 */
final class LruStore<K> implements CacheStore<K> {
  private final LinkedHashMap<K, Resident> oldestFirst = new LinkedHashMap<>(16, 0.75f, true);
  private long capacity;
  private long bytes;

  private static final class Resident {
    final byte[] block;
    final long weight;

    Resident(byte[] block) {
      this.block = block;
      weight = CacheStore.weight(block);
    }
  }

  LruStore(long capacityBytes) {
    capacity = capacityBytes;
  }

  @Override
  public synchronized byte @Nullable [] get(K key) {
    Resident found = oldestFirst.get(key);
    return found == null ? null : found.block;
  }

  @Override
  public synchronized void put(K key, byte[] block) {
    var added = new Resident(block);
    Resident replaced = oldestFirst.put(key, added);
    bytes += added.weight - (replaced == null ? 0 : replaced.weight);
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

  private void evict() {
    while (bytes > capacity) {
      bytes -= oldestFirst.pollFirstEntry().getValue().weight;
    }
  }
}
