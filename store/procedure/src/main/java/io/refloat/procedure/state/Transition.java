package io.refloat.procedure.state;

import io.refloat.procedure.Lock;
import io.refloat.procedure.ProcedureId;
import io.refloat.procedure.Token;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Something that happens to one procedure. A record is any number of these, and of changes. */
public sealed interface Transition {
  ProcedureId id();

  /**
   * It exists, and waits for its locks.
   *
   * @param deadline on the ledger's clock, or {@link EngineState#NEVER}
   * @param dueMicros the same as a time of day, or 0
   */
  record Submitted(
      ProcedureId id,
      @Nullable ProcedureId parent,
      Token token,
      byte[] value,
      boolean urgent,
      long deadline,
      long dueMicros,
      boolean attended,
      long wallMicros)
      implements Transition {}

  /** Who submitted it. */
  record Attributed(ProcedureId id, String submitter) implements Transition {}

  /** It holds these locks until it ends, or until this is recorded again with fewer. */
  record Started(ProcedureId id, List<Lock> locks) implements Transition {}

  /** It has a new value. */
  record Remembered(ProcedureId id, byte[] value) implements Transition {}

  /** Its step is not done, but has done something to undo, and may now wait for children. */
  record Acted(ProcedureId id, boolean joining) implements Transition {}

  /** Its step has counted its time from this instant of the ledger's clock. */
  record Timed(ProcedureId id, long since) implements Transition {}

  /** Its step, or that step's undo, is done. */
  record Advanced(ProcedureId id) implements Transition {}

  /** It turns back. */
  record Aborted(ProcedureId id, String reason) implements Transition {}

  /** Its step led to a change that could not be applied, which cost a process its state. */
  record Faulted(ProcedureId id, String reason) implements Transition {}

  /** It is over: its locks are free, and its parent knows. */
  record Ended(ProcedureId id, String kind, String description, long wallMicros)
      implements Transition {}
}
