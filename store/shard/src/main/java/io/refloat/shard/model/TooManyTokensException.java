package io.refloat.shard.model;

/** Nothing was changed. There will be room when the token's time has come, if not before. */
public final class TooManyTokensException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public TooManyTokensException() {
    super(
        "the shard has too many idempotency tokens whose times lie ahead; set their callers' clocks");
  }
}
