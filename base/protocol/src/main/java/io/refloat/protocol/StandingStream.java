package io.refloat.protocol;

import io.grpc.CallOptions;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/**
 * A stream that stays open between the calls that share it. It is among its own call's options, for
 * the layers of a channel that would otherwise take it for one long call.
 */
public interface StandingStream {
  CallOptions.Key<StandingStream> OPTION = CallOptions.Key.create("standing stream");

  /**
   * It adds its calls to this count, each for as long as it awaits its answer. Without any, its
   * peer has no reason to say anything. Called before it starts.
   */
  void countCallsIn(AtomicInteger openCalls);

  /** It takes further calls only while what its headers say is true. Called before it starts. */
  void standsWhile(BooleanSupplier headersAreTrue);
}
