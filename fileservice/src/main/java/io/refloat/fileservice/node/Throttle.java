package io.refloat.fileservice.node;

import io.refloat.environment.Environment;
import java.time.Duration;

/**
 * Holds some threads to a rate between them. It saves nothing up. After a rest it begins at a third
 * of its rate, and reaches all of it once it has been busy for {@code ramp}. Thread-safe.
 */
final class Throttle {
  private final Environment environment;
  private final double nanosPerByte;
  private final long rampNanos;
  private long freeAtNanos;
  private long coldNanos;

  Throttle(Environment environment, long bytesPerSecond, Duration ramp) {
    this.environment = environment;
    this.nanosPerByte = 1e9 / bytesPerSecond;
    this.rampNanos = ramp.toNanos();
    this.freeAtNanos = environment.nanos();
    this.coldNanos = rampNanos;
  }

  /** Waits until earlier bytes have been paid for. An interrupt ends the wait, and stays set. */
  void acquire(int bytes) {
    Duration wait = reserve(bytes);
    try {
      if (wait.isPositive()) {
        environment.sleep(wait);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized Duration reserve(int bytes) {
    long now = environment.nanos();
    long waitNanos = Math.max(freeAtNanos - now, 0);
    coldNanos = Math.min(coldNanos + Math.max(now - freeAtNanos, 0), rampNanos);
    long cost = (long) (bytes * nanosPerByte * (1 + 2.0 * coldNanos / Math.max(rampNanos, 1)));
    coldNanos = Math.max(coldNanos - cost, 0);
    freeAtNanos = now + waitNanos + cost;
    return Duration.ofNanos(waitNanos);
  }
}
