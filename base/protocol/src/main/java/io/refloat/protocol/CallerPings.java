package io.refloat.protocol;

import io.grpc.Attributes;
import java.util.concurrent.CompletableFuture;

/** Pings the other end of one connection to a port for foreign callers. For any thread. */
public interface CallerPings {
  Attributes.Key<CallerPings> OF_CONNECTION = Attributes.Key.create("caller-pings");

  /**
   * Completes when a ping that is sent after this call has been answered, which may be never. By
   * then each call that the caller gave up before it answered has been cancelled here.
   */
  CompletableFuture<?> ping();
}
