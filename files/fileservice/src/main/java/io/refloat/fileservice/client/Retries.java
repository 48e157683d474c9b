package io.refloat.fileservice.client;

import io.refloat.environment.Backoff;
import io.refloat.environment.Environment;
import io.refloat.storage.StorageException;
import io.refloat.storage.StorageException.Reason;
import java.time.Duration;
import java.util.function.Supplier;

/** Tries again after passing trouble, for a bounded time. */
record Retries(Environment environment, Duration patience) {
  private static final Backoff BACKOFF = new Backoff(Duration.ofMillis(5), Duration.ofMillis(200));

  /** Repeats {@code attempt} while it is {@code UNAVAILABLE}. */
  <T> T call(Supplier<T> attempt) {
    long start = environment.nanos();
    for (int failures = 1; ; failures++) {
      try {
        return attempt.get();
      } catch (StorageException e) {
        if (e.reason() != Reason.UNAVAILABLE || environment.since(start).compareTo(patience) > 0) {
          throw e;
        }
        pause(failures, e);
      }
    }
  }

  private void pause(int failures, StorageException last) {
    try {
      environment.sleep(BACKOFF.after(failures, environment.random()));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw last;
    }
  }
}
