package io.refloat.procedure.state;

import io.refloat.procedure.ProcedureId;
import io.refloat.procedure.Token;
import io.refloat.procedure.state.Transition.Ended;
import org.jspecify.annotations.Nullable;

/**
 * What is remembered of a procedure that has ended.
 *
 * @param abortReason why it rolled back, or null if it completed
 * @param endedAt on the ledger's clock
 */
public record ProcedureOutcome(
    Ended ended,
    @Nullable ProcedureId parent,
    Token token,
    String submitter,
    @Nullable String abortReason,
    long submittedMicros,
    long endedAt) {
  /** With its entries in the ledger's indexes. */
  private static final int BYTES_BESIDE_TEXT = 400;

  /** Roughly the most memory that it takes. */
  long heapBytes() {
    int characters =
        ended.description().length()
            + token.name().length()
            + submitter.length()
            + (abortReason == null ? 0 : abortReason.length());
    return BYTES_BESIDE_TEXT + (long) Character.BYTES * characters;
  }
}
