package io.refloat.protocol;

import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import io.refloat.protocol.relay.RelayGrpc;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Resets a stream whose caller makes this process hold too much: replies that it does not read, or
 * large requests that it did not announce to the {@link Intake}. Closing the call would only queue
 * a status behind what is unsent, so the guard has the call's deadline pass, which gRPC resets it
 * for.
 */
final class StreamGuard extends ServerStreamTracer {
  private static final Context.Key<StreamGuard> CURRENT = Context.key("refloat-stream-guard");

  /** No more than a stream costs anyway. */
  private static final int TINY_BYTES = 1 << 10;

  private static final long UNSENT_BYTES =
      Math.min(Runtime.getRuntime().maxMemory() / 8, 512 << 20);

  /** These bytes lie outside the heap, in the room that an operator leaves beside it. */
  private static final long NODES_BYTES = Runtime.getRuntime().maxMemory() / 4;

  /** What one port's streams have received of messages that are not yet whole. */
  private record Arriving(AtomicLong bytes, long limit) {}

  private final Arriving arriving;
  private final boolean unary;
  private final UnsentReplies unsent;
  private final AtomicLong ownBytes = new AtomicLong();
  private volatile Context.@Nullable CancellableContext call;
  private volatile boolean closed;

  private StreamGuard(Arriving arriving, boolean unary, UnsentReplies unsent) {
    this.unsent = unsent;
    this.unary = unary;
    this.arriving = arriving;
  }

  /** Nodes send each other far more than clients may, so theirs is counted apart. */
  static ServerStreamTracer.Factory factoryFor(
      Routes routes, List<ServerServiceDefinition> streaming) {
    return factoryFor(routes, streaming, new UnsentReplies(UNSENT_BYTES));
  }

  static ServerStreamTracer.Factory factoryFor(
      Routes routes, List<ServerServiceDefinition> streaming, UnsentReplies unsent) {
    Set<String> unary = new HashSet<>();
    Set<String> ofClients = new HashSet<>();
    long intakeBytes = 0;
    for (Routes.Route<?, ?> route : routes.all()) {
      boolean hasIntake = route.arrivingBytes() < Long.MAX_VALUE;
      intakeBytes = Math.max(intakeBytes, hasIntake ? route.arrivingBytes() : 0);
      unary.add(route.method().getFullMethodName());
      if (hasIntake || !RequestLimit.of(route.method()).equals(RequestLimit.NONE)) {
        ofClients.add(route.method().getFullMethodName());
        ofClients.add(CallStreams.twinOf(route.method()).getFullMethodName());
      }
    }
    streaming.stream()
        .flatMap(service -> service.getServiceDescriptor().getMethods().stream())
        .filter(method -> method.getType().clientSendsOneMessage())
        .forEach(method -> unary.add(method.getFullMethodName()));
    // Twice what an intake lets in, so that callers who announce their requests seldom meet it.
    var fromClients = new Arriving(new AtomicLong(), 2 * (intakeBytes + Limits.MAX_REQUEST_BYTES));
    // A relay's messages are all small, so no honest stream is ever reset for this.
    var relayed = new Arriving(new AtomicLong(), 0);
    var fromNodes = new Arriving(new AtomicLong(), NODES_BYTES);
    var toNodes = new UnsentReplies(NODES_BYTES);
    return new ServerStreamTracer.Factory() {
      @Override
      public ServerStreamTracer newServerStreamTracer(String method, Metadata headers) {
        if (ofClients.contains(method)) {
          return new StreamGuard(fromClients, unary.contains(method), unsent);
        }
        Arriving arriving = method.startsWith(RelayGrpc.SERVICE_NAME) ? relayed : fromNodes;
        return new StreamGuard(arriving, unary.contains(method), toNodes);
      }
    };
  }

  /**
   * Called in one of a call's callbacks. The result is for the network to complete once {@code
   * reply} has been sent, and the call is reset if the handler abandons it first.
   */
  static CompletableFuture<Boolean> track(CompletableFuture<?> reply) {
    var sent = TrackedReply.sentOf(reply);
    StreamGuard guard = CURRENT.get();
    if (guard != null && guard.unary) {
      guard.release();
    }
    if (guard != null && !(reply instanceof TrackedReply)) {
      unlessGone(reply, sent).whenComplete((message, failure) -> guard.countUntil(sent, message));
    }
    sent.thenAccept(
        gone -> {
          if (!gone && guard != null) {
            guard.reset("the caller did not take its reply");
          }
        });
    return sent;
  }

  /**
   * The reply, unless {@code sent} completes first. Then whatever waits for the result is let go: a
   * handler may hold a call for a minute after its caller has gone, and must not keep its stream.
   */
  static <R> CompletableFuture<R> unlessGone(
      CompletableFuture<R> reply, CompletableFuture<?> sent) {
    var result = new CompletableFuture<R>();
    var wanted = new AtomicReference<@Nullable CompletableFuture<R>>(result);
    sent.thenRun(() -> wanted.set(null));
    reply.whenComplete(
        (value, failure) -> {
          CompletableFuture<R> waiting = wanted.get();
          if (waiting != null && failure != null) {
            waiting.completeExceptionally(failure);
          } else if (waiting != null) {
            waiting.complete(value);
          }
        });
    return result;
  }

  /** Called in one of a guarded call's callbacks. */
  static void resetCurrent(String why) {
    Objects.requireNonNull(CURRENT.get()).reset(why);
  }

  @Override
  public Context filterContext(Context context) {
    Context.CancellableContext cancellable = context.withCancellation();
    call = cancellable;
    return cancellable.withValue(CURRENT, this);
  }

  @Override
  public void inboundWireSize(long bytes) {
    long own = ownBytes.addAndGet(bytes);
    long excess = arriving.bytes().addAndGet(bytes) - arriving.limit();
    // Smaller requests are spared for longer, but enough of them are as bad as a large one.
    if (excess > 0
        && own >= (excess > Limits.MAX_REQUEST_BYTES ? TINY_BYTES : Intake.LARGE_BYTES)) {
      reset("too many large requests are arriving");
    }
    if (closed) {
      release();
    }
  }

  /** gRPC keeps a unary call's request until the caller ends the stream, if it ever does. */
  @Override
  public void inboundMessageRead(int number, long wireBytes, long bytes) {
    if (!unary) {
      release();
    }
  }

  @Override
  public void streamClosed(Status status) {
    closed = true;
    release();
  }

  /** For a reply that its handler does not count, such as a listing or a batch of refusals. */
  private void countUntil(CompletableFuture<Boolean> sent, @Nullable Object reply) {
    long bytes = UnsentReplies.bytesHeldBy(reply);
    // A shared stream may have any number of tiny ones.
    if (bytes > TINY_BYTES || !unary) {
      unsent.add(this, bytes).forEach(oldest -> oldest.reset("too many replies are not read"));
      sent.thenRun(() -> unsent.remove(this));
    }
  }

  private void release() {
    arriving.bytes().addAndGet(-ownBytes.getAndSet(0));
  }

  private void reset(String why) {
    Context.CancellableContext cancellable = call;
    if (cancellable != null) {
      cancellable.cancel(new TimeoutException(why));
    }
  }
}
