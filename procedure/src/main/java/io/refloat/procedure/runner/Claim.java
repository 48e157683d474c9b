package io.refloat.procedure.runner;

import io.refloat.procedure.ledger.Ledger;
import io.refloat.storage.LogWriter;

/**
 * The right to be active: a generation's empty log, with every earlier one fenced and in the
 * ledger.
 *
 * @param index the number of entries in those earlier logs
 */
record Claim<S, C, E>(long generation, LogWriter log, Ledger<S, C, E> ledger, long index) {}
