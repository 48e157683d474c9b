package io.refloat.hbase.admin;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * Makes a blocking call for a caller that will not wait. Admins' calls are few, so each has a
 * thread.
 */
final class Background {
  private static final Executor THREADS =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder()
              .setDaemon(true)
              .setNameFormat("refloat-hbase-admin-%d")
              .build());

  interface Work<T extends @Nullable Object> {
    @Nullable T call() throws Exception;
  }

  private Background() {}

  static <T extends @Nullable Object> CompletableFuture<T> run(Work<T> work, Executor callbacks) {
    var result = new CompletableFuture<T>();
    THREADS.execute(
        () -> {
          try {
            T value = work.call();
            callbacks.execute(() -> result.complete(value));
          } catch (Exception | Error e) {
            result.completeExceptionally(e);
          }
        });
    return result;
  }
}
