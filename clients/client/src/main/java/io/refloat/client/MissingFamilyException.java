package io.refloat.client;

/** A read names a family that its table lacks. The code is {@code INVALID}. */
public final class MissingFamilyException extends RefloatException {
  MissingFamilyException(String message) {
    super(Code.INVALID, Effect.NONE, message);
  }
}
