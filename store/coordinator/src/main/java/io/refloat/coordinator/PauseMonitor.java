package io.refloat.coordinator;

import io.refloat.environment.Environment;
import io.refloat.environment.Timeouts;
import java.time.Duration;

/**
 * Measures for how much of the last few seconds this process did not run, by how late a timer is.
 * One that is stopped or throttled again and again never falls silent, and yet holds up each step
 * of a recovery. For any thread.
 */
final class PauseMonitor implements AutoCloseable {
  private static final int STARVED_PERCENT = 50;

  /** Far from the other, so that two on one overloaded machine do not depose each other. */
  private static final int HEALTHY_PERCENT = 10;

  private final Environment environment;
  private final Duration period;
  private final double memoryNanos;
  private volatile double share;
  private volatile boolean closed;

  PauseMonitor(Environment environment, Timeouts timeouts) {
    this.environment = environment;
    this.period = timeouts.heartbeat().dividedBy(4);
    this.memoryNanos = (double) timeouts.stall().toNanos();
    measure();
  }

  int percent() {
    return (int) (100 * share);
  }

  /** Whether this process would do far better than one that has reported {@code othersPercent}. */
  boolean shouldRelieve(int othersPercent) {
    return othersPercent > STARVED_PERCENT && percent() < HEALTHY_PERCENT;
  }

  @Override
  public void close() {
    closed = true;
  }

  private void measure() {
    long start = environment.nanos();
    environment.after(
        period,
        () -> {
          double took = (double) (environment.nanos() - start);
          double due = (double) period.toNanos();
          // On any busy machine a timer is a little late.
          double lost = took > 2 * due ? 1 - due / took : 0;
          share = lost + (share - lost) * Math.exp(-took / memoryNanos);
          if (!closed) {
            measure();
          }
        });
  }
}
