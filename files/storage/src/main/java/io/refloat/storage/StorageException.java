package io.refloat.storage;

import org.jspecify.annotations.Nullable;

/** A call to shared storage failed, for one of a few reasons that callers tell apart. */
public final class StorageException extends RuntimeException {
  /** Why a call failed. */
  public enum Reason {
    /** It is certain that nothing has this name. */
    NOT_FOUND,
    /** The name is taken. */
    ALREADY_EXISTS,
    /** The log has been fenced or deleted, so its writer owns nothing any more. */
    FENCED,
    /** The entry asked for has been trimmed from its log. */
    TRIMMED,
    /** No copy of the bytes is whole, which is beyond the fault model. */
    CORRUPT,
    /** There is no room for the file that is being written. Nothing of it is kept. */
    FULL,
    /**
     * No answer in time, no room for a log, or an interrupt. The call may or may not have taken
     * effect.
     */
    UNAVAILABLE
  }

  private final Reason reason;

  public StorageException(Reason reason, String message) {
    this(reason, message, null);
  }

  public StorageException(Reason reason, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.reason = reason;
  }

  public Reason reason() {
    return reason;
  }
}
