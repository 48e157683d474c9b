package io.refloat.environment;

import java.time.Duration;

/**
 * Holds some threads to a rate between them, by having each pay for its work in time. It saves
 * nothing up. After a rest it begins at a third of its rate, and reaches all of it once it has been
 * busy for {@code ramp}. Thread-safe.
 */
public final class Throttle {
  private final Environment environment;
  private final long rampNanos;
  private long freeAtNanos;
  private long coldNanos;

  public Throttle(Environment environment, Duration ramp) {
    this.environment = environment;
    this.rampNanos = ramp.toNanos();
    this.freeAtNanos = environment.nanos();
    this.coldNanos = rampNanos;
  }

  /** What some bytes cost at a rate. */
  public static double nanosFor(long bytes, long bytesPerSecond) {
    return bytes * 1e9 / bytesPerSecond;
  }

  /** Waits until earlier work has been paid for. An interrupt ends the wait, and stays set. */
  public void pay(double nanos) {
    Duration wait = reserve(nanos);
    try {
      if (!wait.isZero()) {
        environment.sleep(wait);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized Duration reserve(double nanos) {
    long now = environment.nanos();
    long waitNanos = Math.max(freeAtNanos - now, 0);
    coldNanos = Math.min(coldNanos + Math.max(now - freeAtNanos, 0), rampNanos);
    long cost = (long) (nanos * (1 + 2.0 * coldNanos / Math.max(rampNanos, 1)));
    coldNanos = Math.max(coldNanos - cost, 0);
    freeAtNanos = now + waitNanos + cost;
    return Duration.ofNanos(waitNanos);
  }
}
