package io.refloat.hbase.call;

import io.refloat.environment.Callbacks;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Function;

/** Makes the futures that the application is given. */
public final class Handover {
  private Handover() {}

  /**
   * Completes on {@code pool}, or where the answer came if that refuses. A failure stays bare, as
   * HBase's are, where a later stage would wrap it.
   */
  public static <T, R> CompletableFuture<R> on(
      Executor pool, CompletableFuture<T> answer, Function<T, R> result) {
    var handed = new CompletableFuture<R>();
    Callbacks.whenDone(
        answer,
        (value, failure) -> {
          Runnable completion =
              failure == null
                  ? () -> handed.complete(result.apply(value))
                  : () -> handed.completeExceptionally(failure);
          try {
            pool.execute(completion);
          } catch (RejectedExecutionException e) {
            completion.run();
          }
        });
    return handed;
  }
}
