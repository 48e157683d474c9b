package io.refloat.coordinator.backup;

import com.google.common.collect.Comparators;
import io.refloat.environment.Environment;
import java.time.Duration;
import java.util.OptionalLong;

/**
 * For how long a transfer's attempts may keep failing. One attempt can work for hours, so the time
 * between two failures counts only in part. For one thread.
 */
final class RetryAllowance {
  static final Duration WHOLE = Duration.ofMinutes(10);

  private static final Duration MOST_FOR_A_FAILURE = Duration.ofMinutes(1);

  private final Environment environment;
  private Duration left = WHOLE;
  private OptionalLong lastFailureNanos = OptionalLong.empty();

  RetryAllowance(Environment environment) {
    this.environment = environment;
  }

  /**
   * Counts a failure, and says whether to give up.
   *
   * @param hung the attempt ran out of time, all of which then counts
   */
  boolean isSpentByFailure(boolean hung) {
    Duration gap = environment.since(lastFailureNanos.orElseGet(environment::nanos));
    lastFailureNanos = OptionalLong.of(environment.nanos());
    left = left.minus(hung ? gap : Comparators.min(gap, MOST_FOR_A_FAILURE));
    return !left.isPositive();
  }
}
