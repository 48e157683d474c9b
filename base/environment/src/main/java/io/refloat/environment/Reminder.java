package io.refloat.environment;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One alarm at a time. A flag would do for that, but an application's full heap can lose an alarm,
 * and the flag would then stay set for ever. Thread-safe.
 */
public final class Reminder {
  private static final long NONE = Long.MIN_VALUE;
  private static final Duration LOST_AFTER = Duration.ofMillis(500);

  private final Environment environment;
  private final Duration delay;
  private final AtomicLong setAtNanos = new AtomicLong(NONE);

  public Reminder(Environment environment, Duration delay) {
    this.environment = environment;
    this.delay = delay;
  }

  /** Does nothing while an earlier alarm is still to come. The action may be run more than once. */
  public void set(Runnable action) {
    long before = setAtNanos.get();
    long now = environment.nanos();
    boolean isComing = before != NONE && now - before < delay.toNanos() + LOST_AFTER.toNanos();
    if (!isComing && setAtNanos.compareAndSet(before, now)) {
      environment.after(
          delay,
          () -> {
            setAtNanos.compareAndSet(now, NONE);
            EndlessLoop.untilDone(action);
          });
    }
  }
}
