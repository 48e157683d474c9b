package io.refloat.procedure.log;

import io.refloat.procedure.state.EngineState;

/** A ledger as it was at a position. */
record EngineSnapshot<S, C, E>(ProcedureLogPosition position, EngineState<S, C, E> ledger) {}
