package io.refloat.environment;

import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * A step that runs on one thread at a time, and has no thread of its own to be woken. Each run sees
 * all that earlier runs wrote. The step must not block.
 */
public final class SerialTask {
  private final Executor executor;
  private final Runnable step;
  private final Runnable attempt = this::runIfWanted;
  private final AtomicBoolean wanted = new AtomicBoolean();
  private final AtomicReference<@Nullable Thread> runner = new AtomicReference<>();

  public SerialTask(Executor executor, Runnable step) {
    this.executor = executor;
    this.step = step;
  }

  /** Sees to it that a run begins after this call. Many calls may share one. */
  public void schedule() {
    if (!wanted.get() && !wanted.getAndSet(true)) {
      queue();
    }
  }

  private void queue() {
    boolean isQueued = false;
    try {
      executor.execute(attempt);
      isQueued = true;
    } finally {
      if (!isQueued) {
        wanted.set(false); // or after a full heap no later call would try again
      }
    }
  }

  /** Whether the caller is within the step. */
  public boolean isRunningHere() {
    return Thread.currentThread().equals(runner.get());
  }

  private void runIfWanted() {
    if (!wanted.get() || !runner.compareAndSet(null, Thread.currentThread())) {
      return;
    }
    try {
      if (wanted.getAndSet(false)) {
        step.run();
      }
    } finally {
      runner.set(null);
      if (wanted.get()) {
        queue();
      }
    }
  }
}
