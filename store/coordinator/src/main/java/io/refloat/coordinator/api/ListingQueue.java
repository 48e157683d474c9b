package io.refloat.coordinator.api;

import io.refloat.procedure.OverloadedException;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Lets only a few listings be made at a time. One may have megabytes, and the engine holds all the
 * replies of a batch until the batch is durable.
 */
final class ListingQueue {
  static final int AT_ONCE = 8;
  private static final int MOST_WAITING = 1_000;

  private final Semaphore room = new Semaphore(MOST_WAITING);

  /** The ends of the latest listings. A new one waits for the earliest of them. */
  private final Queue<CompletableFuture<?>> latest =
      new ArrayDeque<>(Collections.nCopies(AT_ONCE, CompletableFuture.completedFuture(null)));

  <R> CompletableFuture<R> add(Supplier<CompletableFuture<R>> listing) {
    if (!room.tryAcquire()) {
      return CompletableFuture.failedFuture(
          new OverloadedException(MOST_WAITING + " listings are waiting already"));
    }
    var end = new CompletableFuture<Void>();
    CompletableFuture<R> reply = takeTurn(end).thenCompose(_ -> listing.get());
    reply.whenComplete(
        (_, _) -> {
          room.release();
          end.complete(null);
        });
    return reply;
  }

  private synchronized CompletableFuture<?> takeTurn(CompletableFuture<?> end) {
    latest.add(end);
    return latest.remove();
  }
}
