package io.refloat.procedure.core;

import static java.util.Objects.requireNonNull;

import io.refloat.procedure.Lock;
import io.refloat.procedure.Next;
import io.refloat.procedure.Procedure;
import io.refloat.procedure.ProcedureId;
import io.refloat.procedure.Step;
import io.refloat.procedure.state.EngineState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** What one run of a step asks for. It is only noted, so that a run that fails leaves no trace. */
final class StepOutput<S, C, E> implements Step<S, C, E> {
  final List<C> changes = new ArrayList<>();
  final List<E> effects = new ArrayList<>();
  final List<Definition<S, C, E>> children = new ArrayList<>();
  @Nullable Definition<S, C, E> remembered;
  @Nullable List<Lock> keptLocks;
  String remark = "";

  private final RunningProcedure<S, C, E> run;
  private final EngineState<S, C, E> ledger;
  private final TaskQueue agenda;

  StepOutput(RunningProcedure<S, C, E> run, EngineState<S, C, E> ledger, TaskQueue agenda) {
    this.run = run;
    this.ledger = ledger;
    this.agenda = agenda;
  }

  /** Runs the step, and throws if it breaks a rule that the types cannot state. */
  Next fill() {
    Next next = requireNonNull(run.action().run(this), "the step returned null");
    if (next instanceof Next.Fail) {
      return next;
    }
    if (!children.isEmpty() && !(next instanceof Next.Join)) {
      throw new IllegalStateException("a step that spawns must return what spawn returned");
    }
    if (run.atCommit() && !(next instanceof Next.Done) && acts()) {
      throw new IllegalStateException("a commit has no undo, so it may act only when it is done");
    }
    return next;
  }

  boolean acts() {
    return !changes.isEmpty() || !effects.isEmpty() || !children.isEmpty() || remembered != null;
  }

  @Override
  public ProcedureId id() {
    return run.id();
  }

  @Override
  public String submitter() {
    return run.progress.submitter();
  }

  @Override
  public S state() {
    return ledger.state();
  }

  @Override
  public Duration clock() {
    return Duration.ofNanos(ledger.clock());
  }

  @Override
  public long wallMicros() {
    return agenda.wallMicros();
  }

  @Override
  public OptionalLong timeOfDay() {
    return agenda.timeOfDay();
  }

  @Override
  public Duration elapsed() {
    return Duration.ofNanos(run.nanosInStep(agenda.in(Duration.ZERO)));
  }

  @Override
  public Step<S, C, E> keepOnly(List<Lock> locks) {
    if (!requireNonNull(run.progress.locks()).containsAll(locks)) {
      throw new IllegalStateException("it can keep only locks that it holds");
    }
    keptLocks = List.copyOf(locks);
    return this;
  }

  @Override
  public Step<S, C, E> remark(String text) {
    remark = text;
    return this;
  }

  @Override
  public boolean isAnswered() {
    return run.answered;
  }

  @Override
  public boolean isRollingBack(ProcedureId other) {
    return ledger.isRollingBack(other);
  }

  @Override
  public Step<S, C, E> change(C change) {
    changes.add(requireNonNull(change));
    return this;
  }

  @Override
  public Step<S, C, E> send(E effect) {
    effects.add(requireNonNull(effect));
    return this;
  }

  @Override
  public Step<S, C, E> remember(Procedure<S, C, E> procedure) {
    Definition<S, C, E> next = define(run.definition.procedure().remembering(procedure));
    if (next.plan().size() != run.definition.plan().size()
        || next.plan().commitPosition() != run.definition.plan().commitPosition()) {
      throw new IllegalStateException("a remembered procedure must have the same steps");
    }
    remembered = next;
    return this;
  }

  @Override
  public Next spawn(List<? extends Procedure<S, C, E>> procedures) {
    procedures.forEach(procedure -> children.add(define(procedure)));
    return children.isEmpty() ? done() : new Next.Join();
  }

  private Definition<S, C, E> define(Procedure<S, C, E> procedure) {
    return Definition.of(procedure, ledger.domain().procedureCodec());
  }
}
