package io.refloat.environment;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * So many dedicated threads at most, which are kept once started. The JDK's pools cannot take their
 * threads from an {@link Environment}, and so do not run in the simulation.
 */
public final class WorkerPool implements Executor {
  private final Environment environment;
  private final String name;
  private final int maxThreads;

  // Guarded by this.
  private final List<Worker> workers = new ArrayList<>();
  private final Deque<Worker> idle = new ArrayDeque<>();
  private final Queue<Runnable> waiting = new ArrayDeque<>();
  private volatile boolean stopped;

  public WorkerPool(Environment environment, String name, int maxThreads) {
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
      if (stopped) {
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
  public synchronized boolean isBusy() {
    return idle.size() < workers.size();
  }

  public boolean isStopped() {
    return stopped;
  }

  /** Drops what waits and interrupts the threads. The result completes when they have ended. */
  public CompletableFuture<?> stop() {
    List<Worker> all;
    synchronized (this) {
      stopped = true;
      waiting.clear();
      all = List.copyOf(workers);
    }
    all.forEach(worker -> worker.thread.interrupt());
    return CompletableFuture.allOf(
        all.stream().map(worker -> worker.ended).toArray(CompletableFuture<?>[]::new));
  }

  private synchronized @Nullable Runnable nextFor(Worker worker) {
    Runnable work = waiting.poll();
    if (work == null) {
      idle.addFirst(worker);
    }
    return work;
  }

  /** Work that throws ends its thread, as it would anywhere. */
  private synchronized void replace(Worker ended) {
    if (!stopped) {
      workers.remove(ended);
      workers.add(new Worker());
    }
  }

  private final class Worker {
    final Semaphore wake = new Semaphore(0);
    final CompletableFuture<Boolean> ended = new CompletableFuture<>();
    final Thread thread = environment.startDedicated(name + "-" + workers.size(), this::run);

    private void run() {
      try {
        while (!stopped) {
          runNextOrWait();
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      } finally {
        replace(this);
        ended.complete(true);
      }
    }

    /** A method of its own, so that an idle thread keeps nothing of its last work alive. */
    private void runNextOrWait() throws InterruptedException {
      Runnable work = nextFor(this);
      if (work == null) {
        wake.acquire();
      } else {
        work.run();
      }
    }
  }
}
