package io.refloat.protocol;

import io.grpc.ServerCall;
import io.grpc.StatusRuntimeException;
import java.util.function.Supplier;

/**
 * Hands on the messages that a {@link RequestScreen} has passed, and resets the call at any other.
 */
final class ScreenedListener<Q> extends ServerCall.Listener<Screened<Q>> {
  private final ServerCall.Listener<Q> handler;
  private boolean refused;

  ScreenedListener(ServerCall.Listener<Q> handler) {
    this.handler = handler;
  }

  @Override
  public void onMessage(Screened<Q> screened) {
    try {
      handOn(screened.request());
    } finally {
      screened.release().run();
    }
  }

  private void handOn(Supplier<Q> request) {
    Q message;
    try {
      message = request.get();
    } catch (StatusRuntimeException e) {
      // The handler may be sending on another thread, so the call is not ours to close.
      refused = true;
      StreamGuard.resetCurrent("a message was refused");
      return;
    }
    if (!refused) {
      handler.onMessage(message);
    }
  }

  @Override
  public void onHalfClose() {
    if (!refused) {
      handler.onHalfClose();
    }
  }

  @Override
  public void onCancel() {
    handler.onCancel();
  }

  @Override
  public void onComplete() {
    handler.onComplete();
  }

  @Override
  public void onReady() {
    handler.onReady();
  }
}
