package io.refloat.cli.rehearsal;

import io.refloat.environment.Backoff;
import io.refloat.environment.Environment;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Lets work that can wait for ever go on only while this process could have a core for it. */
public final class IdleProcessors {
  private static final int IDLE_LOOKS = 3;
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(200);
  private static final Backoff WHILE_BUSY = new Backoff(BETWEEN_LOOKS, Duration.ofSeconds(10));

  /**
   * Several of the scheduler's slices, since a thread that has slept is given its first at once.
   */
  private static final Duration TRIAL = Duration.ofMillis(15);

  private final Environment environment;
  private final BooleanSupplier isOneIdle;

  public IdleProcessors(Environment environment) {
    this(environment, () -> getsACore(environment));
  }

  IdleProcessors(Environment environment, BooleanSupplier isOneIdle) {
    this.environment = environment;
    this.isOneIdle = isOneIdle;
  }

  /** Returns once several looks in a row have found one. Only for a dedicated thread. */
  public void await() throws InterruptedException {
    for (int idle = 0, busy = 0; idle < IDLE_LOOKS; ) {
      boolean isIdle = isOneIdle.getAsBoolean();
      idle = isIdle ? idle + 1 : 0;
      environment.sleep(isIdle ? BETWEEN_LOOKS : WHILE_BUSY.after(++busy, environment.random()));
    }
  }

  /**
   * By trying, since the machine's load says nothing of a quota, or of the cores that we may use.
   */
  private static boolean getsACore(Environment environment) {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadCpuTime();
    long start = environment.nanos();
    while (environment.nanos() - start < TRIAL.toNanos()) {
      Thread.onSpinWait();
    }
    return threads.getCurrentThreadCpuTime() - before > (environment.nanos() - start) * 3 / 4;
  }
}
