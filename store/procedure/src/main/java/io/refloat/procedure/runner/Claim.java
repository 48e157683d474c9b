package io.refloat.procedure.runner;

import io.refloat.procedure.log.LogReplayer.Inheritance;
import io.refloat.procedure.log.ProcedureLogPosition;
import io.refloat.procedure.state.EngineState;
import io.refloat.storage.LogWriter;

/**
 * The right to be active: a generation's empty log, with every earlier one fenced and in the
 * ledger.
 */
record Claim<S, C, E>(long generation, LogWriter log, Inheritance<S, C, E> inheritance) {
  EngineState<S, C, E> ledger() {
    return inheritance.ledger();
  }

  /** The number of entries in the ledger, and so the index of the generation's first new one. */
  long index() {
    return inheritance.committed().entries() + inheritance.carried().size();
  }

  boolean hasTwin() {
    return log instanceof TwinWriter;
  }

  /** The place in its log after the first {@code entries} of all logs. */
  ProcedureLogPosition positionAt(long entries, String writer) {
    return new ProcedureLogPosition(
        generation, entries - inheritance.committed().entries(), entries, writer);
  }
}
