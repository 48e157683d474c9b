package io.refloat.environment;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Runs one action by the earliest time that anybody has asked for, with one alarm at a time. A flag
 * would do for that, but an application's full heap or stack can lose an alarm, and the flag would
 * then stay set for ever. Thread-safe.
 */
public final class Reminder {
  private static final long LOST_AFTER_NANOS = Duration.ofMillis(500).toNanos();

  private final Environment environment;
  private final Runnable action;
  private volatile @Nullable Setting latest;
  private volatile boolean isCancelled;

  private final class Setting implements Runnable {
    final long dueNanos;
    volatile boolean hasRung;
    volatile Environment.@Nullable Alarm alarm;

    Setting(long dueNanos) {
      this.dueNanos = dueNanos;
    }

    @Override
    public void run() {
      hasRung = true;
      EndlessLoop.untilDone(action);
    }
  }

  /** The action may be run sooner or more often than was asked. */
  public Reminder(Environment environment, Runnable action) {
    this.environment = environment;
    this.action = action;
  }

  /** Does nothing while an alarm for that time or an earlier one is still to come. */
  public void setBy(long dueNanos, long nowNanos) {
    Setting known = latest;
    boolean isComing =
        known != null
            && !known.hasRung
            && known.dueNanos - dueNanos <= 0
            && nowNanos - known.dueNanos < LOST_AFTER_NANOS;
    if (!isComing && !isCancelled) {
      var next = new Setting(dueNanos);
      next.alarm = environment.after(Duration.ofNanos(Math.max(dueNanos - nowNanos, 0)), next);
      // Only now, so that nobody relies on an alarm that could not be set.
      latest = next;
    }
  }

  /** For good. The action may still run, if several threads have set alarms at once. */
  public void cancel() {
    isCancelled = true;
    Setting known = latest;
    Environment.Alarm alarm = known == null ? null : known.alarm;
    if (alarm != null) {
      alarm.cancel();
    }
  }
}
