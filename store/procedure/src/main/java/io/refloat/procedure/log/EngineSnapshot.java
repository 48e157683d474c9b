package io.refloat.procedure.log;

import io.refloat.procedure.state.EngineState;
import io.refloat.storage.Side;

/** A ledger as it was at a position, and the side of storage on which that is kept. */
record EngineSnapshot<S, C, E>(
    ProcedureLogPosition position, EngineState<S, C, E> ledger, Side side) {}
