package io.refloat.shard.model;

/** The request is at fault and changed nothing. The message is fit to show to the client. */
public sealed class InvalidRequestException extends RuntimeException {
  public InvalidRequestException(String message) {
    super(message);
  }

  /** The request names a family that the table lacks. */
  public static final class NoSuchFamilyException extends InvalidRequestException {
    NoSuchFamilyException(String family) {
      super("the table has no family '" + family + "'");
    }
  }
}
