package io.refloat.simulation;

import io.refloat.environment.Environment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Runs what is ready in a random order and, when nothing is, jumps to the next timer. */
final class Scheduler {
  private static final long MAX_TURNS_AT_ONE_INSTANT = 20_000_000;
  private static final long LONGEST_DELAY_NANOS = TimeUnit.DAYS.toNanos(3_650);

  private final RandomGenerator random;
  private final List<Runnable> ready = new ArrayList<>();
  private final TreeSet<Timer> timers = new TreeSet<>();
  private long now;
  private long timersMade;
  private long turnsAtThisInstant;
  private long digest;
  private @Nullable Halt halt;

  /** See {@link Simulation#showSlowdown}. */
  double slowdown = 1;

  private record Timer(long due, long number, Runnable action) implements Comparable<Timer> {
    @Override
    public int compareTo(Timer other) {
      return due == other.due ? Long.compare(number, other.number) : Long.compare(due, other.due);
    }
  }

  Scheduler(RandomGenerator random) {
    this.random = random;
  }

  RandomGenerator random() {
    return random;
  }

  long now() {
    return now;
  }

  /** Synchronized because the JVM's own threads may wake one of ours that met them on a lock. */
  synchronized void submit(Runnable turn) {
    ready.add(turn);
  }

  /** Runs {@code action} on the carrier itself, so it must not block. */
  Environment.Alarm after(Duration delay, Runnable action) {
    long nanos = Math.clamp(TimeUnit.NANOSECONDS.convert(delay), 0, LONGEST_DELAY_NANOS);
    var timer = new Timer(now + nanos, timersMade++, action);
    timers.add(timer);
    return () -> timers.remove(timer);
  }

  /**
   * Lets time pass in which nothing runs. The timers that it passes go off late, in their order.
   */
  void skip(Duration time) {
    now += time.toNanos();
    turnsAtThisInstant = 0;
  }

  void fail(Thread thread, Throwable failure) {
    if (halt == null) {
      halt = new Halt("thread '" + thread.getName() + "' threw " + failure, failure);
    }
  }

  /** Returns a digest of every choice made. */
  long runUntil(BooleanSupplier done) {
    while (!done.getAsBoolean()) {
      Runnable turn = takeReady();
      (turn != null ? turn : advanceToNextTimer()).run();
      if (halt != null) {
        throw halt;
      }
      if (++turnsAtThisInstant > MAX_TURNS_AT_ONE_INSTANT) {
        throw new Halt("something spins without letting time pass", null);
      }
    }
    return digest;
  }

  private synchronized @Nullable Runnable takeReady() {
    if (ready.isEmpty()) {
      return null;
    }
    digest = 31 * digest + ready.size() + now;
    Runnable chosen = ready.set(random.nextInt(ready.size()), ready.getLast());
    ready.removeLast();
    return chosen;
  }

  private Runnable advanceToNextTimer() {
    Timer timer = timers.pollFirst();
    if (timer == null) {
      throw new Halt("deadlock: every thread waits, and no timer is set", null);
    }
    if (timer.due() > now) {
      now = timer.due();
      turnsAtThisInstant = 0;
    }
    return timer.action();
  }

  /** The run cannot go on. */
  static final class Halt extends RuntimeException {
    Halt(String message, @Nullable Throwable cause) {
      super(message, cause);
    }
  }
}
