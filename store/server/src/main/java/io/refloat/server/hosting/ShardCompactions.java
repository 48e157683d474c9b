package io.refloat.server.hosting;

import io.refloat.shard.Shard;
import io.refloat.storage.StorageSpace;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Who wants or awaits compactions of one hosted shard, and so which comes next. Thread-safe. */
public final class ShardCompactions {
  /** After this a load waits only for a compaction that is running. */
  private static final Duration PATIENCE_OF_LOAD = Duration.ofSeconds(30);

  private volatile boolean isFullWanted;

  /** To be run once all files have been merged. */
  private final AtomicReference<@Nullable Runnable> afterFull = new AtomicReference<>();

  private final AtomicReference<@Nullable Load> load = new AtomicReference<>();

  /** A bulk load, whose close would cancel a compaction. */
  private record Load(long sinceNanos, CompletableFuture<Boolean> mayGoOn, AtomicBoolean waited) {}

  /** Has the next compaction take all files, though nobody waits for that. */
  public void wantFull() {
    isFullWanted = true;
  }

  /** Takes the place of any earlier wait. */
  void awaitFull(Runnable then) {
    afterFull.set(then);
  }

  /** Completes once none is due or running, with whether any was made meanwhile. */
  CompletableFuture<Boolean> whenCaughtUp(long nowNanos) {
    var next = new Load(nowNanos, new CompletableFuture<>(), new AtomicBoolean());
    load.set(next);
    return next.mayGoOn();
  }

  public boolean isAwaitedByOperator() {
    return afterFull.get() != null;
  }

  public boolean isAwaitedByLoad() {
    return load.get() != null;
  }

  /** Lets a load go on, if it need wait no longer. Call it only while no compaction is running. */
  public void releaseLoad(boolean isAnyDue, long nowNanos) {
    Load waiting = load.get();
    if (waiting != null
        && (!isAnyDue || nowNanos - waiting.sinceNanos() >= PATIENCE_OF_LOAD.toNanos())
        && load.compareAndSet(waiting, null)) {
      waiting.mayGoOn().complete(waiting.waited().get());
    }
  }

  /** On exhausted disks, only one that may free room is. */
  public boolean isDue(Shard shard, StorageSpace space) {
    return wantsFull()
        || shard.mayHaveGarbage()
        || (space.level() != StorageSpace.Level.EXHAUSTED && shard.needsCompaction());
  }

  /** Blocks. Says whether a compaction was made, which after a survey need not be. */
  public boolean runNext(
      Shard shard, StorageSpace space, BooleanSupplier cancelled, LongConsumer pace)
      throws InterruptedException {
    boolean compacted = true;
    if (wantsFull()) {
      compactAll(shard, cancelled, pace);
    } else if (shard.mayHaveGarbage() && (space.severity() > 0 || !shard.needsCompaction())) {
      compacted = shard.shedGarbage(cancelled, pace);
    } else if (shard.needsCompaction()) {
      shard.compact(cancelled, pace);
    } else {
      compacted = false;
    }
    Load waiting = load.get();
    if (compacted && waiting != null) {
      waiting.waited().set(true);
    }
    return compacted;
  }

  private boolean wantsFull() {
    return isFullWanted || isAwaitedByOperator();
  }

  private void compactAll(Shard shard, BooleanSupplier cancelled, LongConsumer pace)
      throws InterruptedException {
    Runnable then = afterFull.get();
    shard.compactAll(cancelled, pace);
    isFullWanted = false;
    if (then != null) {
      afterFull.compareAndSet(then, null);
      then.run();
    }
  }
}
