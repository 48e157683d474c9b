package io.refloat.drill.history;

import io.refloat.environment.Environment;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;

/** Shares numbered tasks among threads of an {@link Environment}. */
public final class Workers {
  private Workers() {}

  /** One of the tasks. */
  public interface Task {
    void run(int number) throws InterruptedException;
  }

  /** Returns once tasks 0 to {@code tasks - 1} have all run, and throws if any of them threw. */
  public static void run(Environment environment, String name, int threads, int tasks, Task task)
      throws InterruptedException {
    var next = new AtomicInteger();
    var ended = new CountDownLatch(threads);
    var failure = new AtomicReference<Throwable>();
    Runnable work =
        () -> {
          try {
            for (int number; (number = next.getAndIncrement()) < tasks; ) {
              task.run(number);
            }
          } catch (InterruptedException | RuntimeException | Error e) {
            failure.compareAndSet(null, e);
            next.set(tasks);
          } finally {
            ended.countDown();
          }
        };
    for (int thread = 0; thread < threads; thread++) {
      environment.startDedicated(name + "-" + thread, work);
    }
    try {
      ended.await();
    } finally {
      next.set(tasks);
    }
    if (failure.get() != null) {
      throw new IllegalStateException(name + " failed: " + failure.get(), failure.get());
    }
  }
}
