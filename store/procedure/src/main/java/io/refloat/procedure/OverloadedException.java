package io.refloat.procedure;

/** There was no room for a request. Nothing was done, and it may be sent again later. */
public final class OverloadedException extends RuntimeException {
  public OverloadedException(String message) {
    super(message);
  }
}
