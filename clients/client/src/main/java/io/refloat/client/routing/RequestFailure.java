package io.refloat.client.routing;

import java.time.Duration;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * A request has been given up. Under overload most are, so this is cheap: it has no stack trace,
 * and futures pass it on without wrapping it in an exception that has one.
 */
public final class RequestFailure extends CompletionException {
  /** Why. */
  public enum Reason {
    INVALID,
    NO_SUCH_TABLE,
    TABLE_REPLACED,
    NO_SUCH_FAMILY,
    TOO_LARGE,
    FAMILY_DROPPED,
    AUTHOR_BEHIND,
    TIMED_OUT,
    STORAGE_FULL,
    TABLE_DISABLED,
    READ_ONLY,
    PAUSED,
    OVERLOADED,
    FORGOTTEN,
    WRITES_LOST,
    DENIED,
    CLOSED
  }

  private final Reason reason;
  private final boolean mayHaveApplied;
  private final @Nullable Duration retryAfter;

  public RequestFailure(
      Reason reason, String message, boolean mayHaveApplied, @Nullable Duration retryAfter) {
    super(message);
    this.retryAfter = retryAfter;
    this.reason = reason;
    this.mayHaveApplied = mayHaveApplied;
  }

  public Reason reason() {
    return reason;
  }

  public @Nullable Duration retryAfter() {
    return retryAfter;
  }

  @Override
  public synchronized Throwable fillInStackTrace() {
    return this;
  }

  /** False only if every attempt is known to have changed nothing. */
  public boolean mayHaveApplied() {
    return mayHaveApplied;
  }
}
