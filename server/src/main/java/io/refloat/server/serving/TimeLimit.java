package io.refloat.server.serving;

import io.refloat.environment.Environment;
import java.time.Duration;

/**
 * How long a server goes on with a batch before it refuses the rest. A reply that comes after its
 * caller's timeout is lost whole, and the caller sends the whole batch again. On a server that is
 * already slow that feeds itself, until it works flat out and nobody hears of any of it.
 */
record TimeLimit(Environment environment, long arrivedNanos) {
  /** Well within a client's timeout for a call, with room for the log and the network. */
  private static final long LIMIT_NANOS = Duration.ofSeconds(1).toNanos();

  static TimeLimit fromNow(Environment environment) {
    return new TimeLimit(environment, environment.nanos());
  }

  /** As long again, from now. */
  TimeLimit renewed() {
    return fromNow(environment);
  }

  /** Whether to begin a batch's item. The first always is, so that each request gets somewhere. */
  boolean allows(int index) {
    return index == 0 || !hasPassed();
  }

  boolean hasPassed() {
    return environment.nanos() - arrivedNanos >= LIMIT_NANOS;
  }
}
