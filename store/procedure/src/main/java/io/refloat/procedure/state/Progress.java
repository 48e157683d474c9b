package io.refloat.procedure.state;

import io.refloat.procedure.Lock;
import io.refloat.procedure.ProcedureId;
import io.refloat.procedure.state.Transition.Submitted;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/** How far a live procedure has come. Only the ledger changes it. */
public final class Progress {
  final SequencedSet<ProcedureId> children = new LinkedHashSet<>();
  Submitted submitted;
  String submitter = "";
  @Nullable List<Lock> locks;
  int position;
  boolean acted;
  boolean joining;
  @Nullable String childFailure;
  @Nullable String abortReason;
  @Nullable String fault;
  OptionalLong inStepSince = OptionalLong.empty();

  Progress(Submitted submitted) {
    this.submitted = submitted;
  }

  /** Its submission, with the value that it last remembered. */
  public Submitted submitted() {
    return submitted;
  }

  /** Who submitted it, or empty if the application did so itself. */
  public String submitter() {
    return submitter;
  }

  /** The locks that it holds, or null while it waits for them. */
  public @Nullable List<Lock> locks() {
    return locks;
  }

  /** The step to run or, in a rollback, to undo. */
  public int position() {
    return position;
  }

  /** Whether that step has done something already. */
  public boolean acted() {
    return acted;
  }

  /** Whether that step has spawned children, and ends as they do. */
  public boolean joining() {
    return joining;
  }

  /** The children that are live. */
  public SequencedSet<ProcedureId> children() {
    return Collections.unmodifiableSequencedSet(children);
  }

  /** Why the first of that step's children to roll back did so. */
  public @Nullable String childFailure() {
    return childFailure;
  }

  /** Why it is rolling back, or null while it goes forward. */
  public @Nullable String abortReason() {
    return abortReason;
  }

  /** How that step cost a process its state, if it did. */
  public @Nullable String fault() {
    return fault;
  }

  /** On the ledger's clock, if that step counts its time. */
  public OptionalLong inStepSince() {
    return inStepSince;
  }

  void remember(byte[] value) {
    inStepSince = OptionalLong.empty();
    Submitted old = submitted;
    submitted =
        new Submitted(
            old.id(),
            old.parent(),
            old.token(),
            value,
            old.urgent(),
            old.deadline(),
            old.dueMicros(),
            old.attended(),
            old.wallMicros());
  }

  void act(boolean spawned) {
    acted = true;
    joining = spawned;
    childFailure = null;
  }

  void advance() {
    moveTo(abortReason == null ? position + 1 : position - 1);
  }

  void abort(String reason) {
    abortReason = reason;
    moveTo(acted ? position : position - 1);
  }

  void childEnded(ProcedureId child, @Nullable String failure) {
    children.remove(child);
    if (joining && failure != null && childFailure == null) {
      childFailure = "child " + child + " rolled back: " + failure;
    }
  }

  private void moveTo(int next) {
    position = next;
    acted = false;
    joining = false;
    childFailure = null;
    fault = null;
    inStepSince = OptionalLong.empty();
  }
}
