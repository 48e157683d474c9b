package io.refloat.protocol;

import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import io.refloat.environment.Environment;
import io.refloat.protocol.relay.RelayGrpc;
import io.refloat.protocol.security.AccessPolicy;
import io.refloat.protocol.security.AccessRole;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Resets a stream whose caller makes this process hold too much: replies that it does not read, or
 * requests that it does not finish. Closing the call would only queue a status behind what is
 * unsent, so the guard has the call's deadline pass, which gRPC resets it for.
 */
final class StreamGuard extends ServerStreamTracer {
  private static final Context.Key<StreamGuard> CURRENT = Context.key("refloat-stream-guard");

  /** No more than a stream costs anyway. */
  private static final int TINY_BYTES = 1 << 10;

  /** The bytes of replies lie outside the heap, and the objects around them in it. */
  private static final long UNSENT_BYTES =
      Math.min(Runtime.getRuntime().maxMemory() / 4, BufferShares.UNSENT);

  private final HeldBytes arriving;
  private final boolean unary;
  private final UnsentReplies unsent;
  private volatile Context.@Nullable CancellableContext call;
  private volatile boolean over;

  /** Of the message that is arriving. */
  private final AtomicLong ownBytes = new AtomicLong();

  private StreamGuard(HeldBytes arriving, boolean unary, UnsentReplies unsent) {
    this.unsent = unsent;
    this.unary = unary;
    this.arriving = arriving;
  }

  /** What clients may call is counted apart, so that none can use up what nodes need. */
  static ServerStreamTracer.Factory factoryFor(
      Routes routes, List<ServerServiceDefinition> streaming) {
    return factoryFor(routes, streaming, new UnsentReplies(UNSENT_BYTES));
  }

  static ServerStreamTracer.Factory factoryFor(
      Routes routes, List<ServerServiceDefinition> streaming, UnsentReplies toClients) {
    Set<String> unary = new HashSet<>();
    routes.all().forEach(route -> unary.add(route.method().getFullMethodName()));
    unary.add(RelayGrpc.getPingMethod().getFullMethodName());
    streaming.stream()
        .flatMap(service -> service.getServiceDescriptor().getMethods().stream())
        .filter(method -> method.getType().clientSendsOneMessage())
        .forEach(method -> unary.add(method.getFullMethodName()));
    String complaint = "too many requests are unfinished";
    var fromClients = new HeldBytes(roomForClients(routes), complaint, Environment.system());
    var fromNodes = new HeldBytes(2 * BufferShares.ARRIVING, complaint, Environment.system());
    var toNodes = new UnsentReplies(UNSENT_BYTES);
    return new ServerStreamTracer.Factory() {
      @Override
      public ServerStreamTracer newServerStreamTracer(String method, Metadata headers) {
        return AccessPolicy.leastRoleFor(method) == AccessRole.NODE
            ? new StreamGuard(fromNodes, unary.contains(method), toNodes)
            : new StreamGuard(fromClients, unary.contains(method), toClients);
      }
    };
  }

  /** Twice what an intake lets in, so that callers who announce their requests seldom meet it. */
  private static long roomForClients(Routes routes) {
    long intakeBytes =
        routes.all().stream()
            .mapToLong(Routes.Route::arrivingBytes)
            .filter(bytes -> bytes < Long.MAX_VALUE)
            .max()
            .orElse(0);
    long least = 2L * Limits.MAX_REQUEST_BYTES;
    return Math.max(Math.min(least + 2 * intakeBytes, BufferShares.ARRIVING), least);
  }

  /**
   * Called in one of a guarded call's callbacks. The result tells how much of its request is here.
   */
  static LongSupplier arrivalOfCurrent() {
    StreamGuard guard = Objects.requireNonNull(CURRENT.get());
    return guard.ownBytes::get;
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
    if (guard != null && reply instanceof TrackedReply) {
      reply.thenAccept(message -> guard.countIfLarge(sent, message));
    } else if (guard != null) {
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
    if (own > TINY_BYTES && !over) {
      arriving.add(this, own - bytes > TINY_BYTES ? bytes : own);
    }
    if (over) {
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
    over = true;
    release();
  }

  /** For a reply that its handler does not count, such as a listing or a batch of refusals. */
  private void countUntil(CompletableFuture<Boolean> sent, @Nullable Object reply) {
    long bytes = UnsentReplies.bytesHeldBy(reply);
    // A shared stream may have any number of tiny ones.
    if (bytes > TINY_BYTES || !unary) {
      unsent.add(this, bytes);
      sent.thenRun(() -> unsent.remove(this));
    }
  }

  /** Its handler counts it against the heap, which says nothing of the room outside it. */
  private void countIfLarge(CompletableFuture<Boolean> sent, @Nullable Object reply) {
    if (UnsentReplies.bytesHeldBy(reply) > 4 * TINY_BYTES) {
      countUntil(sent, reply);
    }
  }

  private void release() {
    if (ownBytes.getAndSet(0) > TINY_BYTES) {
      arriving.remove(this);
    }
  }

  void reset(String why) {
    over = true;
    Context.CancellableContext cancellable = call;
    if (cancellable != null) {
      cancellable.cancel(new TimeoutException(why));
    }
  }
}
