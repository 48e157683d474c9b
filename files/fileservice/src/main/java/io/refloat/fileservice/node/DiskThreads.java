package io.refloat.fileservice.node;

import io.refloat.environment.Environment;
import io.refloat.environment.WorkerPool;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A bounded pool for work that blocks on the disk. Its threads are the OS's, because a virtual
 * thread keeps its carrier while it waits for a file.
 */
final class DiskThreads implements Executor, AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(DiskThreads.class);
  static final int MAX_WAITING_CALLS = 4096;

  private static final Duration LONGEST_CLOSE = Duration.ofSeconds(5);

  private final Environment environment;
  private final String name;
  private final WorkerPool pool;
  private final Semaphore callPermits = new Semaphore(MAX_WAITING_CALLS);

  /** Work that may fail on the disk. */
  interface Work<R> {
    R run() throws IOException;
  }

  DiskThreads(Environment environment, String name, int maxThreads) {
    this.environment = environment;
    this.name = name;
    this.pool = new WorkerPool(environment, name, maxThreads);
  }

  /** For callers that bound their own number. */
  @Override
  public void execute(Runnable work) {
    pool.execute(work);
  }

  /** Whether any thread is at work just now. */
  boolean isBusy() {
    return pool.isBusy();
  }

  /** Answers a request; or refuses it, if too many are waiting. */
  <R> CompletableFuture<R> answer(Work<R> work) {
    if (pool.isStopped() || !callPermits.tryAcquire()) {
      return CompletableFuture.failedFuture(
          FileNodeErrors.unavailable("the node is overloaded or shutting down"));
    }
    var reply = new CompletableFuture<R>();
    execute(
        () -> {
          try {
            reply.complete(work.run());
          } catch (IOException e) {
            reply.completeExceptionally(FileNodeErrors.diskFailed(e));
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
    try {
      environment.await(pool.stop(), LONGEST_CLOSE);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (ExecutionException | TimeoutException e) {
      log.warn("A {} thread is stuck on the disk", name);
    }
  }
}
