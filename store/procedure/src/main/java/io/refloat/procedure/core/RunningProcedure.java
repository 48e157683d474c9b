package io.refloat.procedure.core;

import io.refloat.procedure.Action;
import io.refloat.procedure.ProcedureId;
import io.refloat.procedure.locks.LockRequest;
import io.refloat.procedure.locks.LockTable;
import io.refloat.procedure.state.Progress;
import java.util.HashSet;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A live procedure in the active process: its durable progress, and what a restart forgets. */
final class RunningProcedure<S, C, E> {
  final Progress progress;
  final @Nullable RunningProcedure<S, C, E> parent;

  /** The table in which it competes: its parent's {@link #childLocks}, or the common one. */
  final LockTable lockTable;

  /** The effects that its step need not send again. */
  final Set<E> sent = new HashSet<>();

  Definition<S, C, E> definition;
  @Nullable LockRequest lockRequest;
  @Nullable LockTable childLocks;
  WaitSet.@Nullable Sleep sleep;
  WaitSet.@Nullable Sleep deadline;
  boolean ready;
  boolean ended;
  boolean answered;

  /** Asked for only if it is attended. */
  Consent consent = Consent.UNASKED;

  /** How often its step has failed or asked to be retried. */
  int failures;

  /** Why it last did so. */
  String trouble = "";

  boolean stuck;

  /** Of the step that was done last. */
  String remark = "";

  /** On this process's clock, which begins where the ledger's stood. */
  private OptionalLong inStepSince;

  RunningProcedure(
      Progress progress,
      Definition<S, C, E> definition,
      @Nullable RunningProcedure<S, C, E> parent,
      LockTable lockTable) {
    this.progress = progress;
    this.definition = definition;
    this.parent = parent;
    this.lockTable = lockTable;
    this.inStepSince = progress.inStepSince();
  }

  ProcedureId id() {
    return progress.submitted().id();
  }

  boolean urgent() {
    return progress.submitted().urgent();
  }

  boolean rollingBack() {
    return progress.abortReason() != null;
  }

  boolean committed() {
    return !rollingBack() && progress.position() > definition.plan().commitPosition();
  }

  boolean canRollBack() {
    return !rollingBack() && !committed();
  }

  boolean atCommit() {
    return progress.position() == definition.plan().commitPosition();
  }

  /** Whether nothing is left to run or undo. */
  boolean finished() {
    return progress.position() < 0 || progress.position() >= definition.plan().size();
  }

  String stepName() {
    return finished() ? "" : definition.plan().name(progress.position());
  }

  Action<S, C, E> action() {
    int position = progress.position();
    return rollingBack() ? definition.plan().undo(position) : definition.plan().action(position);
  }

  long nanosInStep(long now) {
    inStepSince = OptionalLong.of(inStepSince.orElse(now));
    return now - inStepSince.orElseThrow();
  }

  boolean countsTimeUnrecorded() {
    return inStepSince.isPresent() && progress.inStepSince().isEmpty();
  }

  void remember(Definition<S, C, E> next) {
    definition = next;
    inStepSince = OptionalLong.empty();
  }

  void clearTrouble() {
    trouble = "";
    stuck = false;
  }

  /** Forgets what belonged to the step that it has just left. */
  void leaveStep() {
    sent.clear();
    failures = 0;
    answered = false;
    inStepSince = OptionalLong.empty();
    clearTrouble();
  }
}
