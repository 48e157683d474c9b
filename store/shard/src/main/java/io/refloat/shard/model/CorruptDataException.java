package io.refloat.shard.model;

/** A sorted file or a run of edits is not what was written, so nothing was answered from it. */
public final class CorruptDataException extends RuntimeException {
  public CorruptDataException(String message) {
    super(message);
  }

  /** Says where {@code cause} was found. */
  public CorruptDataException(String place, RuntimeException cause) {
    super(place + ": " + cause.getMessage(), cause);
  }
}
