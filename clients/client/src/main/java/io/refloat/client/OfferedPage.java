package io.refloat.client;

import com.google.protobuf.ByteString;
import io.refloat.environment.Callbacks;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.RandomAccess;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Hands a scan's page to its caller, and sees whether it arrived. A future that has completed does
 * not show that, since its caller may have stopped waiting. So the rows leave the scanner only when
 * somebody looks at them, or gets them from a wait. Until then a later page can take them over.
 */
final class OfferedPage {
  /** Whether the caller has the rows. */
  private enum Fate {
    TAKEN,
    NOT_TAKEN,
    /** They go to whoever first looks at this page or a later one. */
    UNREAD,
    /** A later stage has read them, and its result was given up. */
    UNKNOWN
  }

  /** The pages that one scanner has passed, and nobody has looked at. Their lock as well. */
  static final class Unread {
    private final List<OfferedPage> oldestFirst = new ArrayList<>();

    /** Where the oldest one with rows begins. */
    synchronized Optional<ByteString> start() {
      return oldestFirst.stream().filter(OfferedPage::hasRows).findFirst().map(it -> it.start);
    }

    /** Takes all of their rows, and puts them before those of the next page. */
    synchronized List<Row> takeWith(List<Row> next) {
      return take(oldestFirst.size(), next);
    }

    /** Changes nothing if a page cannot be decoded. */
    private List<Row> take(int pages, List<Row> next) {
      if (pages == 0) {
        return next;
      }
      List<OfferedPage> earlier = oldestFirst.subList(0, pages);
      var rows = new ArrayList<Row>();
      earlier.forEach(it -> rows.addAll(it.page.join()));
      rows.addAll(next);
      earlier.forEach(it -> it.isWithdrawn = true);
      earlier.clear();
      return rows;
    }
  }

  private final CompletableFuture<List<Row>> page;
  private final Unread unread;
  private final Stage<List<Row>> first = new Stage<>();

  /** Each with the thread that gave it up. */
  private final Map<Stage<?>, Thread> givenUp = new ConcurrentHashMap<>();

  // Changed under the lock of unread.
  private volatile @Nullable ByteString start;
  private volatile @Nullable List<Row> taken;
  private boolean isWithdrawn;

  OfferedPage(
      CompletableFuture<List<Row>> page,
      @Nullable ByteString start,
      Unread unread,
      Executor callbacks) {
    this.start = start;
    this.page = page;
    this.unread = unread;
    Callbacks.whenDone(
        RefloatException.translating(page, rows -> new Rows(), false, callbacks), first::deliver);
  }

  CompletableFuture<List<Row>> future() {
    return first;
  }

  /** Of its rows, with any that it has taken over. */
  @Nullable ByteString start() {
    return start;
  }

  boolean isHandedOver() {
    Fate fate = fate();
    return fate == Fate.TAKEN || (fate == Fate.UNREAD && !hasRows());
  }

  private boolean hasRows() {
    return !page.join().isEmpty();
  }

  /** Makes way for the next offer, and says whether that must be of the same page. */
  boolean mustBeRepeated() {
    Fate fate;
    synchronized (unread) {
      fate = fate();
      switch (fate) {
        case TAKEN -> {}
        case NOT_TAKEN -> isWithdrawn = true;
        case UNREAD -> unread.oldestFirst.add(this);
        case UNKNOWN ->
            throw aborted(
                "the scanner cannot tell whether its last page was kept: wait again for the stage that read it, or begin a new scan");
      }
    }
    first.cancel(false);
    return fate == Fate.NOT_TAKEN;
  }

  private Fate fate() {
    // A stage that another thread only polls may be the very one that asks for the next page.
    boolean wasGivenUp =
        givenUp.entrySet().stream()
            .anyMatch(it -> it.getKey().isDone() || it.getValue().equals(Thread.currentThread()));
    if (taken != null) {
      return wasGivenUp ? Fate.UNKNOWN : Fate.TAKEN;
    }
    if (wasGivenUp || !first.isDone() || first.isOverruled) {
      return Fate.NOT_TAKEN;
    }
    return page.isCompletedExceptionally() ? Fate.TAKEN : Fate.UNREAD;
  }

  /** Null if another page has them. */
  private @Nullable List<Row> take() {
    if (taken == null) {
      synchronized (unread) {
        if (taken == null && !isWithdrawn) {
          int place = unread.oldestFirst.indexOf(this);
          start = unread.start().orElse(start);
          taken = unread.take(place < 0 ? unread.oldestFirst.size() : place, page.join());
          unread.oldestFirst.remove(this);
        }
      }
    }
    return taken;
  }

  private static RefloatException aborted(String why) {
    return new RefloatException(RefloatException.Code.ABORTED, RefloatException.Effect.NONE, why);
  }

  private final class Rows extends AbstractList<Row> implements RandomAccess {
    @Override
    public Row get(int index) {
      return read().get(index);
    }

    @Override
    public int size() {
      return read().size();
    }

    void keep() {
      take();
    }

    private List<Row> read() {
      List<Row> rows = take();
      if (rows == null) {
        throw aborted("a later page has these rows: look at a scan's pages in their order");
      }
      return rows;
    }
  }

  /**
   * It is given up by a wait that ends in vain, until it is claimed again, or by being completed.
   */
  private final class Stage<T> extends CompletableFuture<T> {
    private final AtomicBoolean isDecided = new AtomicBoolean();
    private volatile boolean isOverruled;

    boolean deliver(T value, @Nullable Throwable failure) {
      return isDecided.compareAndSet(false, true)
          && (failure == null ? super.complete(value) : super.completeExceptionally(failure));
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

    /** Overrides that of Java 19 and later. */
    @SuppressWarnings({"UnusedMethod", "EffectivelyPrivate"})
    public T resultNow() {
      if (!isDone() || isCompletedExceptionally()) {
        throw new IllegalStateException("it has no result");
      }
      return join();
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
      return overrule(() -> super.complete(value));
    }

    @Override
    public boolean completeExceptionally(Throwable failure) {
      return overrule(() -> super.completeExceptionally(failure));
    }

    @Override
    public boolean cancel(boolean mayInterrupt) {
      return overrule(() -> super.cancel(mayInterrupt)) || isCancelled();
    }

    /** The marks come first, since the completion runs the stages that look at them. */
    private boolean overrule(BooleanSupplier completion) {
      if (isDone() || !isDecided.compareAndSet(false, true)) {
        return false;
      }
      isOverruled = true;
      Thread earlier = givenUp.put(this, Thread.currentThread());
      if (completion.getAsBoolean()) {
        return true;
      }
      // The stage before it has completed it meanwhile.
      isOverruled = false;
      if (earlier == null) {
        givenUp.remove(this);
      }
      return false;
    }

    private T received(T value) {
      claim();
      if (value instanceof Rows rows) {
        rows.keep();
      }
      return value;
    }

    private void claim() {
      if (!isOverruled) {
        givenUp.remove(this);
      }
    }
  }
}
