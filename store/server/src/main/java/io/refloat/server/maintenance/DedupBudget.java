package io.refloat.server.maintenance;

import static java.util.Comparator.comparingLong;

import io.refloat.server.lifecycle.Lifetime;
import io.refloat.shard.Shard;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Bounds the retry memory of all shards together. Each has a limit of its own, but one that suits a
 * busy shard is far too much for each of hundreds.
 */
final class DedupBudget {
  private final long limitBytes;
  private final Lifetime lifetime;
  private final AtomicBoolean shrinking = new AtomicBoolean();

  private record Share(Shard shard, long bytes) {}

  DedupBudget(long limitBytes, Lifetime lifetime) {
    this.limitBytes = limitBytes;
    this.lifetime = lifetime;
  }

  /** Never blocks: forgetting takes each shard's lock, and a while. */
  void enforce(List<Shard> shards) {
    List<Share> shares =
        shards.stream().map(shard -> new Share(shard, shard.usage().retryMemoryBytes())).toList();
    long total = shares.stream().mapToLong(Share::bytes).sum();
    if (total > limitBytes && shrinking.compareAndSet(false, true)) {
      lifetime.startDedicated(
          "forget-outcomes", () -> halveLargest(shares, total - limitBytes * 3 / 4));
    }
  }

  private void halveLargest(List<Share> shares, long excess) {
    long freed = 0;
    for (Share share : shares.stream().sorted(comparingLong(Share::bytes).reversed()).toList()) {
      if (freed < excess) {
        share.shard().shrinkRetryMemory(share.bytes() / 2);
        freed += share.bytes() / 2;
      }
    }
    shrinking.set(false);
  }
}
