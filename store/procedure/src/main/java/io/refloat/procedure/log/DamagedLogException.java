package io.refloat.procedure.log;

/** Part of the log cannot be read, and no snapshot leads past it. Nothing has been deleted. */
public final class DamagedLogException extends RuntimeException {
  DamagedLogException(String message, Throwable cause) {
    super(message, cause);
  }
}
