package io.refloat.drill.history;

/** The promises of journal/promises.md that a history can show to be broken. */
public enum Promise {
  /** An acknowledged write is kept, reads return the latest, and a refused write leaves nothing. */
  LATEST_WRITE,
  EXACTLY_ONCE,
  /** A row holds the very bytes of one whole change. */
  ATOMIC_ROW,
  COMPLETE_SCAN,
  /** A read gives the cells that were asked for, in order, and no others. */
  SELECTED_CELLS,
  /** A version that was deleted, replaced, or hidden by a limit is never seen again. */
  GONE_FOR_GOOD,
  /** A timestamp that a server picks is near the true time, and never goes back in its row. */
  TRUE_TIME,
  ONE_WRITER,
  BACK_IN_TIME,
  WHOLE_OPERATIONS,
  /** A snapshot has every write that it should, and never changes. */
  WHOLE_SNAPSHOT,
  /** A restored backup has every write that was acknowledged before it began, and whole rows. */
  WHOLE_BACKUP,
  /** A bulk load shows wholly or not at all, at one instant, in order with the writes around it. */
  WHOLE_BULK_LOAD,
  /** A limit holds once every server has shown it, and what it refuses has no effect. */
  LIMITS,
  /** A caller is served what its grants allow and nothing else, once the servers have them. */
  GRANTS,
  /** A valid request may time out or be pushed back, but is never called wrong. */
  VALID_REQUEST,
  /** No promise of the store's: the check could not decide, which is never a pass. */
  DECIDED
}
