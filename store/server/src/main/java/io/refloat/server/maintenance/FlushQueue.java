package io.refloat.server.maintenance;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/**
 * The flushes that the last look found due, most urgent first. One that ends starts the next, since
 * a look at thousands of shards takes far longer than a small flush. For any thread.
 */
final class FlushQueue {
  /** It may start while fewer than {@code most} are running. */
  record Due(ShardSample sight, int most) {}

  private final BackgroundJobs flushes;

  // Guarded by this.
  private final Queue<Due> queue = new ArrayDeque<>();

  FlushQueue(BackgroundJobs flushes) {
    this.flushes = flushes;
  }

  /** Forgets what an earlier look found. Those with the most turns must come first. */
  synchronized void replace(List<Due> due) {
    queue.clear();
    queue.addAll(due);
    startNext();
  }

  synchronized void startNext() {
    while (!queue.isEmpty() && flushes.running() < queue.element().most()) {
      tryStart(queue.remove());
    }
  }

  boolean tryStart(Due due) {
    ShardSample sight = due.sight();
    return sight.isUnflushedSince()
        && flushes.tryStart(sight.hosted(), due.most(), () -> sight.hosted().flush(sight.shard()));
  }
}
