package io.refloat.server.rpc;

import io.refloat.environment.Environment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/**
 * Alarms that all have one delay, and are nearly all cancelled. They are due in the order in which
 * they were set, so one real alarm serves them all. Thread-safe.
 */
final class EqualAlarms {
  private final Environment environment;
  private final long delayNanos;

  // Guarded by this.
  private final SequencedSet<Entry> pending = new LinkedHashSet<>();
  private boolean isArmed;

  EqualAlarms(Environment environment, Duration delay) {
    this.environment = environment;
    delayNanos = delay.toNanos();
  }

  /** Runs {@code action}, which must not block, once the delay has passed. */
  synchronized Environment.Alarm set(Runnable action) {
    var entry = new Entry(environment.nanos() + delayNanos, action);
    pending.add(entry);
    if (!isArmed) {
      arm(delayNanos);
    }
    return entry;
  }

  private synchronized void arm(long nanos) {
    environment.after(Duration.ofNanos(nanos), () -> takeDue().forEach(Runnable::run));
    isArmed = true;
  }

  private synchronized List<Runnable> takeDue() {
    isArmed = false;
    long now = environment.nanos();
    var due = new ArrayList<Runnable>();
    while (!pending.isEmpty() && now - pending.getFirst().dueNanos >= 0) {
      due.add(pending.removeFirst().action);
    }
    if (!pending.isEmpty()) {
      arm(pending.getFirst().dueNanos - now);
    }
    return due;
  }

  private final class Entry implements Environment.Alarm {
    final long dueNanos;
    final Runnable action;

    Entry(long dueNanos, Runnable action) {
      this.dueNanos = dueNanos;
      this.action = action;
    }

    @Override
    public void cancel() {
      synchronized (EqualAlarms.this) {
        pending.remove(this);
      }
    }
  }
}
