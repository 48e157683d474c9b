package io.refloat.client;

import io.refloat.environment.Callbacks;
import java.util.AbstractList;
import java.util.List;
import java.util.Map;
import java.util.RandomAccess;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Hands a scan's page to its caller, and sees whether it arrived. A future that has completed does
 * not show that, since its caller may have stopped waiting for it, or for a later stage.
 */
final class OfferedPage {
  /** Whether the caller has the rows. */
  enum Fate {
    TAKEN,
    NOT_TAKEN,
    /** A later stage has read them, and its result was given up. */
    UNKNOWN
  }

  private final Stage<List<Row>> first = new Stage<>();

  /** Each with the thread that gave it up. */
  private final Map<Stage<?>, Thread> givenUp = new ConcurrentHashMap<>();

  private volatile boolean wasRead;

  OfferedPage(CompletableFuture<List<Row>> page, Executor callbacks) {
    Callbacks.whenDone(
        RefloatException.translating(page, Rows::new, false, callbacks), first::deliver);
  }

  CompletableFuture<List<Row>> future() {
    return first;
  }

  Fate fate() {
    if (!wasRead) {
      return first.isDone() && givenUp.isEmpty() ? Fate.TAKEN : Fate.NOT_TAKEN;
    }
    // A stage that another thread only polls may be the very one that asks for the next page.
    return givenUp.entrySet().stream()
            .anyMatch(it -> it.getKey().isDone() || it.getValue().equals(Thread.currentThread()))
        ? Fate.UNKNOWN
        : Fate.TAKEN;
  }

  /** So that no stage gets the rows of an offer that another has replaced. */
  void withdraw() {
    first.cancel(false);
  }

  private final class Rows extends AbstractList<Row> implements RandomAccess {
    private final List<Row> rows;

    Rows(List<Row> rows) {
      this.rows = rows;
    }

    @Override
    public Row get(int index) {
      return read().get(index);
    }

    @Override
    public int size() {
      return read().size();
    }

    private List<Row> read() {
      if (!wasRead) {
        wasRead = true;
      }
      return rows;
    }
  }

  /**
   * It is given up by a wait that ends in vain, until it is claimed again, or by being completed.
   */
  private final class Stage<T> extends CompletableFuture<T> {
    private volatile boolean isOverruled;

    boolean deliver(T value, @Nullable Throwable failure) {
      return failure == null ? super.complete(value) : super.completeExceptionally(failure);
    }

    @Override
    public <U> CompletableFuture<U> newIncompleteFuture() {
      claim();
      return new Stage<>();
    }

    @Override
    public T getNow(T ifAbsent) {
      return isDone() ? join() : ifAbsent;
    }

    @Override
    public T get() throws InterruptedException, ExecutionException {
      try {
        return received(super.get());
      } catch (InterruptedException e) {
        givenUp.put(this, Thread.currentThread());
        throw e;
      }
    }

    @Override
    public T get(long timeout, TimeUnit unit)
        throws InterruptedException, ExecutionException, TimeoutException {
      try {
        return received(super.get(timeout, unit));
      } catch (InterruptedException | TimeoutException e) {
        givenUp.put(this, Thread.currentThread());
        throw e;
      }
    }

    @Override
    public T join() {
      return received(super.join());
    }

    @Override
    public boolean complete(T value) {
      overrule();
      return super.complete(value);
    }

    @Override
    public boolean completeExceptionally(Throwable failure) {
      overrule();
      return super.completeExceptionally(failure);
    }

    @Override
    public boolean cancel(boolean mayInterrupt) {
      overrule();
      return super.cancel(mayInterrupt);
    }

    private void overrule() {
      if (!isDone()) {
        isOverruled = true;
        givenUp.put(this, Thread.currentThread());
      }
    }

    private T received(T value) {
      claim();
      return value;
    }

    private void claim() {
      if (!isOverruled) {
        givenUp.remove(this);
      }
    }
  }
}
