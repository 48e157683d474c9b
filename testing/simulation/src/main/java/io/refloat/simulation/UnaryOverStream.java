package io.refloat.simulation;

import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.concurrent.CompletableFuture;

/** Makes one call of a service that is served as a whole, and so only by streams. */
final class UnaryOverStream<R> extends ClientCall.Listener<R> {
  private final CompletableFuture<R> reply;

  private UnaryOverStream(CompletableFuture<R> reply) {
    this.reply = reply;
  }

  /** The call is abandoned if {@code reply} is ended by anything else, such as its deadline. */
  static <Q, R> void call(ClientCall<Q, R> call, Q request, CompletableFuture<R> reply) {
    call.start(new UnaryOverStream<>(reply), new Metadata());
    call.request(1);
    call.sendMessage(request);
    call.halfClose();
    reply.exceptionally(
        failure -> {
          call.cancel("abandoned by the caller", failure);
          return null;
        });
  }

  @Override
  public void onMessage(R message) {
    reply.complete(message);
  }

  @Override
  public void onClose(Status status, Metadata trailers) {
    if (!status.isOk()) {
      reply.completeExceptionally(status.asRuntimeException());
    }
  }
}
