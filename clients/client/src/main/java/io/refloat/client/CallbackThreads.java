package io.refloat.client;

import io.refloat.environment.Environment;
import java.time.Duration;
import java.util.Iterator;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Completes the futures that one client has given the application, on a {@link CallbackPool}. Like
 * the network's threads, that is shared by all clients of a process.
 */
final class CallbackThreads implements Executor {
  private static final CallbackPool OF_THE_PROCESS = new CallbackPool(Environment.system());
  private static final Duration LOOK_EVERY = Duration.ofMillis(1);

  /** Work that completes a future, and then runs its callbacks. It is safe to repeat. */
  record Completion(Future<?> future, Runnable work) implements Runnable {
    @Override
    public void run() {
      work.run();
    }
  }

  private final Environment environment;
  private final CallbackPool pool;
  private final Queue<Runnable> dueAtClose = new ConcurrentLinkedQueue<>();
  private final AtomicInteger closers = new AtomicInteger();
  private final AtomicBoolean hasBegunToClose = new AtomicBoolean();
  private volatile boolean hasClosed;

  CallbackThreads(Environment environment) {
    this.environment = environment;
    pool =
        environment.equals(Environment.system()) ? OF_THE_PROCESS : new CallbackPool(environment);
  }

  /** The work must not throw, and completing a future never does. */
  @Override
  public void execute(Runnable work) {
    pool.execute(work);
    if (closers.get() > 0) {
      dueAtClose.add(work);
    }
  }

  /**
   * What {@code closing} completes is complete when this returns, since the process may then end.
   * Its callbacks may still be running, as they may wait for anything. Of several callers only the
   * first runs it, and all wait.
   */
  void awaitCompletionsOf(Runnable closing) {
    closers.incrementAndGet();
    pool.forEachQueued(dueAtClose::add);
    try {
      closeOnce(closing);
      for (Iterator<Runnable> due = dueAtClose.iterator(); due.hasNext(); ) {
        Runnable work = due.next();
        // Whoever waits on the future itself is woken only after its later callbacks have run.
        while (work instanceof Completion it && !it.future.isDone()) {
          environment.sleep(LOOK_EVERY);
        }
        due.remove();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      closers.decrementAndGet();
    }
  }

  private void closeOnce(Runnable closing) throws InterruptedException {
    if (hasBegunToClose.compareAndSet(false, true)) {
      try {
        closing.run();
      } finally {
        hasClosed = true;
      }
    }
    while (!hasClosed) {
      environment.sleep(LOOK_EVERY);
    }
  }
}
