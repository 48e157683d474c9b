package io.refloat.filter;

/** A pattern or mask is malformed, or past a limit. The message is fit to show to its author. */
public final class InvalidFilterException extends RuntimeException {
  InvalidFilterException(String message) {
    super(message);
  }
}
