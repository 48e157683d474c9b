package io.refloat.environment;

import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.random.RandomGenerator;

/**
 * A node's only source of time, threads and randomness. Safe to use from any thread.
 *
 * <p>To stay deterministic under the simulation, code may block on {@code java.util.concurrent}
 * locks, queues and futures <em>without a timeout</em>, and takes every timed wait from here or
 * from {@link Signal}. It never blocks while inside {@code synchronized}, and never lets the order
 * of identity hashes, {@code Set.of} or {@code Map.of} decide anything.
 */
public interface Environment {
  /** The real clocks, and virtual threads where the JVM has them. */
  static Environment system() {
    return SystemEnvironment.INSTANCE;
  }

  /** The same, for a node whose metrics are kept. */
  static Environment system(Metrics metrics) {
    return system(metrics, Runnable::run);
  }

  /** The same, with each thread's work and each alarm's action run, in place, by {@code runner}. */
  static Environment system(Metrics metrics, Executor runner) {
    return new SystemEnvironment(metrics, runner);
  }

  /** Where this node records what it does. */
  default Metrics metrics() {
    return Metrics.NONE;
  }

  /** The monotonic clock. Only differences mean anything. */
  long nanos();

  /** For how long the kernel has slept, as a laptop's does. {@link #nanos} leaves that out. */
  default long sleptMicros() {
    return 0;
  }

  /** The wall clock, which may jump either way: for display and timestamps, never for safety. */
  long wallMicros();

  /** The same for all processes that share this one's kernel, and so its clocks; 0 if unknown. */
  default long machine() {
    return 0;
  }

  /** The processor time that this process has used, or zero where that is unknown. For display. */
  default Duration cpuTime() {
    return Duration.ZERO;
  }

  /** What this process and its machine have used. It takes a millisecond. For display. */
  default ResourceUse resourceUse() {
    return ResourceUse.UNKNOWN;
  }

  /**
   * A count that rises whenever the heap has been full, and now and then when it has not. Any
   * thread may then have dropped the step that it was at.
   */
  default long memoryShortages() {
    return 0;
  }

  /** Whether computing moves the clocks on. If not, work that is done only to be timed is waste. */
  default boolean workTakesTime() {
    return true;
  }

  /** How many threads can compute at once. */
  default int processors() {
    return Runtime.getRuntime().availableProcessors();
  }

  /** 1 while this process gets a processor when it wants one, and up to 10 while it is starved. */
  default double slowdown() {
    return 1;
  }

  /** How many {@linkplain #start cheap threads} could run just now, and wait for a processor. */
  default long queuedCheapThreads() {
    return 0;
  }

  /** Whether processors are so short that work which can wait should. */
  default boolean isStarved() {
    return slowdown() >= 5;
  }

  /**
   * A wait before work that is only done in case something is wrong: a poll, a retry, or a call to
   * more peers. It is {@code usual} times the {@link #slowdown}, but at most {@code mostTimes}
   * that. Where processors are short everything is late, and such work would take what is left of
   * them. Never for a limit on which a right answer depends.
   */
  default Duration stretched(Duration usual, int mostTimes) {
    double times = Math.min(slowdown(), mostTimes);
    return times <= 1 ? usual : Duration.ofNanos((long) ((double) usual.toNanos() * times));
  }

  /** The same, by the whole slowdown. */
  default Duration stretched(Duration usual) {
    return stretched(usual, Integer.MAX_VALUE);
  }

  /** Randomness for the calling thread. Use it at once rather than keeping it. */
  RandomGenerator random();

  /** Whether the run must repeat from a seed, so that nothing may use randomness of its own. */
  default boolean repeatsFromSeed() {
    return false;
  }

  /** Randomness for ids and tokens, which no other process may repeat or guess. Thread-safe. */
  default RandomGenerator secureRandom() {
    return new SecureRandom();
  }

  /** Runs {@code action}, which must not block, once {@code delay} has passed. */
  Alarm after(Duration delay, Runnable action);

  /** Starts a cheap thread for work that mostly waits. */
  Thread start(String name, Runnable work);

  /** Starts a thread that the OS schedules, for work that computes for long or must be punctual. */
  Thread startDedicated(String name, Runnable work);

  /** The time that has passed since {@link #nanos} returned {@code startNanos}. */
  default Duration since(long startNanos) {
    return Duration.ofNanos(nanos() - startNanos);
  }

  /**
   * The wait before the next round of a poll, which is {@code period} or up to a quarter less. The
   * polls of one process that have the same period soon run together, and wake its threads once for
   * all.
   */
  default Duration untilRound(Duration period) {
    return period;
  }

  /** Whether the calling thread may use the JDK's timed waits, which spare waking a second one. */
  default boolean timesItsOwnWaits() {
    return false;
  }

  /** Blocks the calling thread for {@code duration}. */
  default void sleep(Duration duration) throws InterruptedException {
    awaitAtMost(new CountDownLatch(1), duration);
  }

  private void awaitAtMost(CountDownLatch over, Duration timeout) throws InterruptedException {
    if (timesItsOwnWaits()) {
      var unused = over.await(TimeUnit.NANOSECONDS.convert(timeout), TimeUnit.NANOSECONDS);
      return;
    }
    Alarm alarm = after(timeout, over::countDown);
    try {
      over.await();
    } finally {
      alarm.cancel();
    }
  }

  /** Waits for {@code future}, which a timeout leaves untouched. */
  default <T> T await(CompletableFuture<T> future, Duration timeout)
      throws InterruptedException, ExecutionException, TimeoutException {
    if (!future.isDone()) {
      var over = new CountDownLatch(1);
      future.whenComplete((value, failure) -> over.countDown());
      awaitAtMost(over, timeout);
    }
    if (!future.isDone()) {
      throw new TimeoutException("no answer within " + timeout.toMillis() + " ms");
    }
    return future.get();
  }

  /**
   * Waits for a future that ends by itself within {@code timeout}. In a real process a full heap or
   * stack can lose its completion, so there this gives up some seconds later, and needs no alarm.
   */
  default <T> T awaitUnlessLost(Future<T> future, Duration timeout)
      throws InterruptedException, ExecutionException, TimeoutException {
    return future.get();
  }

  /** An action that has been scheduled. */
  interface Alarm {
    /** Keeps the action from running, unless it has begun. */
    void cancel();
  }
}
