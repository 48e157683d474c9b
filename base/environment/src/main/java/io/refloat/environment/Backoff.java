package io.refloat.environment;

import java.time.Duration;
import java.util.random.RandomGenerator;

/** Delays between tries, which double from {@code first} up to {@code longest}. */
public record Backoff(Duration first, Duration longest) {
  /** The delay after {@code failures} failures in a row, the first being number 1. */
  public Duration after(int failures) {
    Duration doubled = first.multipliedBy(1L << Math.min(Math.max(failures - 1, 0), 30));
    return doubled.compareTo(longest) < 0 ? doubled : longest;
  }

  /** The same, shortened by up to half at random so that many callers do not try in step. */
  public Duration after(int failures, RandomGenerator random) {
    long nanos = after(failures).toNanos();
    return Duration.ofNanos(nanos - random.nextLong(nanos / 2 + 1));
  }
}
