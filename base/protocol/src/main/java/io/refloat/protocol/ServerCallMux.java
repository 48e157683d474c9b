package io.refloat.protocol;

import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.refloat.protocol.calls.Answered;
import io.refloat.protocol.calls.Asked;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * The server's end of a stream that calls share. It answers each as soon as its handler has, and
 * reads no further request while the caller is not taking its answers.
 */
final class ServerCallMux<Q, R> extends ServerCall.Listener<Screened<Asked>> {
  /** The caller is not taking its answers once so much of them waits to be sent. */
  private static final int MOST_UNSENT_BYTES = 64 << 10;

  private final ServerCall<Screened<Asked>, Answered> call;
  private final Routes.Route<Q, R> route;
  private final RequestScreen<Q> screen;

  // Used only in gRPC's callbacks, which come one at a time.
  private boolean reading = true;
  private long received;

  // Guarded by this, as is sending.
  private List<CompletableFuture<Boolean>> unsent = new ArrayList<>();
  private long unsentBytes;
  private boolean gone;
  private final Map<Long, CompletableFuture<Boolean>> unanswered = new HashMap<>();
  private boolean allAsked;
  private boolean ended;

  ServerCallMux(
      ServerCall<Screened<Asked>, Answered> call,
      Routes.Route<Q, R> route,
      RequestScreen<Q> screen) {
    this.screen = screen;
    this.call = call;
    this.route = route;
    call.setOnReadyThreshold(1); // so that "ready" means that everything has been sent
    call.sendHeaders(new Metadata());
    call.request(1);
  }

  @Override
  public void onMessage(Screened<Asked> envelope) {
    envelope.release().run(); // what it holds is screened next
    Asked asked;
    try {
      asked = envelope.request().get();
    } catch (StatusRuntimeException e) {
      end(e.getStatus());
      return;
    }
    long number = asked.getNumber();
    CompletableFuture<R> answered = route.answerScreened(screen.parse(asked.getRequest()));
    CompletableFuture<Boolean> sent = StreamGuard.track(answered);
    long serial = ++received; // not the caller's number, which it may have used twice
    synchronized (this) {
      unanswered.put(serial, sent);
    }
    answered
        .thenApply(reply -> Answered.newBuilder().setReply(CallStreams.encode(reply)))
        .exceptionally(this::refusalFor)
        .thenAccept(answer -> send(answer.setNumber(number).build(), serial, sent));
    reading = false;
    readIfAnswersAreTaken();
  }

  @Override
  public void onReady() {
    takeSent(false).forEach(sent -> sent.complete(true));
    readIfAnswersAreTaken();
  }

  @Override
  public void onCancel() {
    onComplete();
    List<CompletableFuture<Boolean>> inVain;
    synchronized (this) {
      inVain = List.copyOf(unanswered.values());
    }
    inVain.forEach(sent -> sent.complete(true));
  }

  @Override
  public void onComplete() {
    takeSent(true).forEach(sent -> sent.complete(true));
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

  private void send(Answered answer, long serial, CompletableFuture<Boolean> sent) {
    boolean queued;
    synchronized (this) {
      queued = !ended && !gone;
      if (queued) {
        call.sendMessage(answer);
        unsent.add(sent);
        unsentBytes += UnsentReplies.bytesHeldBy(answer);
      }
      unanswered.remove(serial);
      closeIfDone();
    }
    if (!queued) {
      sent.complete(true);
    }
  }

  private synchronized List<CompletableFuture<Boolean>> takeSent(boolean callIsOver) {
    gone |= callIsOver;
    if (unsent.isEmpty() || !(gone || call.isReady())) {
      return List.of();
    }
    List<CompletableFuture<Boolean>> sent = unsent;
    unsent = new ArrayList<>();
    unsentBytes = 0;
    return sent;
  }

  private void readIfAnswersAreTaken() {
    boolean taken;
    synchronized (this) {
      taken = unsentBytes < MOST_UNSENT_BYTES;
    }
    if (!reading && taken) {
      reading = true;
      call.request(1);
    }
  }

  private void closeIfDone() {
    if (allAsked && unanswered.isEmpty()) {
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
