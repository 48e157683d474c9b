package io.refloat.environment;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * How long some peers have lately taken to answer. Whoever turns to more peers when one is late
 * adds this to its patience: where all are slow, asking more only makes them slower. Thread-safe.
 */
public final class UsualDelay {
  private static final int SMOOTHING = 4;

  private final long longestNanos;
  private final AtomicLong nanos = new AtomicLong();

  /** No answer counts for more than {@code longest}. */
  public UsualDelay(Duration longest) {
    longestNanos = longest.toNanos();
  }

  public void record(Duration took) {
    long sample = Math.max(Math.min(took.toNanos(), longestNanos), 0);
    nanos.updateAndGet(usual -> usual + (sample - usual) / SMOOTHING);
  }

  public Duration times(int factor) {
    return Duration.ofNanos(nanos.get() * factor);
  }
}
