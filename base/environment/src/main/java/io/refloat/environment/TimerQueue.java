package io.refloat.environment;

import java.util.Map;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Runs actions at their times, on one thread, and takes no lock.
 *
 * <p>The JDK's scheduled executor has one, which wakes only the first of its waiters. If that is a
 * virtual thread, at the back of a long queue for a processor, then every thread behind it waits as
 * long. Heartbeats and the network's threads set alarms too, so a busy server fell silent.
 */
final class TimerQueue {
  /** About a century, so that no time overflows. */
  private static final long LONGEST_NANOS = Long.MAX_VALUE / 3;

  private record Due(long nanos, long number) implements Comparable<Due> {
    @Override
    public int compareTo(Due other) {
      int order = Long.compare(nanos, other.nanos);
      return order != 0 ? order : Long.compare(number, other.number);
    }
  }

  private final ConcurrentNavigableMap<Due, AtomicReference<@Nullable Runnable>> actions =
      new ConcurrentSkipListMap<>();
  private final AtomicLong numbers = new AtomicLong();
  private final long origin = System.nanoTime();
  private final Thread thread;
  private final Runnable afterSleep;

  /** Until when the thread may sleep. While it looks at the actions, any new one must wake it. */
  private volatile long wakesAt = Long.MAX_VALUE;

  TimerQueue(ThreadFactory threads, Runnable afterSleep) {
    this.afterSleep = afterSleep;
    thread = threads.newThread(() -> EndlessLoop.repeat(this::runOrAwaitFirst));
  }

  /** The action must not throw. */
  Environment.Alarm add(long delayNanos, Runnable action) {
    long number = numbers.getAndIncrement();
    var due = new Due(now() + Math.max(Math.min(delayNanos, LONGEST_NANOS), 0), number);
    var unclaimed = new AtomicReference<@Nullable Runnable>(action);
    actions.put(due, unclaimed);
    if (number == 0) {
      thread.start();
    } else if (due.nanos() < wakesAt) {
      LockSupport.unpark(thread);
    }
    return () -> {
      unclaimed.set(null);
      actions.remove(due);
    };
  }

  private void runOrAwaitFirst() {
    wakesAt = Long.MAX_VALUE;
    Map.Entry<Due, AtomicReference<@Nullable Runnable>> first = actions.firstEntry();
    long next = first == null ? Long.MAX_VALUE : first.getKey().nanos();
    if (first == null || next > now()) {
      wakesAt = next;
      // An action may have left an interrupt behind, with which parking would not wait.
      Thread.interrupted();
      LockSupport.parkNanos(this, next - now());
      afterSleep.run();
    } else {
      Runnable action = first.getValue().getAndSet(null);
      if (action != null) {
        action.run();
      }
      // Only now: a removal needs memory after it has taken effect, and could so lose the action.
      actions.remove(first.getKey());
    }
  }

  private long now() {
    return System.nanoTime() - origin;
  }
}
