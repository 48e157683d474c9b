package io.refloat.protocol;

import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.refloat.protocol.calls.Answered;
import io.refloat.protocol.calls.Asked;
import java.util.Objects;
import java.util.function.Supplier;

/**
 * The server's end of a stream that calls share. It answers each as soon as its handler has, and
 * reads no further request while the caller is not taking its answers.
 */
final class AnsweringStream<Q, R> extends ServerCall.Listener<Supplier<Asked>> {
  private final ServerCall<Supplier<Asked>, Answered> call;
  private final Routes.Route<Q, R> route;

  /** Used only in gRPC's callbacks, which come one at a time. */
  private boolean reading = true;

  // Guarded by this, as is sending.
  private int unanswered;
  private boolean allAsked;
  private boolean ended;

  AnsweringStream(ServerCall<Supplier<Asked>, Answered> call, Routes.Route<Q, R> route) {
    this.call = call;
    this.route = route;
    call.sendHeaders(new Metadata());
    call.request(1);
  }

  @Override
  public void onMessage(Supplier<Asked> envelope) {
    Asked asked;
    try {
      asked = envelope.get();
    } catch (StatusRuntimeException e) {
      end(e.getStatus());
      return;
    }
    synchronized (this) {
      unanswered++;
    }
    long number = asked.getNumber();
    route
        .parseAndAnswer(
            () -> CallStreams.decode(route.method().getRequestMarshaller(), asked.getRequest()))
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

  private Answered.Builder refusalFor(Throwable failure) {
    Status status = route.statusOf(failure);
    return Answered.newBuilder()
        .setCode(status.getCode().value())
        .setDescription(Objects.requireNonNullElse(status.getDescription(), ""));
  }

  private synchronized void send(Answered answer) {
    if (!ended) {
      call.sendMessage(answer);
    }
    unanswered--;
    closeIfDone();
  }

  private void closeIfDone() {
    if (allAsked && unanswered == 0) {
      end(Status.OK);
    }
  }

  private synchronized void end(Status status) {
    if (!ended) {
      ended = true;
      call.close(status, new Metadata());
    }
  }
}
