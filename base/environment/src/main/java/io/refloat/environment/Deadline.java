package io.refloat.environment;

import java.time.Duration;

/** The moment, on one node's monotonic clock, after which a result is of no use to anybody. */
public record Deadline(Environment environment, long nanos) {
  public static Deadline after(Environment environment, Duration timeout) {
    return new Deadline(environment, environment.nanos() + timeout.toNanos());
  }

  /** Negative once it has passed. */
  public Duration remaining() {
    return Duration.ofNanos(nanos - environment.nanos());
  }

  public boolean hasPassed() {
    return environment.nanos() - nanos >= 0;
  }
}
