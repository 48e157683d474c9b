package io.refloat.procedure.runner;

import io.refloat.procedure.Engine;
import io.refloat.procedure.NotActiveException;
import io.refloat.procedure.OverloadedException;
import io.refloat.procedure.Transaction;
import io.refloat.procedure.View;
import io.refloat.procedure.core.ProcedureExecutor;
import io.refloat.procedure.core.Reply;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Carries work from any thread to one generation's core, and sees that every future completes. */
public final class Inbox<S, C, E> implements Engine<S, C, E> {
  private static final int MAX_UNANSWERED = 100_000;

  private final long generation;
  private final Runnable onWork;
  private final Deque<Consumer<ProcedureExecutor<S, C, E>>> queue = new ArrayDeque<>();
  private final Deque<Consumer<ProcedureExecutor<S, C, E>>> ahead = new ArrayDeque<>();
  private final Set<Answer<?>> unanswered = new LinkedHashSet<>();
  private @Nullable String resignation;
  private @Nullable String ending;

  /** {@code onWork} wakes the core's thread. */
  public Inbox(long generation, Runnable onWork) {
    this.generation = generation;
    this.onWork = onWork;
  }

  @Override
  public long generation() {
    return generation;
  }

  @Override
  public <R> CompletableFuture<R> transact(Function<Transaction<S, C, E>, R> work) {
    return request((core, reply) -> core.transact(work, reply));
  }

  @Override
  public <R> CompletableFuture<R> watch(
      Object key, Duration limit, Predicate<View<S>> ready, Function<View<S>, R> read) {
    return request((core, reply) -> core.watch(key, limit, ready, read, reply));
  }

  @Override
  public void post(Consumer<Transaction<S, C, E>> work) {
    add(queue, core -> core.post(work));
  }

  @Override
  public void postAhead(Consumer<Transaction<S, C, E>> work) {
    add(ahead, core -> core.postAhead(work));
  }

  private void add(
      Deque<Consumer<ProcedureExecutor<S, C, E>>> line, Consumer<ProcedureExecutor<S, C, E>> work) {
    synchronized (this) {
      if (ending == null) {
        line.addLast(work);
      }
    }
    onWork.run();
  }

  @Override
  public void resign(String reason) {
    synchronized (this) {
      if (resignation == null) {
        resignation = reason;
      }
    }
    onWork.run();
  }

  /** Why the generation should end, if anyone has asked. */
  public synchronized Optional<String> resignation() {
    return Optional.ofNullable(resignation);
  }

  /** Gives the core the work that is next. False if there was none. */
  public boolean deliver(ProcedureExecutor<S, C, E> core) {
    Consumer<ProcedureExecutor<S, C, E>> work;
    synchronized (this) {
      work = ahead.pollFirst();
      if (work == null) {
        work = core.isBehind() ? ProcedureExecutor::catchUp : queue.pollFirst();
      }
    }
    if (work != null) {
      work.accept(core);
    }
    return work != null;
  }

  /** Fails all that is unanswered, and all that comes later. */
  public void close(String reason) {
    String message = "generation " + generation + " is over: " + reason;
    List<Answer<?>> abandoned;
    synchronized (this) {
      ending = message;
      abandoned = List.copyOf(unanswered);
      unanswered.clear();
      queue.clear();
      ahead.clear();
    }
    var failure = new NotActiveException(message);
    abandoned.forEach(answer -> answer.fail(failure));
  }

  private <R> CompletableFuture<R> request(BiConsumer<ProcedureExecutor<S, C, E>, Reply<R>> work) {
    var answer = new Answer<R>();
    synchronized (this) {
      if (ending != null) {
        return CompletableFuture.failedFuture(new NotActiveException(ending));
      }
      if (unanswered.size() >= MAX_UNANSWERED) {
        return CompletableFuture.failedFuture(
            new OverloadedException(MAX_UNANSWERED + " requests are waiting already"));
      }
      unanswered.add(answer);
      queue.addLast(core -> work.accept(core, answer));
    }
    onWork.run();
    return answer.future;
  }

  private synchronized void forget(Answer<?> answer) {
    unanswered.remove(answer);
  }

  private final class Answer<R> implements Reply<R> {
    final CompletableFuture<R> future = new CompletableFuture<>();

    @Override
    public void succeed(R result) {
      forget(this);
      future.complete(result);
    }

    @Override
    public void fail(RuntimeException refusal) {
      forget(this);
      future.completeExceptionally(refusal);
    }
  }
}
