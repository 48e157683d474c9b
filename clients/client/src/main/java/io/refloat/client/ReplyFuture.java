package io.refloat.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/**
 * A future that the application is given. Its callbacks run on threads that carry the answers for
 * every client in the process. One that waited there for an answer would hold up that very answer,
 * so the wait is refused.
 */
final class ReplyFuture<T> extends CompletableFuture<T> {
  private static final ThreadLocal<Boolean> IN_CALLBACK = ThreadLocal.withInitial(() -> false);

  /** Runs what may call the application's code. */
  static void callBack(Runnable callbacks) {
    boolean nested = IN_CALLBACK.get();
    IN_CALLBACK.set(true);
    try {
      callbacks.run();
    } finally {
      IN_CALLBACK.set(nested);
    }
  }

  /** Throws {@link IllegalStateException} within {@link #callBack}. */
  static void requireMayBlock() {
    if (IN_CALLBACK.get()) {
      throw new IllegalStateException(
          "a callback must not make a blocking call, because its thread carries the answers: use thenCompose with the call's Async form, or move the callback to an executor with thenApplyAsync");
    }
  }

  @Override
  public <U> CompletableFuture<U> newIncompleteFuture() {
    return new ReplyFuture<>();
  }

  @Override
  public T join() {
    requireDoneOrMayBlock();
    return super.join();
  }

  @Override
  public T get() throws InterruptedException, ExecutionException {
    requireDoneOrMayBlock();
    return super.get();
  }

  private void requireDoneOrMayBlock() {
    if (!isDone()) {
      requireMayBlock();
    }
  }
}
