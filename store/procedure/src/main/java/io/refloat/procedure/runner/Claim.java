package io.refloat.procedure.runner;

import io.refloat.procedure.state.EngineState;
import io.refloat.storage.LogWriter;

/**
 * The right to be active: a generation's empty log, with every earlier one fenced and in the
 * ledger.
 *
 * @param index the number of entries in those earlier logs
 */
record Claim<S, C, E>(long generation, LogWriter log, EngineState<S, C, E> ledger, long index) {}
