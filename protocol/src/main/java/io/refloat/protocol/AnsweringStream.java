package io.refloat.protocol;

import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.refloat.protocol.calls.Answered;
import io.refloat.protocol.calls.Asked;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * The server's end of a stream that calls share. It answers each as soon as its handler has, and
 * reads no further request while the caller is not taking its answers.
 */
final class AnsweringStream<Q, R> extends ServerCall.Listener<Asked> {
  private final ServerCall<Asked, Answered> call;
  private final Routes.Route<Q, R> route;

  /** Used only in gRPC's callbacks, which come one at a time. */
  private boolean reading = true;

  // Guarded by this, as is sending.
  private int unanswered;
  private boolean allAsked;

  AnsweringStream(ServerCall<Asked, Answered> call, Routes.Route<Q, R> route) {
    this.call = call;
    this.route = route;
    call.sendHeaders(new Metadata());
    call.request(1);
  }

  @Override
  public void onMessage(Asked asked) {
    synchronized (this) {
      unanswered++;
    }
    long number = asked.getNumber();
    handle(asked)
        .thenApply(reply -> Answered.newBuilder().setReply(CallStreams.encode(reply)))
        .exceptionally(this::refusalFor)
        .thenAccept(answer -> send(answer.setNumber(number).build()));
    reading = false;
    onReady();
  }

  @Override
  public void onReady() {
    if (!reading && call.isReady()) {
      reading = true;
      call.request(1);
    }
  }

  @Override
  public synchronized void onHalfClose() {
    allAsked = true;
    closeIfDone();
  }

  private CompletableFuture<R> handle(Asked asked) {
    try {
      return route.answer(
          CallStreams.decode(route.method().getRequestMarshaller(), asked.getRequest()));
    } catch (StatusRuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private Answered.Builder refusalFor(Throwable failure) {
    Status status = route.statusOf(failure);
    return Answered.newBuilder()
        .setCode(status.getCode().value())
        .setDescription(Objects.requireNonNullElse(status.getDescription(), ""));
  }

  private synchronized void send(Answered answer) {
    call.sendMessage(answer);
    unanswered--;
    closeIfDone();
  }

  private void closeIfDone() {
    if (allAsked && unanswered == 0) {
      call.close(Status.OK, new Metadata());
    }
  }
}
