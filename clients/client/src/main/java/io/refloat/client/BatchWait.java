package io.refloat.client;

import io.refloat.protocol.BlockingCaller;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;

/** Wakes a batch's caller once, where waiting for each answer in turn would for every server. */
final class BatchWait<T> {
  private final CompletableFuture<Boolean> allEnded = new CompletableFuture<>();
  private List<CompletableFuture<T>> answers = List.of();

  private BatchWait() {}

  /** Returns once all have ended in either way, or early with this thread's interrupt still set. */
  static <T> List<CompletableFuture<T>> sendAndAwait(Supplier<List<CompletableFuture<T>>> send) {
    var batch = new BatchWait<T>();
    try {
      BlockingCaller.send(() -> batch.watch(send.get())).get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (ExecutionException e) {
      throw new AssertionError("only its answers can fail", e);
    }
    return batch.answers;
  }

  private CompletableFuture<Boolean> watch(List<CompletableFuture<T>> sent) {
    answers = sent;
    watchBelow(sent.size());
    return allEnded;
  }

  /** From the end, since each server answers in order. */
  private void watchBelow(int end) {
    for (int i = end - 1; i >= 0; i--) {
      if (!answers.get(i).isDone()) {
        int rest = i;
        answers.get(i).whenComplete((value, failure) -> watchBelow(rest));
        return;
      }
    }
    allEnded.complete(true);
  }
}
