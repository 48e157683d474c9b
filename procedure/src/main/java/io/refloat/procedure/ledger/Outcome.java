package io.refloat.procedure.ledger;

import io.refloat.procedure.ProcedureId;
import io.refloat.procedure.ledger.Transition.Ended;
import org.jspecify.annotations.Nullable;

/**
 * What is remembered of a procedure that has ended.
 *
 * @param abortReason why it rolled back, or null if it completed
 * @param endedAt on the ledger's clock
 */
public record Outcome(
    Ended ended,
    @Nullable ProcedureId parent,
    String token,
    @Nullable String abortReason,
    long submittedMicros,
    long endedAt) {}
