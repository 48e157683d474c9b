package io.refloat.drill.history;

/** The promises of docs/promises.md that a history can show to be broken. */
public enum Promise {
  /** An acknowledged write is kept, reads return the latest, and a refused write leaves nothing. */
  LATEST_WRITE,
  EXACTLY_ONCE,
  /** A row holds the very bytes of one whole change. */
  ATOMIC_ROW,
  COMPLETE_SCAN,
  ONE_WRITER,
  BACK_IN_TIME,
  WHOLE_OPERATIONS,
  /** A valid request may time out or be pushed back, but is never called wrong. */
  VALID_REQUEST,
  /** No promise of the store's: the check could not decide, which is never a pass. */
  DECIDED
}
