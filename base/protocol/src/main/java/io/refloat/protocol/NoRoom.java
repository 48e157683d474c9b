package io.refloat.protocol;

import io.grpc.Status;
import java.util.stream.Stream;

/**
 * The refusals of a request that has not been parsed, and so has had no effect. A reply that was
 * too large, or was reset, can end a call with the same code, so these are known by their words,
 * which every kind of stream carries. Never change them.
 */
public final class NoRoom {
  static final Status TO_ARRIVE =
      Status.RESOURCE_EXHAUSTED.withDescription("too many large requests are arriving");

  static final Status TO_PARSE =
      Status.RESOURCE_EXHAUSTED.withDescription("too many large requests are being answered");

  private NoRoom() {}

  public static boolean isWhy(Status status) {
    return status.getCode() == Status.Code.RESOURCE_EXHAUSTED
        && Stream.of(TO_ARRIVE, TO_PARSE)
            .map(Status::getDescription)
            .anyMatch(words -> words != null && words.equals(status.getDescription()));
  }
}
