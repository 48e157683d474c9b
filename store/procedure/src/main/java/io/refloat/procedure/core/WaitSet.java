package io.refloat.procedure.core;

import io.refloat.procedure.Waker;
import io.refloat.procedure.state.EngineState;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeSet;

/** Everything that waits for a key or for a time. A sleeper costs nothing until it is woken. */
final class WaitSet implements Waker {
  private final Map<Object, SequencedSet<Sleep>> byKey = new HashMap<>();
  private final TreeSet<Sleep> byTime =
      new TreeSet<>(
          Comparator.<Sleep>comparingLong(sleep -> sleep.until)
              .thenComparingLong(sleep -> sleep.number));
  private long sleeps;

  /** May be called in the middle of a change, so it only queues work. */
  @FunctionalInterface
  interface Alarm {
    void ring(boolean timedOut);
  }

  /**
   * Rings {@code alarm} once: when one of the keys is woken, or the clock reaches {@code until}.
   */
  Sleep sleep(List<?> keys, long until, Alarm alarm) {
    var sleep = new Sleep(keys, until, sleeps++, alarm);
    for (Object key : keys) {
      byKey.computeIfAbsent(key, _ -> new LinkedHashSet<>()).add(sleep);
    }
    if (until != EngineState.NEVER) {
      byTime.add(sleep);
    }
    return sleep;
  }

  @Override
  public void wake(Object key) {
    SequencedSet<Sleep> woken = byKey.remove(key);
    if (woken != null) {
      woken.forEach(sleep -> sleep.end(false));
    }
  }

  void wakeDue(long clock) {
    while (nextDue() <= clock) {
      byTime.first().end(true);
    }
  }

  long nextDue() {
    return byTime.isEmpty() ? EngineState.NEVER : byTime.first().until;
  }

  final class Sleep {
    private final List<?> keys;
    private final long until;
    private final long number;
    private final Alarm alarm;

    private Sleep(List<?> keys, long until, long number, Alarm alarm) {
      this.keys = keys;
      this.until = until;
      this.number = number;
      this.alarm = alarm;
    }

    /** Does nothing if the sleep is over. */
    void cancel() {
      for (Object key : keys) {
        SequencedSet<Sleep> others = byKey.get(key);
        if (others != null && others.remove(this) && others.isEmpty()) {
          byKey.remove(key);
        }
      }
      if (until != EngineState.NEVER) {
        byTime.remove(this);
      }
    }

    private void end(boolean timedOut) {
      cancel();
      alarm.ring(timedOut);
    }
  }
}
