package io.refloat.procedure;

/** This process is not active, or no longer. What was asked of it may or may not be in the log. */
public final class NotActiveException extends RuntimeException {
  public NotActiveException(String message) {
    super(message);
  }
}
