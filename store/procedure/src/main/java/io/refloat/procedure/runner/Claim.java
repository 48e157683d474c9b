package io.refloat.procedure.runner;

import io.refloat.procedure.log.ProcedureLogPosition;
import io.refloat.procedure.state.EngineState;
import io.refloat.storage.LogWriter;

/**
 * The right to be active: a generation's empty log, with every earlier one fenced and in the
 * ledger.
 *
 * @param index the number of entries in those earlier logs
 */
record Claim<S, C, E>(long generation, LogWriter log, EngineState<S, C, E> ledger, long index) {
  /** The place in its log after the first {@code entries} of all logs. */
  ProcedureLogPosition positionAt(long entries, String writer) {
    return new ProcedureLogPosition(generation, entries - index, entries, writer);
  }
}
