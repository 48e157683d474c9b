package io.refloat.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** A future that tells when a thread is about to block on it, or on one that was made from it. */
final class WatchedFuture<T> extends CompletableFuture<T> {
  private final Runnable beforeBlocking;

  WatchedFuture(Runnable beforeBlocking) {
    this.beforeBlocking = beforeBlocking;
  }

  @Override
  public <U> CompletableFuture<U> newIncompleteFuture() {
    return new WatchedFuture<>(beforeBlocking);
  }

  @Override
  public T join() {
    tellIfBlocking();
    return super.join();
  }

  @Override
  public T get() throws InterruptedException, ExecutionException {
    tellIfBlocking();
    return super.get();
  }

  @Override
  public T get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    tellIfBlocking();
    return super.get(timeout, unit);
  }

  private void tellIfBlocking() {
    if (!isDone()) {
      beforeBlocking.run();
    }
  }
}
