package io.refloat.environment;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Wakes one worker thread. A signal raised while the worker is busy is kept for its next wait, and
 * many count as one. A wait may also end for no reason, so the worker looks for work in a loop.
 */
public final class Signal {
  private final Environment environment;
  private final Semaphore wakeUps = new Semaphore(0);
  private final AtomicBoolean raised = new AtomicBoolean();

  /** By somebody other than an alarm. */
  private final AtomicBoolean called = new AtomicBoolean();

  public Signal(Environment environment) {
    this.environment = environment;
  }

  /** Wakes the worker. Never blocks. */
  public void raise() {
    called.set(true);
    wake();
  }

  private void wake() {
    if (!raised.getAndSet(true)) {
      wakeUps.release();
    }
  }

  /** Waits until the signal is raised. */
  public void await() throws InterruptedException {
    wakeUps.acquire();
    // An exchange rather than a store, so that the worker sees what every raiser wrote before.
    raised.getAndSet(false);
  }

  /**
   * Waits until the signal is raised, or {@code timeout} has passed. Says whether it was raised.
   */
  public boolean await(Duration timeout) throws InterruptedException {
    if (raised.get()) {
      await();
      return called.getAndSet(false);
    }
    if (environment.timesItsOwnWaits()) {
      if (wakeUps.tryAcquire(TimeUnit.NANOSECONDS.convert(timeout), TimeUnit.NANOSECONDS)) {
        raised.getAndSet(false);
      }
      return called.getAndSet(false);
    }
    Environment.Alarm alarm = environment.after(timeout, this::wake);
    try {
      await();
    } finally {
      alarm.cancel();
    }
    return called.getAndSet(false);
  }
}
