package io.refloat.fileservice.node;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * A bounded pool for work that blocks on the disk. Its threads are the OS's, because a virtual
 * thread keeps its carrier while it waits for a file.
 */
final class DiskThreads implements Executor, AutoCloseable {
  static final int MAX_WAITING_CALLS = 4096;

  private final ThreadPoolExecutor pool;
  private final Semaphore callPermits = new Semaphore(MAX_WAITING_CALLS);

  /** Work that may fail on the disk. */
  interface Work<R> {
    R run() throws IOException;
  }

  DiskThreads(String name, int maxThreads) {
    var queue = new IdleThreadsFirst();
    pool =
        new ThreadPoolExecutor(
            1,
            maxThreads,
            30,
            TimeUnit.SECONDS,
            queue,
            Thread.ofPlatform().name(name + "-", 0).daemon().factory(),
            (work, full) -> {
              if (full.isShutdown()) {
                throw new RejectedExecutionException();
              }
              queue.put(work);
            });
  }

  /** For callers that bound their own number. */
  @Override
  public void execute(Runnable work) {
    pool.execute(work);
  }

  /** Answers a request; or refuses it, if too many are waiting. */
  <R> CompletableFuture<R> answer(Work<R> work) {
    if (pool.isShutdown() || !callPermits.tryAcquire()) {
      return CompletableFuture.failedFuture(
          Refusals.unavailable("the node is overloaded or shutting down"));
    }
    var reply = new CompletableFuture<R>();
    pool.execute(
        () -> {
          try {
            reply.complete(work.run());
          } catch (IOException e) {
            reply.completeExceptionally(Refusals.diskFailed(e));
          } catch (RuntimeException | Error e) {
            reply.completeExceptionally(e);
          } finally {
            callPermits.release();
          }
        });
    return reply;
  }

  @Override
  public void close() {
    pool.shutdownNow();
    try {
      pool.awaitTermination(5, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Makes the pool use an idle thread, else start one, and only at its limit queue the work. */
  private static final class IdleThreadsFirst extends LinkedTransferQueue<Runnable> {
    @Override
    public boolean offer(Runnable work) {
      return tryTransfer(work);
    }
  }
}
