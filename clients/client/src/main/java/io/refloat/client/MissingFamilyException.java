package io.refloat.client;

/**
 * A read or a change names a family that its table lacks, and the code is {@code INVALID}. Or a
 * read selects one that was dropped after its work began, and the code is {@code ABORTED}.
 */
public final class MissingFamilyException extends RefloatException {
  MissingFamilyException(Code code, String message) {
    super(code, Effect.NONE, message);
  }
}
