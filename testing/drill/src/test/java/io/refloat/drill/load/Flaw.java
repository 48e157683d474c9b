package io.refloat.drill.load;

import io.refloat.drill.history.Promise;

/** A bug that can be planted in the {@link ToyStore}, and the promise that it must be caught by. */
enum Flaw {
  LOSES_A_PUT(Promise.LATEST_WRITE),
  LOSES_A_BULK_ROW(Promise.LATEST_WRITE),
  LOSES_A_DELETE(Promise.LATEST_WRITE),
  IGNORES_A_CONDITION(Promise.LATEST_WRITE),
  READS_STALE(Promise.LATEST_WRITE),
  /** Reads miss a put that replaced one of another member's, so no load alone can meet it. */
  HIDES_A_RIVALS_PUT(Promise.LATEST_WRITE),
  SCAN_SKIPS_A_ROW(Promise.LATEST_WRITE),
  SCAN_REPEATS_A_ROW(Promise.COMPLETE_SCAN),
  DOUBLES_A_PUT(Promise.EXACTLY_ONCE),
  DOUBLES_AN_INCREMENT(Promise.EXACTLY_ONCE),
  TEARS_A_ROW(Promise.ATOMIC_ROW),
  ALTERS_A_BYTE(Promise.ATOMIC_ROW),
  CALLS_A_WRITE_INVALID(Promise.VALID_REQUEST),
  REFUSES_A_GET_ON_FULL_DISKS(Promise.VALID_REQUEST),
  OLD_OWNER_KEEPS_WRITING(Promise.ONE_WRITER),
  COMPLETES_WITHOUT_EFFECT(Promise.WHOLE_OPERATIONS),
  ROLLS_BACK_WITH_EFFECT(Promise.WHOLE_OPERATIONS),
  KEEPS_A_DROPPED_FAMILY(Promise.WHOLE_OPERATIONS),
  NEVER_ENDS(Promise.WHOLE_OPERATIONS);

  final Promise caughtBy;

  Flaw(Promise caughtBy) {
    this.caughtBy = caughtBy;
  }
}
