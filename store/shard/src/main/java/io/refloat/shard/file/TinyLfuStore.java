package io.refloat.shard.file;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Policy;
import org.jspecify.annotations.Nullable;

/** Keeps the blocks that are read most often, so that a scan does not push them out. */
final class TinyLfuStore<K> implements CacheStore<K> {
  private final Cache<K, byte[]> blocks;

  TinyLfuStore(long capacityBytes) {
    blocks =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(capacityBytes)
            .weigher((K key, byte[] block) -> CacheStore.weight(block))
            .build();
  }

  @Override
  public byte @Nullable [] get(K key) {
    return blocks.getIfPresent(key);
  }

  @Override
  public void put(K key, byte[] block) {
    blocks.put(key, block);
  }

  @Override
  public long bytes() {
    return eviction().weightedSize().orElseThrow();
  }

  @Override
  public long capacity() {
    return eviction().getMaximum();
  }

  @Override
  public void resize(long capacityBytes) {
    eviction().setMaximum(capacityBytes);
  }

  private Policy.Eviction<K, byte[]> eviction() {
    return blocks.policy().eviction().orElseThrow();
  }
}
