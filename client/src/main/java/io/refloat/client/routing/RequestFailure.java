package io.refloat.client.routing;

/** A request has been given up. */
public final class RequestFailure extends RuntimeException {
  /** Why. */
  public enum Reason {
    INVALID,
    NO_SUCH_TABLE,
    TIMED_OUT,
    TOO_MUCH_OUTSTANDING,
    STORAGE_FULL,
    FORGOTTEN,
    DENIED,
    CLOSED
  }

  private final Reason reason;
  private final boolean mayHaveApplied;

  RequestFailure(Reason reason, String message, boolean mayHaveApplied) {
    super(message, null, false, false);
    this.reason = reason;
    this.mayHaveApplied = mayHaveApplied;
  }

  public Reason reason() {
    return reason;
  }

  /** False only if every attempt is known to have changed nothing. */
  public boolean mayHaveApplied() {
    return mayHaveApplied;
  }
}
