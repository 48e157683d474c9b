package io.refloat.protocol;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.refloat.protocol.calls.Answered;
import io.refloat.protocol.calls.Asked;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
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
  private final CallMeter<Q, R> meter;
  private final RequestScreen<Q> screen;
  private final BooleanSupplier isAdmitted;
  private final boolean readsRows;
  private final Context context =
      Context.current().withValue(Callers.OF_SHARED_CALL, this::contextOfCall);
  private final StreamGuard guard = StreamGuard.current();

  /** Null unless the caller has named the stream by a token. */
  private final @Nullable CallFrames frames;

  private final long token;

  // Used only on the connection's thread.
  private final Queue<Asked> unreadFrames = new ArrayDeque<>(0);
  private boolean reading = true;
  private boolean isHalfClosed;

  /** Null unless the handler that is running has asked for it. */
  private Context.@Nullable CancellableContext ofCall;

  // Guarded by this, as is sending.
  private List<CompletableFuture<Boolean>> unsent = new ArrayList<>();
  private volatile long unsentBytes; // also read without the lock
  private boolean gone;
  private @Nullable Exchange newestUnanswered;
  private boolean allAsked;
  private boolean ended;

  ServerCallMux(
      ServerCall<Screened<Asked>, Answered> call,
      Routes.Route<Q, R> route,
      CallMeter<Q, R> meter,
      RequestScreen<Q> screen,
      Metadata headers,
      ClusterGuard cluster) {
    isAdmitted = cluster.stillAdmits(headers, call.getMethodDescriptor().getFullMethodName());
    readsRows = CallStreams.readsRows(route.method());
    this.meter = meter;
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
      // A copy, since it may be a view of all that one read has brought.
      var own = UnsafeByteOperations.unsafeWrap(request.toByteArray());
      unreadFrames.add(Asked.newBuilder().setNumber(number).setRequest(own).build());
    }
  }

  private void answer(long number, ByteString request, @Nullable CallFrames via) {
    if (!isAdmitted.getAsBoolean()) {
      end(Status.UNAVAILABLE.withDescription("this process has learned its cluster or version"));
      return;
    }
    long beganNanos = System.nanoTime();
    CompletableFuture<R> answered;
    Context before = context.attach();
    try {
      answered = route.answerScreened(screen.parse(request));
    } finally {
      context.detach(before);
    }
    var exchange = new Exchange(number, via, answered, beganNanos);
    if (readsRows) {
      PollingIoHandler.await(exchange.sent);
    }
    exchange.list();
    answered.handle(exchange);
  }

  /** The call's own, so that what a handler leaves there does not stay as long as the stream. */
  private Context contextOfCall() {
    ofCall = ofCall != null ? ofCall : context.withCancellation();
    return ofCall;
  }

  /** One call that has been handed over, and has yet to be answered. */
  private final class Exchange implements BiFunction<@Nullable R, @Nullable Throwable, Boolean> {
    final CompletableFuture<Boolean> sent;
    private final long number;
    private final @Nullable CallFrames via;
    private final CompletableFuture<R> answered;
    private final long beganNanos;
    private final Context.@Nullable CancellableContext own = ofCall;

    // Guarded by the stream.
    @Nullable Exchange older;
    private @Nullable Exchange newer;

    Exchange(
        long number, @Nullable CallFrames via, CompletableFuture<R> answered, long beganNanos) {
      this.number = number;
      this.via = via;
      this.answered = answered;
      this.beganNanos = beganNanos;
      sent = TrackedReply.sentOf(answered);
      ofCall = null;
    }

    @Override
    public Boolean apply(@Nullable R reply, @Nullable Throwable failure) {
      meter.ended(System.nanoTime() - beganNanos, failure);
      if (own != null) {
        own.close();
      }
      if (failure != null) {
        sendOnStream(refusalFor(failure), null);
        return false;
      }
      ByteString bytes;
      try {
        bytes = TrackedReply.encode(answered, Objects.requireNonNull(reply));
      } catch (RuntimeException e) {
        sendOnStream(refusalFor(e), null);
        return false;
      }
      // Without the lock, since this is only a guess at whether other answers are about to follow.
      if (via != null && via.trySend(token, number, bytes, older == null && newer == null)) {
        unlist();
        sent.complete(true);
      } else {
        sendOnStream(Answered.newBuilder().setReply(bytes), reply);
      }
      return true;
    }

    private void sendOnStream(Answered.Builder answer, @Nullable R reply) {
      guard.resetIfAbandoned(answered, sent);
      guard.countUnsent(answered, reply, sent);
      send(answer.setNumber(number).build(), this);
    }

    void list() {
      synchronized (ServerCallMux.this) {
        older = newestUnanswered;
        if (older != null) {
          older.newer = this;
        }
        newestUnanswered = this;
      }
    }

    void unlist() {
      synchronized (ServerCallMux.this) {
        if (older != null) {
          older.newer = newer;
        }
        if (newer != null) {
          newer.older = older;
        } else {
          newestUnanswered = older;
        }
        older = null;
        newer = null;
        closeIfDone();
      }
    }
  }

  @Override
  public void onReady() {
    takeSent(false).forEach(sent -> sent.complete(true));
    readIfAnswersAreTaken();
  }

  @Override
  public void onCancel() {
    onComplete();
    var inVain = new ArrayList<CompletableFuture<Boolean>>();
    synchronized (this) {
      for (Exchange it = newestUnanswered; it != null; it = it.older) {
        inVain.add(it.sent);
      }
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

  @SuppressWarnings("NonAtomicVolatileUpdate") // under the lock
  private void send(Answered answer, Exchange exchange) {
    CompletableFuture<Boolean> sent = exchange.sent;
    boolean queued;
    synchronized (this) {
      queued = !ended && !gone;
      if (queued) {
        call.sendMessage(answer);
        unsent.add(sent);
        unsentBytes += UnsentReplies.bytesHeldBy(answer);
      }
      exchange.unlist();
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

  private boolean areAnswersTaken() {
    return unsentBytes < MOST_UNSENT_BYTES;
  }

  private void closeIfDone() {
    if (allAsked && newestUnanswered == null) {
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
