package io.refloat.procedure.core;

import io.refloat.procedure.Leader;
import io.refloat.procedure.ProcedureId;
import io.refloat.procedure.Transaction;
import io.refloat.procedure.View;
import io.refloat.procedure.state.EngineState;
import io.refloat.procedure.state.Transition.Faulted;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One generation's decisions, for one thread. Each call that does work writes at most one record,
 * and may throw {@link StateLostException}. The ledger runs ahead of the log, which is safe because
 * nothing leaves but through a {@link Batch}, and the ledger is thrown away if the log fails.
 */
public final class ProcedureExecutor<S, C, E> {
  /** Leaves room, in the largest entry that a log takes, for the rest of a batch. */
  public static final int MAX_RECORD_BYTES = 28 << 20;

  private static final int MAX_REACTIONS = 10_000;

  final EngineState<S, C, E> ledger;
  final WaitSet sleepers = new WaitSet();
  final Scheduler<S, C, E> scheduler = new Scheduler<>(sleepers);
  final Recorder<S, C, E> recorder;
  final TaskQueue agenda;
  final Lifecycle<S, C, E> lifecycle;

  private final Leader<S, C, E> leader;
  private final BugReporter bugs;
  private final Transaction<S, C, E> transaction;

  /** Takes over a ledger that holds all of the log, and resumes its procedures. */
  public ProcedureExecutor(
      EngineState<S, C, E> ledger,
      Leader<S, C, E> leader,
      DeadlineCredit credit,
      BugReporter bugs) {
    credit.beginTerm();
    this.ledger = ledger;
    this.leader = leader;
    this.bugs = bugs;
    this.recorder = new Recorder<>(ledger, sleepers);
    this.agenda = new TaskQueue(ledger, sleepers, leader, credit);
    this.lifecycle = new Lifecycle<>(ledger, recorder, scheduler, agenda, bugs, this::ended);
    this.transaction = new OpenTransaction<>(this);
    ledger.live().forEach(lifecycle::resume);
  }

  /** Lets the leader begin. It comes before any other work. */
  public void begin() {
    record(() -> leader.begin(transaction), null);
  }

  /** Tells the time, on the wall and on this process's clock, which begins at the ledger's. */
  public void setTime(long clock, long wallMicros) {
    agenda.setTime(clock, wallMicros);
  }

  /**
   * When on this process's clock there will next be something to do, or {@link EngineState#NEVER}.
   */
  public long nextDue() {
    return sleepers.nextDue();
  }

  /** Does one chore or one step. False if there was none to do. */
  public boolean work() {
    Runnable chore = agenda.nextChore();
    if (chore != null) {
      record(chore, null);
      return true;
    }
    RunningProcedure<S, C, E> run = scheduler.next();
    if (run != null) {
      record(() -> lifecycle.proceedIfInTime(run), run.id());
    }
    return run != null;
  }

  /** Runs work whose result nobody awaits. */
  public void post(Consumer<Transaction<S, C, E>> work) {
    record(() -> attempt(work), null);
  }

  /** Runs work as {@link io.refloat.procedure.Engine#postAhead} says. */
  public void postAhead(Consumer<Transaction<S, C, E>> work) {
    recordAlone(() -> recorder.defer(() -> attempt(work)), null);
  }

  /** While this holds, only {@link #postAhead} and {@link #catchUp} may do work. */
  public boolean isBehind() {
    return recorder.isBehind();
  }

  /** Applies one change that was logged ahead or, after the last, lets the leader react to all. */
  public void catchUp() {
    recordAlone(
        () -> {
          if (!recorder.applyNext()) {
            react();
          }
        },
        null);
  }

  /** Runs work, and puts its reply in the batch. */
  public <R> void transact(Function<Transaction<S, C, E>, R> work, Reply<R> reply) {
    record(() -> recorder.reply(answer(work, reply)), null);
  }

  /**
   * Replies with {@code read} once {@code ready} holds after a wake-up, or the limit has passed.
   */
  public <R> void watch(
      Object key,
      Duration limit,
      Predicate<View<S>> ready,
      Function<View<S>, R> read,
      Reply<R> reply) {
    record(new Watch<>(key, agenda.in(limit), ready, read, reply), null);
  }

  public View<S> view() {
    return transaction;
  }

  /** Whether the next batch would hold anything. */
  public boolean hasOutput() {
    return recorder.hasOutput();
  }

  public int batchBytes() {
    return recorder.batchBytes();
  }

  /** All that has come out since the last batch, which may be nothing but the time. */
  public Batch<E> takeBatch() {
    return recorder.takeBatch();
  }

  /** Runs work within the open record, and survives its failure if it had recorded nothing. */
  void attempt(Consumer<Transaction<S, C, E>> work) {
    try {
      work.accept(transaction);
    } catch (RuntimeException e) {
      refuse(e);
      bugs.report("a transaction", e);
    }
  }

  private void ended(ProcedureId id) {
    transaction.procedure(id).ifPresent(outcome -> recorder.reply(() -> leader.ended(outcome)));
  }

  private <R> Runnable answer(Function<Transaction<S, C, E>, R> work, Reply<R> reply) {
    try {
      R result = work.apply(transaction);
      return () -> reply.succeed(result);
    } catch (RuntimeException e) {
      refuse(e);
      return () -> reply.fail(e);
    }
  }

  private void refuse(RuntimeException failure) {
    if (recorder.recordBytes() > 0) {
      throw failure;
    }
    recorder.dropRecord();
  }

  /** Makes one record of the work and of the leader's reactions to it. */
  private void record(Runnable work, @Nullable ProcedureId author) {
    recordAlone(
        () -> {
          if (isBehind()) {
            throw new IllegalStateException("the state lacks changes that are in the log");
          }
          work.run();
          react();
        },
        author);
  }

  private void recordAlone(Runnable work, @Nullable ProcedureId author) {
    try {
      work.run();
      if (recorder.recordBytes() > MAX_RECORD_BYTES) {
        throw new IllegalStateException("a record has at most " + MAX_RECORD_BYTES + " bytes");
      }
      recorder.endRecord();
    } catch (RuntimeException | AssertionError | StackOverflowError | LinkageError e) {
      recorder.dropRecord();
      if (author != null) {
        recorder.bequeath(new Faulted(author, Definition.brief("its step led to " + e)));
      }
      throw new StateLostException(e);
    }
  }

  private void react() {
    for (int round = 0; round < MAX_REACTIONS; round++) {
      List<C> changes = recorder.takeChanges();
      if (changes.isEmpty()) {
        return;
      }
      leader.react(transaction, changes);
    }
    throw new IllegalStateException("the leader never stops reacting to its own changes");
  }

  private final class Watch<R> implements Runnable {
    private final Object key;
    private final long until;
    private final Predicate<View<S>> ready;
    private final Function<View<S>, R> read;
    private final Reply<R> reply;

    Watch(
        Object key,
        long until,
        Predicate<View<S>> ready,
        Function<View<S>, R> read,
        Reply<R> reply) {
      this.key = key;
      this.until = until;
      this.ready = ready;
      this.read = read;
      this.reply = reply;
    }

    @Override
    public void run() {
      try {
        if (agenda.in(Duration.ZERO) >= until || ready.test(transaction)) {
          R result = read.apply(transaction);
          recorder.reply(() -> reply.succeed(result));
        } else {
          agenda.onWake(List.of(key), until, this);
        }
      } catch (RuntimeException e) {
        recorder.reply(() -> reply.fail(e));
      }
    }
  }
}
