package io.refloat.procedure.core;

/**
 * A record failed half-way, so the state in memory no longer matches any log. The core must not be
 * used again, except to take its last batch, which holds only whole records.
 */
public final class StateLostException extends RuntimeException {
  StateLostException(Throwable cause) {
    super("a record failed half-way: " + cause, cause);
  }
}
