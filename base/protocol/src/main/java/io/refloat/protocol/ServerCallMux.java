package io.refloat.protocol;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.refloat.protocol.calls.Answered;
import io.refloat.protocol.calls.Asked;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The server's end of a stream that calls share. It answers each as soon as its handler has, and
 * reads no further request while the caller is not taking its answers.
 */
final class ServerCallMux<Q, R> extends ServerCall.Listener<Screened<Asked>>
    implements CallFrames.Receiver {
  /** The caller is not taking its answers once so much of them waits to be sent. */
  private static final int MOST_UNSENT_BYTES = 64 << 10;

  private final ServerCall<Screened<Asked>, Answered> call;
  private final Routes.Route<Q, R> route;
  private final RequestScreen<Q> screen;
  private final Context context = Context.current();
  private final StreamGuard guard = StreamGuard.current();

  /** Null unless the caller has named the stream by a token. */
  private final @Nullable CallFrames frames;

  private final long token;

  // Used only on the connection's thread.
  private final Queue<Asked> unreadFrames = new ArrayDeque<>(0);
  private boolean reading = true;
  private boolean isHalfClosed;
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
      RequestScreen<Q> screen,
      Metadata headers) {
    this.screen = screen;
    this.call = call;
    this.route = route;
    call.setOnReadyThreshold(1); // so that "ready" means that everything has been sent
    call.sendHeaders(new Metadata());
    call.request(1);
    Long named = Longs.tryParse(Objects.requireNonNullElse(headers.get(CallFrames.TOKEN), ""));
    token = named == null ? 0 : named;
    frames = named == null ? null : call.getAttributes().get(CallFrames.OF_CONNECTION);
    if (frames != null) {
      frames.offer(token, this);
    }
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
    answer(asked.getNumber(), asked.getRequest(), null);
    reading = false;
    readIfAnswersAreTaken();
  }

  /** Frames have no flow control, so those that must wait do so here. */
  @Override
  public void onFrame(CallFrames via, long number, ByteString request) {
    if (unreadFrames.isEmpty() && areAnswersTaken()) {
      answer(number, request, via);
    } else if (guard.holdFrame(request.size())) {
      unreadFrames.add(Asked.newBuilder().setNumber(number).setRequest(request).build());
    }
  }

  private void answer(long number, ByteString request, @Nullable CallFrames via) {
    CompletableFuture<R> answered;
    Context before = context.attach();
    try {
      answered = route.answerScreened(screen.parse(request));
    } finally {
      context.detach(before);
    }
    CompletableFuture<Boolean> sent = guard.sentOf(answered);
    if (CallStreams.readsRows(route.method())) {
      PollingIoHandler.await(sent);
    }
    long serial = ++received; // not the caller's number, which it may have used twice
    synchronized (this) {
      unanswered.put(serial, sent);
    }
    answered.whenComplete(
        (reply, failure) -> {
          Answered.Builder answer = encode(reply, failure);
          if (via != null
              && answer.getCode() == 0
              && via.trySend(token, number, answer.getReply())) {
            noteAnswered(serial);
            sent.complete(true);
          } else {
            guard.countUnsent(answered, reply, sent);
            send(answer.setNumber(number).build(), serial, sent);
          }
        });
  }

  private Answered.Builder encode(@Nullable R reply, @Nullable Throwable failure) {
    try {
      return failure != null
          ? refusalFor(failure)
          : Answered.newBuilder().setReply(CallStreams.encode(Objects.requireNonNull(reply)));
    } catch (RuntimeException e) {
      return refusalFor(e);
    }
  }

  private synchronized void noteAnswered(long serial) {
    unanswered.remove(serial);
    closeIfDone();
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
    if (frames != null) {
      frames.forget(token, this);
      unreadFrames.clear();
    }
    takeSent(true).forEach(sent -> sent.complete(true));
  }

  @Override
  public void onHalfClose() {
    isHalfClosed = true;
    noteIfAllAsked();
  }

  /** gRPC holds the stream's end back behind its own messages, but knows nothing of frames. */
  private void noteIfAllAsked() {
    if (isHalfClosed && unreadFrames.isEmpty()) {
      synchronized (this) {
        allAsked = true;
        closeIfDone();
      }
    }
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
      noteAnswered(serial);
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
    while (!unreadFrames.isEmpty() && areAnswersTaken()) {
      Asked asked = unreadFrames.remove();
      if (unreadFrames.isEmpty()) {
        guard.releaseFrames();
      }
      answer(asked.getNumber(), asked.getRequest(), frames);
    }
    if (!reading && areAnswersTaken()) {
      reading = true;
      call.request(1);
    }
    noteIfAllAsked();
  }

  private synchronized boolean areAnswersTaken() {
    return unsentBytes < MOST_UNSENT_BYTES;
  }

  private void closeIfDone() {
    if (allAsked && unanswered.isEmpty()) {
      if (frames == null) {
        end(Status.OK);
      } else {
        frames.afterSending(() -> end(Status.OK));
      }
    }
  }

  private synchronized void end(Status status) {
    if (!ended) {
      ended = true;
      call.close(status, new Metadata());
    }
  }
}
