package io.refloat.server.recovery;

import io.grpc.Status;
import io.refloat.server.life.Counters;
import io.refloat.server.life.Lifetime;
import io.refloat.server.recovery.SplitTask.Extent;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StorageException;
import io.refloat.storage.StoragePath;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs split tasks, a few at a time in the order of their coming, and each output only once. */
public final class LogSplitter {
  private static final Logger log = LoggerFactory.getLogger(LogSplitter.class);

  /** Holds the largest task that a coordinator hands out, so that it is read only once. */
  private static final long AMPLE_TASK_BYTES = 80 << 20;

  private static final int MAX_TASKS = 256;

  /** A repeat of a task that has been forgotten costs only the work of doing it again. */
  private static final int REMEMBERED_TASKS = 64;

  private final SharedStorage storage;
  private final long bytesPerTask;
  private final Lifetime lifetime;
  private final Counters counters;
  private final Semaphore turns;

  // Guarded by this.
  private final Map<StoragePath, CompletableFuture<List<Extent>>> tasks = new HashMap<>();
  private final Queue<StoragePath> finished = new ArrayDeque<>();

  /** The running tasks together hold at most about {@code memoryBytes} of edits. */
  public LogSplitter(
      SharedStorage storage, long memoryBytes, Lifetime lifetime, Counters counters) {
    int running = Math.clamp(memoryBytes / AMPLE_TASK_BYTES, 2, 4);
    this.storage = storage;
    this.turns = new Semaphore(running, true);
    this.bytesPerTask = memoryBytes / running;
    this.lifetime = lifetime;
    this.counters = counters;
  }

  /** Completes once the output is committed. A task that has failed may be given again. */
  public CompletableFuture<List<Extent>> split(SplitTask task) {
    var result = new CompletableFuture<List<Extent>>();
    synchronized (this) {
      CompletableFuture<List<Extent>> known = tasks.get(task.output());
      if (known != null) {
        return known;
      }
      if (tasks.size() >= MAX_TASKS) {
        throw Status.RESOURCE_EXHAUSTED
            .withDescription("too many logs are waiting to be split here")
            .asRuntimeException();
      }
      tasks.put(task.output(), result);
    }
    lifetime.startDedicated("split-log", () -> run(task, result));
    return result;
  }

  private void run(SplitTask task, CompletableFuture<List<Extent>> result)
      throws InterruptedException {
    try {
      result.complete(runInTurn(task));
      remember(task.output());
    } catch (RuntimeException e) {
      // A split shares no memory with the shards, so even a bug in it is no reason to give up.
      log.warn("Could not split {} into {}: {}", task.log(), task.output(), e.toString());
      forget(task.output());
      Status status = e instanceof StorageException ? Status.ABORTED : Status.INTERNAL;
      result.completeExceptionally(status.withDescription(e.toString()).asRuntimeException());
    } finally {
      if (!result.isDone()) {
        result.completeExceptionally(
            Status.FAILED_PRECONDITION
                .withDescription("this incarnation has given up")
                .asRuntimeException());
      }
    }
  }

  private List<Extent> runInTurn(SplitTask task) throws InterruptedException {
    turns.acquire();
    try {
      return new LogSplit(
              task, bytesPerTask, storage, lifetime.environment(), counters.logBytesSplit())
          .run();
    } finally {
      turns.release();
    }
  }

  private synchronized void remember(StoragePath output) {
    finished.add(output);
    if (finished.size() > REMEMBERED_TASKS) {
      tasks.remove(finished.remove());
    }
  }

  private synchronized void forget(StoragePath output) {
    tasks.remove(output);
  }
}
