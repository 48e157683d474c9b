package io.refloat.fileservice.catalog.raft;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs one round at a time, which all who asked during the last one share. */
final class CoalescedCalls {
  private final Consumer<CompletableFuture<Void>> begin;
  private boolean running;
  private @Nullable CompletableFuture<Void> next;

  /** {@code begin} sees to it that the round which it is given ends, at once or later. */
  CoalescedCalls(Consumer<CompletableFuture<Void>> begin) {
    this.begin = begin;
  }

  /** Ends with a round that begins after this call has. */
  CompletableFuture<Void> next() {
    CompletableFuture<Void> round;
    synchronized (this) {
      if (next == null) {
        next = new CompletableFuture<>();
      }
      round = next;
      if (running) {
        return round;
      }
      running = true;
    }
    run();
    return round;
  }

  /** A loop, because any number of rounds in a row may end at once. */
  private void run() {
    for (CompletableFuture<Void> round = take(); round != null; round = take()) {
      try {
        begin.accept(round);
      } catch (RuntimeException e) {
        round.completeExceptionally(e);
      }
      // Of this thread and the one that ends the round, the later goes on.
      var oneIsThrough = new AtomicBoolean();
      round.whenComplete(
          (_, _) -> {
            if (oneIsThrough.getAndSet(true)) {
              run();
            }
          });
      if (!oneIsThrough.getAndSet(true)) {
        return;
      }
    }
  }

  private synchronized @Nullable CompletableFuture<Void> take() {
    CompletableFuture<Void> round = next;
    next = null;
    running = round != null;
    return round;
  }
}
