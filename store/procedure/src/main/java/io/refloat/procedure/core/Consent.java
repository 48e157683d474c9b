package io.refloat.procedure.core;

/** Whether a submitter has shown that it still waits, since its procedure was ready to commit. */
enum Consent {
  UNASKED,
  WANTED,
  /** That word may have been long on its way. The next follows our answer to it. */
  HEARD_ONCE,
  GIVEN;

  boolean isAwaited() {
    return this == WANTED || this == HEARD_ONCE;
  }

  Consent afterAWord() {
    return switch (this) {
      case UNASKED -> UNASKED;
      case WANTED -> HEARD_ONCE;
      case HEARD_ONCE, GIVEN -> GIVEN;
    };
  }
}
