package io.refloat.procedure.log;

import io.refloat.procedure.ledger.Ledger;

/** A ledger as it was at a position. */
record Snapshot<S, C, E>(Position position, Ledger<S, C, E> ledger) {}
