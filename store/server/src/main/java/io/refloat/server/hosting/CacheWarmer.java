package io.refloat.server.hosting;

import io.refloat.environment.Environment;
import io.refloat.server.lifecycle.Lifetime;
import io.refloat.server.scheduling.RequestScheduler;
import io.refloat.shard.Shard;
import io.refloat.shard.file.HotBlocks;
import io.refloat.shard.model.CorruptDataException;
import io.refloat.storage.StorageException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches the blocks that were hot on a dead server, for the shards that this one has inherited. It
 * comes last: it works only while no shard is being recovered and no request is queueing.
 */
public final class CacheWarmer {
  private static final Logger log = LoggerFactory.getLogger(CacheWarmer.class);
  private static final int MOST_AT_ONCE = 4;

  private final HostedShards shards;
  private final RequestScheduler scheduler;
  private final Lifetime lifetime;

  // Guarded by this. It holds no more than the dead servers' lists did.
  private final Deque<Runnable> tasks = new ArrayDeque<>();
  private int workers;

  public CacheWarmer(HostedShards shards, RequestScheduler scheduler, Lifetime lifetime) {
    this.shards = shards;
    this.scheduler = scheduler;
    this.lifetime = lifetime;
  }

  /** Returns at once. {@code list} may read storage. */
  void warm(HostedShard hosted, Supplier<List<HotBlocks.Batch>> list) {
    submit(() -> list.get().forEach(batch -> submit(() -> fetch(hosted, batch))));
  }

  private static void fetch(HostedShard hosted, HotBlocks.Batch batch) {
    Shard shard = hosted.loaded();
    if (shard != null && !hosted.isLeaving()) {
      shard.prefetch(batch);
    }
  }

  private synchronized void submit(Runnable task) {
    tasks.add(task);
    if (workers < MOST_AT_ONCE) {
      workers++;
      lifetime.start("warm-cache", this::work);
    }
  }

  private synchronized @Nullable Runnable nextTask() {
    Runnable task = lifetime.isOver() ? null : tasks.poll();
    workers -= task == null ? 1 : 0;
    return task;
  }

  private void work() throws InterruptedException {
    for (Runnable task = nextTask(); task != null; task = nextTask()) {
      while (!lifetime.isOver() && mustYield()) {
        Environment environment = lifetime.environment();
        environment.sleep(environment.stretched(MemtableAccounting.LOOK_EVERY));
      }
      if (lifetime.environment().isStarved()) {
        continue; // a block that nobody asks for is then not worth its fetch
      }
      try {
        task.run();
      } catch (StorageException | CorruptDataException e) {
        // The dead server's files are deleted once its shards have been flushed.
        log.debug("Left some blocks to be fetched when they are asked for", e);
      }
    }
  }

  private boolean mustYield() {
    return scheduler.hasBacklog() || shards.all().stream().anyMatch(HostedShard::isInheriting);
  }
}
