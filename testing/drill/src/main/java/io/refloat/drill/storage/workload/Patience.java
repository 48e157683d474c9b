package io.refloat.drill.storage.workload;

import io.refloat.environment.Environment;
import io.refloat.storage.StorageException;
import io.refloat.storage.StorageException.Reason;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;

/** How long storage may be unavailable before that is a violation: far longer than any fault. */
record Patience(Environment environment, Duration limit) {
  private static final Duration BETWEEN_TRIES = Duration.ofMillis(10);

  /** Makes a call until it is answered. Any failure but {@code UNAVAILABLE} is an answer. */
  <T> T insist(Supplier<T> call) throws InterruptedException {
    long start = environment.nanos();
    while (true) {
      try {
        return call.get();
      } catch (StorageException e) {
        if (e.reason() != Reason.UNAVAILABLE) {
          throw e;
        }
        BrokenPromise.unless(
            !hasRunOutSince(start), "unavailable for %d s: %s", limit.toSeconds(), e.getMessage());
      }
      environment.sleep(BETWEEN_TRIES);
    }
  }

  /** The same, for a call that may rightly fail with {@code refusal}, which gives nothing. */
  <T> Optional<T> insistUnless(Reason refusal, Supplier<T> call) throws InterruptedException {
    try {
      return Optional.of(insist(call));
    } catch (StorageException e) {
      if (e.reason() != refusal) {
        throw e;
      }
      return Optional.empty();
    }
  }

  boolean hasRunOutSince(long startNanos) {
    return environment.nanos() - startNanos > limit.toNanos();
  }
}
