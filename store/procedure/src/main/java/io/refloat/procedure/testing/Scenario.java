package io.refloat.procedure.testing;

import io.refloat.procedure.Engine;
import io.refloat.procedure.Leader;
import io.refloat.procedure.Procedure;
import io.refloat.procedure.ProcedureId;
import io.refloat.procedure.Transaction;

/**
 * One trial of a procedure. Each trial gets a new scenario, which outlives the trial's crashes: its
 * fields are the outside world. Everything runs on the test's thread, in virtual time.
 */
public interface Scenario<S, C, E> {
  /** The leader after each start, whose effects go to a fake world that answers the engine. */
  Leader<S, C, E> lead(Engine<S, C, E> engine);

  /** Sets the scene, with no crashes. The trial begins once it has settled. */
  default void prepare(Transaction<S, C, E> transaction) {}

  /** The procedure to try. */
  Procedure<S, C, E> procedure(S state);

  /**
   * The trouble that is tried after each record in turn: a cancel, unless overridden. It is called
   * again if a crash loses its record.
   */
  default void disturb(Transaction<S, C, E> transaction, ProcedureId id) {
    transaction.cancel(id, "cancelled by the crash harness");
  }

  /** Whether the leader has no work left, beyond procedures and answers that have been posted. */
  default boolean settled(S state) {
    return true;
  }

  /** Throws unless the state and the world show all of the procedure's work, once. */
  void checkCompleted(S state);

  /** Throws unless the state and the world show none of it. */
  void checkRolledBack(S state);
}
