package io.refloat.protocol;

import io.grpc.Status;
import java.util.function.Supplier;

/**
 * A request that a {@link RequestScreen} has passed or refused.
 *
 * @param request throws the refusal, which from a parser gRPC would take for a bug
 * @param release gives back its memory, and must be run exactly once
 */
record Screened<Q>(Supplier<Q> request, Runnable release) {
  static final Runnable HOLDS_NOTHING = () -> {};

  private record Passed<Q>(Q get) implements Supplier<Q> {}

  static <Q> Screened<Q> passed(Q request, Runnable release) {
    return new Screened<>(new Passed<>(request), release);
  }

  static <Q> Screened<Q> refused(Status status) {
    return new Screened<>(
        () -> {
          throw status.asRuntimeException();
        },
        HOLDS_NOTHING);
  }
}
