package io.refloat.client;

/**
 * A change would have made too large a value by {@linkplain RowChange#append appending}, or would
 * have {@linkplain RowChange#readValue returned} too much. It has changed nothing, and the code is
 * {@code INVALID}.
 */
public final class ValueTooLargeException extends RefloatException {
  ValueTooLargeException(String message) {
    super(Code.INVALID, Effect.NONE, message);
  }
}
