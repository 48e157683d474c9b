package io.refloat.client.routing;

import io.refloat.environment.Callbacks;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * A future on the way from a request to its caller. A plain future drops a callback that meets a
 * full heap or stack. This one keeps it, and throws the error to whoever settles it, who settles it
 * again later. So a request stays listed until the whole chain to its caller has run.
 */
public final class Promise<T> extends CompletableFuture<T> {
  // Guarded by this.
  private boolean isSettled;
  private @Nullable T value;
  private @Nullable Throwable failure;
  private @Nullable Callback<T> callbacks;

  private static final class Callback<T> {
    final BiConsumer<T, @Nullable Throwable> work;
    @Nullable Callback<T> next;

    Callback(BiConsumer<T, @Nullable Throwable> work) {
      this.work = work;
    }
  }

  /**
   * If {@code future} is a promise, {@code work} is run again until no error of the JVM ends it.
   */
  public static <T> void whenDone(
      CompletableFuture<T> future, BiConsumer<T, @Nullable Throwable> work) {
    if (!(future instanceof Promise<T> promise)) {
      Callbacks.whenDone(future, work);
    } else if (promise.keep(new Callback<>(work))) {
      promise.runCallbacks();
    }
  }

  /**
   * Gives the value of {@code source} to {@code step}, at most once, which must see that this is
   * settled. If either fails, so does this.
   */
  public <S> void follow(CompletableFuture<S> source, Consumer<S> step) {
    whenDone(
        source,
        (found, trouble) -> {
          if (trouble != null || isSettled()) {
            settle(null, trouble);
            return;
          }
          try {
            step.accept(found);
          } catch (RuntimeException | VirtualMachineError e) {
            settle(null, e);
          }
        });
  }

  public void succeed(T result) {
    settle(result, null);
  }

  /** Only the first call decides the result. Each runs the callbacks that are still to be run. */
  public void settle(@Nullable T result, @Nullable Throwable trouble) {
    synchronized (this) {
      if (!isSettled) {
        isSettled = true;
        value = result;
        failure = trouble;
      }
    }
    if (failure == null) {
      complete(value);
    } else {
      completeExceptionally(failure);
    }
    runCallbacks();
  }

  private synchronized boolean isSettled() {
    return isSettled;
  }

  /** Says whether it is due. */
  private synchronized boolean keep(Callback<T> callback) {
    callback.next = callbacks;
    callbacks = callback;
    return isSettled;
  }

  private synchronized @Nullable Callback<T> take() {
    Callback<T> first = callbacks;
    callbacks = first == null ? null : first.next;
    return first;
  }

  @SuppressWarnings("NullAway") // a callback gets no value with a failure, as from any future
  private void runCallbacks() {
    for (Callback<T> due = take(); due != null; due = take()) {
      try {
        due.work.accept(value, failure);
      } catch (VirtualMachineError e) {
        keep(due);
        throw e;
      } catch (RuntimeException e) {
        LoggerFactory.getLogger(Promise.class).error("A callback failed", e);
      }
    }
  }
}
