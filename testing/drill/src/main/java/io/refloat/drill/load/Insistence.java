package io.refloat.drill.load;

import io.refloat.environment.Deadline;
import io.refloat.environment.Environment;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Makes a refused request again, for as long as a shard may be away. A client waits for a shard
 * that is offline, but not for an overload to end or for a server to learn of room.
 */
record Insistence<T>(
    Environment environment, Supplier<CompletableFuture<T>> request, Predicate<T> isRefusal) {
  private static final Duration BETWEEN_TRIES = Duration.ofMillis(200);
  private static final Duration TAKEN_WITHIN = Duration.ofSeconds(60);

  /** Gives the first result that is no refusal, or else the last. */
  CompletableFuture<T> ask() {
    return askUntil(Deadline.after(environment, TAKEN_WITHIN));
  }

  private CompletableFuture<T> askUntil(Deadline end) {
    return request
        .get()
        .thenCompose(
            result -> {
              if (!isRefusal.test(result) || end.hasPassed()) {
                return CompletableFuture.completedFuture(result);
              }
              var rested = new CompletableFuture<Deadline>();
              environment.after(BETWEEN_TRIES, () -> rested.complete(end));
              return rested.thenCompose(this::askUntil);
            });
  }
}
