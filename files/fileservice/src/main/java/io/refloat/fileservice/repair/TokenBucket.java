package io.refloat.fileservice.repair;

import io.refloat.environment.Environment;
import java.util.concurrent.TimeUnit;

/**
 * Allows so many events a second, and saves up at most a quarter of a second's, or one. For one
 * thread.
 */
final class TokenBucket {
  private final Environment environment;
  private final long nanosPerToken;
  private final long capacityNanos;
  private long emptyAtNanos;

  TokenBucket(Environment environment, int perSecond) {
    this.environment = environment;
    this.nanosPerToken = TimeUnit.SECONDS.toNanos(1) / perSecond;
    this.capacityNanos = nanosPerToken * Math.ceilDiv(perSecond, 4);
    this.emptyAtNanos = environment.nanos() - capacityNanos;
  }

  boolean tryAcquire() {
    long now = environment.nanos();
    long saved = Math.min(now - emptyAtNanos, capacityNanos);
    if (saved < nanosPerToken) {
      return false;
    }
    emptyAtNanos = now - saved + nanosPerToken;
    return true;
  }
}
