package io.refloat.procedure.core;

import static java.util.Objects.requireNonNull;

import io.refloat.environment.Backoff;
import io.refloat.procedure.Lock;
import io.refloat.procedure.Next;
import io.refloat.procedure.ProcedureId;
import io.refloat.procedure.Token;
import io.refloat.procedure.state.EngineState;
import io.refloat.procedure.state.Progress;
import io.refloat.procedure.state.Transition.Aborted;
import io.refloat.procedure.state.Transition.Acted;
import io.refloat.procedure.state.Transition.Advanced;
import io.refloat.procedure.state.Transition.Ended;
import io.refloat.procedure.state.Transition.Remembered;
import io.refloat.procedure.state.Transition.Started;
import io.refloat.procedure.state.Transition.Submitted;
import io.refloat.procedure.state.Transition.Timed;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The rules of a procedure's life, from submission to outcome. Each call fits in one record. */
final class Lifecycle<S, C, E> {
  private static final Backoff RETRIES = new Backoff(Duration.ofMillis(50), Duration.ofSeconds(5));
  private static final int RETRIES_UNTIL_STUCK = 5;
  private static final Duration LOOK_AGAIN = Duration.ofMillis(100);
  private static final String TOO_LATE = "its deadline passed";

  /** The rest given to a step that cost a process its state, and would do so again at once. */
  private static final Duration QUARANTINE = Duration.ofMinutes(10);

  private final EngineState<S, C, E> ledger;
  private final Recorder<S, C, E> recorder;
  private final Scheduler<S, C, E> scheduler;
  private final TaskQueue agenda;
  private final BugReporter bugs;
  private final Consumer<ProcedureId> onEnd;

  Lifecycle(
      EngineState<S, C, E> ledger,
      Recorder<S, C, E> recorder,
      Scheduler<S, C, E> scheduler,
      TaskQueue agenda,
      BugReporter bugs,
      Consumer<ProcedureId> onEnd) {
    this.onEnd = onEnd;
    this.ledger = ledger;
    this.recorder = recorder;
    this.scheduler = scheduler;
    this.agenda = agenda;
    this.bugs = bugs;
  }

  /** Takes up a procedure that an earlier process left live. */
  void resume(Progress progress) {
    var definition =
        Definition.decode(progress.submitted().value(), ledger.domain().procedureCodec());
    RunningProcedure<S, C, E> run = admit(progress, definition);
    String fault = progress.fault();
    if (fault != null && run.canRollBack()) {
      agenda.soon(() -> abort(run, fault));
    } else if (fault != null) {
      run.trouble = fault;
      run.stuck = true;
      scheduler.sleep(run, List.of(), agenda.in(QUARANTINE));
    }
  }

  ProcedureId submit(
      Definition<S, C, E> definition,
      @Nullable RunningProcedure<S, C, E> parent,
      Token token,
      long deadline,
      long dueMicros,
      boolean attended) {
    ProcedureId id = ledger.nextId();
    boolean urgent = definition.urgent() || (parent != null && parent.urgent());
    ProcedureId parentId = parent == null ? null : parent.id();
    recorder.record(
        new Submitted(
            id,
            parentId,
            token,
            definition.value(),
            urgent,
            deadline,
            dueMicros,
            attended,
            agenda.wallMicros()));
    admit(ledger.progress(id), definition);
    return id;
  }

  /** As {@link #proceed}, but nothing commits unless it is known to have time left. */
  void proceedIfInTime(RunningProcedure<S, C, E> run) {
    boolean wouldCommit = run.atCommit() && run.canRollBack();
    if (wouldCommit && !agenda.timeLeft(run.progress.submitted()).isPositive()) {
      abort(run, TOO_LATE);
    } else if (wouldCommit && (awaitsTime(run) || awaitsSubmitter(run))) {
      scheduler.sleep(run, List.of(), agenda.in(LOOK_AGAIN));
    } else {
      run.consent = Consent.UNASKED;
      proceed(run);
    }
  }

  private boolean awaitsSubmitter(RunningProcedure<S, C, E> run) {
    if (run.progress.submitted().attended() && run.consent == Consent.UNASKED) {
      run.consent = Consent.WANTED;
      scheduler.wakeWatchersOf(run);
    }
    return run.consent.isAwaited();
  }

  /** Takes a procedure that is ready one step further. */
  void proceed(RunningProcedure<S, C, E> run) {
    Progress progress = run.progress;
    if (progress.locks() == null && !start(run)) {
      return;
    }
    String childFailure = progress.childFailure();
    if (childFailure != null && run.canRollBack()) {
      abort(run, childFailure);
    } else if (progress.children().isEmpty()) {
      if (childFailure != null) {
        recorder.record(new Acted(run.id(), false));
        fail(run, childFailure);
      } else if (progress.joining()) {
        advance(run);
      } else if (run.finished()) {
        end(run);
      } else {
        runStep(run);
      }
    }
  }

  /** Turns a procedure back, with its children, as far as each of them can still be. */
  void abort(RunningProcedure<S, C, E> run, String reason) {
    if (run.ended || !run.canRollBack()) {
      return;
    }
    recorder.record(new Aborted(run.id(), Definition.brief(reason)));
    run.leaveStep();
    for (ProcedureId child : List.copyOf(run.progress.children())) {
      abort(scheduler.get(child), "its parent " + run.id() + " is rolling back");
    }
    goOn(run);
  }

  private RunningProcedure<S, C, E> admit(Progress progress, Definition<S, C, E> definition) {
    RunningProcedure<S, C, E> run = scheduler.add(progress, definition);
    if (progress.submitted().deadline() != EngineState.NEVER) {
      agenda.credit.start(progress.submitted());
      watchDeadline(run, Duration.ZERO);
    }
    return run;
  }

  /** The timer goes by this process's clock alone, so it only says when to look. */
  private void watchDeadline(RunningProcedure<S, C, E> run, Duration least) {
    Submitted submitted = run.progress.submitted();
    Duration left = awaitsTime(run) ? LOOK_AGAIN : agenda.timeLeft(submitted);
    run.deadline =
        agenda.at(
            Math.max(agenda.in(left), agenda.in(least)),
            () -> {
              if (!agenda.timeLeft(submitted).isPositive()) {
                abort(run, TOO_LATE);
              } else if (run.canRollBack()) {
                watchDeadline(run, LOOK_AGAIN);
              }
            });
  }

  private boolean awaitsTime(RunningProcedure<S, C, E> run) {
    return run.progress.submitted().dueMicros() != 0 && agenda.bestTimeOfDay().isEmpty();
  }

  private boolean start(RunningProcedure<S, C, E> run) {
    List<Lock> locks;
    try {
      locks = List.copyOf(run.definition.procedure().locks(ledger.state()));
      checkCovered(run, locks);
    } catch (RuntimeException | AssertionError | StackOverflowError | LinkageError e) {
      scheduler.unlock(run);
      fail(run, report(run, "choosing its locks", e));
      return false;
    }
    if (!scheduler.lock(run, locks)) {
      return false;
    }
    recorder.record(new Started(run.id(), locks));
    return true;
  }

  /** A child that waited for anything more, while its parent held locks, could deadlock. */
  private void checkCovered(RunningProcedure<S, C, E> run, List<Lock> locks) {
    for (Lock lock : locks) {
      if (run.parent != null && !requireNonNull(run.parent.lockRequest).covers(lock)) {
        throw new IllegalStateException("its parent's locks do not cover " + lock);
      }
    }
  }

  private void runStep(RunningProcedure<S, C, E> run) {
    var draft = new StepOutput<>(run, ledger, agenda);
    Next next;
    try {
      next = draft.fill();
    } catch (RuntimeException | AssertionError | StackOverflowError | LinkageError e) {
      next = new Next.Fail(report(run, "step '" + run.stepName() + "'", e));
    }
    switch (next) {
      case Next.Fail(var reason) -> fail(run, reason);
      case Next.Done() -> {
        run.remark = draft.remark;
        carryOut(run, draft);
        advance(run);
      }
      case Next.Join() -> {
        recorder.record(new Acted(run.id(), true));
        carryOut(run, draft);
        draft.children.forEach(
            child -> submit(child, run, Token.NONE, EngineState.NEVER, 0, false));
      }
      case Next.Wait(var keys, var limit) -> {
        // Asleep before its changes are applied, because they may be what wakes it.
        scheduler.sleep(run, keys, limit.map(agenda::in).orElse(EngineState.NEVER));
        run.clearTrouble();
        carryOutUnfinished(run, draft);
      }
      case Next.Retry(var reason) -> {
        carryOutUnfinished(run, draft);
        retry(run, reason);
      }
    }
  }

  private void carryOutUnfinished(RunningProcedure<S, C, E> run, StepOutput<S, C, E> draft) {
    if (draft.acts() && !run.progress.acted()) {
      recorder.record(new Acted(run.id(), false));
    }
    draft.effects.removeIf(effect -> !run.sent.add(effect));
    carryOut(run, draft);
    if (run.countsTimeUnrecorded()) {
      long counted = run.nanosInStep(agenda.in(Duration.ZERO));
      recorder.record(new Timed(run.id(), ledger.clock() - counted));
    }
  }

  private void carryOut(RunningProcedure<S, C, E> run, StepOutput<S, C, E> draft) {
    if (draft.remembered != null) {
      recorder.record(new Remembered(run.id(), draft.remembered.value()));
      run.remember(draft.remembered);
    }
    if (draft.keptLocks != null && !draft.keptLocks.equals(run.progress.locks())) {
      recorder.record(new Started(run.id(), draft.keptLocks));
      run.lockRequest = run.lockTable.narrow(requireNonNull(run.lockRequest), draft.keptLocks);
    }
    draft.changes.forEach(recorder::change);
    draft.effects.forEach(recorder::send);
  }

  private void advance(RunningProcedure<S, C, E> run) {
    recorder.record(new Advanced(run.id()));
    run.leaveStep();
    goOn(run);
  }

  private void goOn(RunningProcedure<S, C, E> run) {
    if (run.finished() && run.progress.children().isEmpty()) {
      end(run);
    } else {
      scheduler.wake(run);
    }
  }

  private void fail(RunningProcedure<S, C, E> run, String reason) {
    if (run.canRollBack()) {
      abort(run, reason);
    } else {
      retry(run, reason);
      run.stuck = true;
    }
  }

  private void retry(RunningProcedure<S, C, E> run, String reason) {
    run.failures++;
    run.trouble = Definition.brief(reason);
    run.stuck = !run.canRollBack() && run.failures >= RETRIES_UNTIL_STUCK;
    scheduler.sleep(run, List.of(), agenda.in(RETRIES.after(run.failures)));
  }

  private void end(RunningProcedure<S, C, E> run) {
    Definition<S, C, E> definition = run.definition;
    String description = definition.description() + (run.remark.isEmpty() ? "" : "; " + run.remark);
    recorder.record(new Ended(run.id(), definition.kind(), description, agenda.wallMicros()));
    run.ended = true;
    agenda.credit.end(run.progress.submitted());
    scheduler.remove(run);
    onEnd.accept(run.id());
  }

  /** Reports a bug, unless it is being retried, and returns it as a reason. */
  private String report(RunningProcedure<S, C, E> run, String doing, Throwable bug) {
    if (!run.stuck) {
      bugs.report(run.definition.kind() + " " + run.id() + ", " + doing, bug);
    }
    return doing + " threw " + bug;
  }
}
