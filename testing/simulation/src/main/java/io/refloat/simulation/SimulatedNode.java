package io.refloat.simulation;

import io.refloat.environment.Environment;
import io.refloat.environment.VersionRange;
import io.refloat.protocol.Network;
import io.refloat.protocol.security.CertificateHolder;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** One simulated process, and the {@link Environment} that its code sees. */
public final class SimulatedNode implements Environment {
  private static final long START_MICROS =
      TimeUnit.SECONDS.toMicros(Instant.parse("2027-01-01T00:00:00Z").getEpochSecond());

  private final String host;
  private final Scheduler scheduler;
  private final SimulatedNetwork network;
  private final Thread.Builder.OfVirtual threads = threadsRunBy(this::schedule);
  private long threadsStarted;
  private final List<Runnable> heldByPause = new ArrayList<>();
  private final RecordedMetrics metrics = new RecordedMetrics();
  private final long monotonicOrigin;
  private long wallOffsetMicros;
  private long missedNanos;
  private long leaptNanos;
  private long sleptNanos;
  private int rate = 1;
  private long rateSetAtNanos;
  private long suspendedAt = -1;
  private boolean paused;
  private boolean killed;

  SimulatedNode(String host, Scheduler scheduler, Links links) {
    this.host = host;
    this.scheduler = scheduler;
    this.network = new SimulatedNetwork(this, scheduler, links);
    this.monotonicOrigin = scheduler.random().nextLong(-(1L << 50), 1L << 50);
    threads.uncaughtExceptionHandler(scheduler::fail);
  }

  public String host() {
    return host;
  }

  /** Makes this a process of another build. Called before anything runs on it. */
  public SimulatedNode supporting(VersionRange versions) {
    network.support(versions);
    return this;
  }

  /** Has handlers take its calls for that holder's, as with TLS. No port checks its role. */
  public SimulatedNode holding(CertificateHolder certificate) {
    network.hold(certificate);
    return this;
  }

  /** This process's end of the network. */
  public Network network() {
    return network;
  }

  /** Runs {@code work} on one of this node's threads and waits for it: for starting its code. */
  public <T> T call(Callable<T> work) throws InterruptedException, ExecutionException {
    var result = new CompletableFuture<T>();
    start(
        "call",
        () -> {
          try {
            result.complete(work.call());
          } catch (Exception e) {
            result.completeExceptionally(e);
          }
        });
    return result.get();
  }

  /** Like kill -9: no thread runs again, and its peers' calls to it are reset. */
  public void kill() {
    killed = true;
    heldByPause.clear();
    network.close();
  }

  /** Like SIGSTOP: nothing runs and nothing is refused, while its clocks go on. */
  public void pause() {
    paused = true;
  }

  /**
   * Like a machine that its hypervisor has stopped: a pause in which both clocks stand still, and
   * its timers with them. A second after it has resumed, its wall clock is put right.
   */
  public void suspend() {
    pause();
    if (suspendedAt < 0) {
      suspendedAt = scheduler.now();
    }
  }

  /** Ends a suspension as a kernel ends its own sleep: it knows at once how long that was. */
  public void wakeFromSleep() {
    long slept = scheduler.now() - suspendedAt;
    missedNanos += slept;
    sleptNanos += slept;
    suspendedAt = -1;
    jumpClock(Duration.ofNanos(slept));
    resume();
  }

  public void resume() {
    if (suspendedAt >= 0) {
      Duration missed = Duration.ofNanos(scheduler.now() - suspendedAt);
      missedNanos += missed.toNanos();
      suspendedAt = -1;
      scheduler.after(Duration.ofSeconds(1), () -> jumpClock(missed));
    }
    paused = false;
    heldByPause.forEach(this::schedule);
    heldByPause.clear();
  }

  /** Whether it is neither killed nor paused. */
  public boolean isRunning() {
    return !killed && !paused;
  }

  /** Moves the wall clock, either way. */
  public void jumpClock(Duration by) {
    wallOffsetMicros += TimeUnit.MICROSECONDS.convert(by);
  }

  /** Like a faulty hypervisor or processor: both clocks leap ahead. Timers that are set do not. */
  public void leap(Duration by) {
    leaptNanos += by.toNanos();
    jumpClock(by);
  }

  /** From now on both clocks, and the timers that are set, run at so many times their true rate. */
  public void runAt(int times) {
    leap(Duration.ofNanos(gainedNanos()));
    rate = times;
    rateSetAtNanos = ranNanos();
  }

  @Override
  public RecordedMetrics metrics() {
    return metrics;
  }

  @Override
  public long nanos() {
    return monotonicOrigin + leaptNanos + ranNanos() + gainedNanos();
  }

  @Override
  public long sleptMicros() {
    return sleptNanos / 1_000;
  }

  @Override
  public long wallMicros() {
    return START_MICROS + wallOffsetMicros + (ranNanos() + gainedNanos()) / 1_000;
  }

  @Override
  public long machine() {
    return host.hashCode();
  }

  /** The same on any machine, or a seed would not replay on another. */
  @Override
  public int processors() {
    return 2;
  }

  @Override
  public double slowdown() {
    return scheduler.slowdown;
  }

  @Override
  public boolean workTakesTime() {
    return false;
  }

  @Override
  public boolean repeatsFromSeed() {
    return true;
  }

  @Override
  public RandomGenerator random() {
    return scheduler.random();
  }

  @Override
  public RandomGenerator secureRandom() {
    return scheduler.random();
  }

  @Override
  public Alarm after(Duration delay, Runnable action) {
    var alarm = new NodeAlarm(action);
    alarm.set(rate == 1 ? delay : delay.plusNanos(rate - 1).dividedBy(rate));
    return alarm;
  }

  @Override
  public Thread start(String name, Runnable work) {
    threadsStarted++;
    return threads.name(host + " " + name).start(work);
  }

  public long threadsStarted() {
    return threadsStarted;
  }

  @Override
  public Thread startDedicated(String name, Runnable work) {
    return start(name, work);
  }

  private long ranNanos() {
    return (suspendedAt < 0 ? scheduler.now() : suspendedAt) - missedNanos;
  }

  private long gainedNanos() {
    return (ranNanos() - rateSetAtNanos) * (rate - 1);
  }

  private void schedule(Runnable turn) {
    scheduler.submit(
        () -> {
          if (paused && !killed) {
            heldByPause.add(turn);
          } else if (!killed) {
            turn.run();
          }
        });
  }

  /** The JDK can give virtual threads another scheduler, but keeps the way to itself. */
  private static Thread.Builder.OfVirtual threadsRunBy(Executor scheduler) {
    try {
      var constructor = Thread.ofVirtual().getClass().getDeclaredConstructor(Executor.class);
      constructor.setAccessible(true);
      return (Thread.Builder.OfVirtual) constructor.newInstance(scheduler);
    } catch (ReflectiveOperationException | RuntimeException e) {
      throw new IllegalStateException(
          "the simulation needs JDK 25 with --add-opens java.base/java.lang=ALL-UNNAMED", e);
    }
  }

  /** Goes by this node's clock, so it is put off by as long as the node is suspended meanwhile. */
  private final class NodeAlarm implements Alarm {
    private final Runnable action;
    private Alarm timer = () -> {};
    private boolean cancelled;

    NodeAlarm(Runnable action) {
      this.action = action;
    }

    void set(Duration delay) {
      if (cancelled) {
        return;
      }
      long behindBefore = scheduler.now() - ranNanos();
      timer =
          scheduler.after(
              delay,
              () -> {
                long missed = scheduler.now() - ranNanos() - behindBefore;
                if (missed == 0) {
                  start("alarm", action);
                } else if (suspendedAt < 0) {
                  set(Duration.ofNanos(missed));
                } else {
                  heldByPause.add(() -> set(Duration.ofNanos(missed)));
                }
              });
    }

    @Override
    public void cancel() {
      timer.cancel();
      cancelled = true;
    }
  }
}
