package io.refloat.protocol;

import io.grpc.Context;

/** For handlers that hold a call until they have news. */
public final class Callers {
  private Callers() {}

  /**
   * Runs {@code letGo} once the call that this thread is handling has ended, answered or not. Held
   * calls are then as bounded as a port's streams, however fast callers come and go. Only the real
   * network tells, so the handler still needs a time limit.
   */
  public static void whenGone(Runnable letGo) {
    Context.current().addListener(ended -> letGo.run(), Runnable::run);
  }
}
