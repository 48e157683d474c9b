package io.refloat.environment;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.random.RandomGenerator;
import org.slf4j.LoggerFactory;

/** The real world. */
final class SystemEnvironment implements Environment {
  private static final int SECONDS_UNTIL_LOST = 3;

  /** Rounds count from here, so that the processes of one machine do not all wake together. */
  private static final long STARTED_NANOS = System.nanoTime();

  private static final long MACHINE = bootId();
  private static final SleepMeter SLEEP = SleepMeter.ofThisKernel();
  private static final MemoryShortages SHORTAGES = new MemoryShortages();
  private static final ResourceMeter RESOURCES = new ResourceMeter();
  private static final CpuPressure PRESSURE = new CpuPressure(System.nanoTime());

  static final SystemEnvironment INSTANCE = new SystemEnvironment(Metrics.NONE, Runnable::run);

  private final ThreadFactory cheapThreads = virtualThreadsIfPresent();
  private final TimerQueue alarms =
      new TimerQueue(work -> named("refloat-alarms", daemon(work)), PRESSURE.newSampler());

  private final Metrics metrics;
  private final Executor runner;

  SystemEnvironment(Metrics metrics, Executor runner) {
    this.runner = runner;
    this.metrics = metrics;
  }

  @Override
  public Metrics metrics() {
    return metrics;
  }

  @Override
  public long nanos() {
    return System.nanoTime();
  }

  @Override
  public long sleptMicros() {
    return SLEEP.sleptMillis() * 1_000;
  }

  @Override
  public long wallMicros() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }

  @Override
  public long machine() {
    return MACHINE;
  }

  @Override
  public Duration cpuTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
  }

  @Override
  public ResourceUse resourceUse() {
    return RESOURCES.read();
  }

  @Override
  public long memoryShortages() {
    return SHORTAGES.count();
  }

  @Override
  public long queuedCheapThreads() {
    return CheapThreadQueue.LENGTH.getAsLong();
  }

  @Override
  public double slowdown() {
    return PRESSURE.slowdown();
  }

  @Override
  public RandomGenerator random() {
    return ThreadLocalRandom.current();
  }

  /** One for all, since a server takes a ticket for each call that waits for a recovery. */
  @Override
  public RandomGenerator secureRandom() {
    return SharedSecureRandom.INSTANCE;
  }

  private static final class SharedSecureRandom {
    static final SecureRandom INSTANCE = new SecureRandom();
  }

  @Override
  public Alarm after(Duration delay, Runnable action) {
    return alarms.add(TimeUnit.NANOSECONDS.convert(delay), () -> runLoudly(action));
  }

  @Override
  public Duration untilRound(Duration period) {
    long nanos = period.toNanos();
    long sinceRound = Math.floorMod(System.nanoTime() - STARTED_NANOS, nanos);
    return Duration.ofNanos(nanos - Math.min(sinceRound, nanos / 4));
  }

  /** A virtual thread's timed wait needs a second thread anyway, and ours takes no lock. */
  @Override
  public boolean timesItsOwnWaits() {
    return Thread.currentThread().getClass() == Thread.class;
  }

  @Override
  public <T> T awaitUnlessLost(Future<T> future, Duration timeout)
      throws InterruptedException, ExecutionException, TimeoutException {
    long nanos = timeout.toNanos();
    // In several waits, so that one pause of this process cannot use them all up.
    for (int late = 0; ; late++) {
      try {
        return future.get(nanos, TimeUnit.NANOSECONDS);
      } catch (TimeoutException e) {
        if (late == SECONDS_UNTIL_LOST) {
          throw e;
        }
        nanos = TimeUnit.SECONDS.toNanos(1);
      }
    }
  }

  @Override
  public Thread start(String name, Runnable work) {
    Thread thread = named(name, cheapThreads.newThread(() -> runner.execute(work)));
    thread.start();
    return thread;
  }

  @Override
  public Thread startDedicated(String name, Runnable work) {
    Thread thread = named(name, daemon(() -> runner.execute(work)));
    thread.start();
    return thread;
  }

  /** Containers have addresses and names of their own, but share this. Only Linux has it. */
  private static long bootId() {
    try {
      String id = Files.readString(Path.of("/proc/sys/kernel/random/boot_id"));
      return UUID.fromString(id.strip()).getLeastSignificantBits();
    } catch (IOException | IllegalArgumentException unknown) {
      return 0;
    }
  }

  /** A failure must not end the thread that runs every alarm. */
  private void runLoudly(Runnable action) {
    try {
      runner.execute(action);
    } catch (RuntimeException | Error e) {
      LoggerFactory.getLogger(SystemEnvironment.class).error("A scheduled action failed", e);
    }
  }

  /** By reflection, because the client library also runs on Java 17. */
  private static ThreadFactory virtualThreadsIfPresent() {
    try {
      Object builder = Thread.class.getMethod("ofVirtual").invoke(null);
      return (ThreadFactory)
          Class.forName("java.lang.Thread$Builder").getMethod("factory").invoke(builder);
    } catch (ReflectiveOperationException e) {
      return SystemEnvironment::daemon;
    }
  }

  private static Thread daemon(Runnable work) {
    var thread = new Thread(work);
    thread.setDaemon(true);
    return thread;
  }

  private static Thread named(String name, Thread thread) {
    thread.setName(name);
    return thread;
  }
}
