package io.refloat.fileservice.node;

import io.refloat.environment.Environment;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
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
  private final int maxThreads;
  private final Semaphore callPermits = new Semaphore(MAX_WAITING_CALLS);

  // Guarded by this.
  private final List<Worker> workers = new ArrayList<>();
  private final Deque<Worker> idle = new ArrayDeque<>();
  private final Queue<Runnable> waiting = new ArrayDeque<>();
  private volatile boolean closed;

  /** Work that may fail on the disk. */
  interface Work<R> {
    R run() throws IOException;
  }

  DiskThreads(Environment environment, String name, int maxThreads) {
    this.environment = environment;
    this.name = name;
    this.maxThreads = maxThreads;
  }

  /**
   * For callers that bound their own number. Uses the thread that worked last, else starts one, and
   * only at its limit queues the work.
   */
  @Override
  public void execute(Runnable work) {
    Worker woken;
    synchronized (this) {
      if (closed) {
        throw new RejectedExecutionException();
      }
      waiting.add(work);
      woken = idle.pollFirst();
      if (woken == null && workers.size() < maxThreads) {
        workers.add(new Worker());
      }
    }
    if (woken != null) {
      woken.wake.release();
    }
  }

  /** Whether any thread is at work just now. */
  synchronized boolean isBusy() {
    return idle.size() < workers.size();
  }

  /** Answers a request; or refuses it, if too many are waiting. */
  <R> CompletableFuture<R> answer(Work<R> work) {
    if (closed || !callPermits.tryAcquire()) {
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
    List<Worker> all;
    synchronized (this) {
      closed = true;
      waiting.clear();
      all = List.copyOf(workers);
    }
    all.forEach(worker -> worker.thread.interrupt());
    var ended = all.stream().map(worker -> worker.ended).toArray(CompletableFuture<?>[]::new);
    try {
      environment.await(CompletableFuture.allOf(ended), LONGEST_CLOSE);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (ExecutionException | TimeoutException e) {
      log.warn("A {} thread is stuck on the disk", name);
    }
  }

  private synchronized @Nullable Runnable nextFor(Worker worker) {
    Runnable work = waiting.poll();
    if (work == null) {
      idle.addFirst(worker);
    }
    return work;
  }

  private final class Worker {
    final Semaphore wake = new Semaphore(0);
    final CompletableFuture<@Nullable Void> ended = new CompletableFuture<>();
    final Thread thread = environment.startDedicated(name + "-" + workers.size(), this::run);

    private void run() {
      try {
        while (!closed) {
          Runnable work = nextFor(this);
          if (work == null) {
            wake.acquire();
          } else {
            work.run();
          }
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      } finally {
        ended.complete(null);
      }
    }
  }
}
