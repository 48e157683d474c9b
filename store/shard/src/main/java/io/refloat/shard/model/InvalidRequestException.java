package io.refloat.shard.model;

/** The request is at fault and changed nothing. The message is fit to show to the client. */
public final class InvalidRequestException extends RuntimeException {
  public InvalidRequestException(String message) {
    super(message);
  }
}
