package io.refloat.protocol;

import io.grpc.Context;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import io.refloat.environment.Environment;
import io.refloat.protocol.relay.RelayGrpc;
import io.refloat.protocol.security.AccessPolicy;
import io.refloat.protocol.security.AccessRole;
import java.net.InetSocketAddress;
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

  private static final long UNREAD_FRAME_BYTES = Runtime.getRuntime().maxMemory() / 32;

  private final HeldBytes arriving;
  private final HeldBytes unreadFrames;
  private final boolean unary;
  private final UnsentReplies unsent;
  private volatile Context.@Nullable CancellableContext call;
  private volatile boolean over;
  private volatile Object machine = "unknown";

  /** Used only on the connection's thread. */
  private long frameBytes;

  /** Of the message that is arriving. */
  private final AtomicLong ownBytes = new AtomicLong();

  private StreamGuard(
      HeldBytes arriving, HeldBytes unreadFrames, boolean unary, UnsentReplies unsent) {
    this.unreadFrames = unreadFrames;
    this.unsent = unsent;
    this.unary = unary;
    this.arriving = arriving;
  }

  /** What clients may call is counted apart, so that none can use up what nodes need. */
  static ServerStreamTracer.Factory factoryFor(
      Routes routes, List<ServerServiceDefinition> streaming) {
    return factoryFor(
        routes,
        streaming,
        new UnsentReplies(Math.min(UNSENT_BYTES, BufferShares.UNSENT_TO_CLIENTS)));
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
    var framesOfClients = new HeldBytes(UNREAD_FRAME_BYTES, complaint, Environment.system());
    var framesOfNodes = new HeldBytes(UNREAD_FRAME_BYTES, complaint, Environment.system());
    var toNodes = new UnsentReplies(UNSENT_BYTES);
    return new ServerStreamTracer.Factory() {
      @Override
      public ServerStreamTracer newServerStreamTracer(String method, Metadata headers) {
        return AccessPolicy.leastRoleFor(method) == AccessRole.NODE
            ? new StreamGuard(fromNodes, framesOfNodes, unary.contains(method), toNodes)
            : new StreamGuard(fromClients, framesOfClients, unary.contains(method), toClients);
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
    return roomForClients(intakeBytes);
  }

  static long roomForClients(long intakeBytes) {
    long least = 2L * Limits.MAX_REQUEST_BYTES;
    return Math.max(Math.min(least + 2 * intakeBytes, BufferShares.ARRIVING), least);
  }

  /**
   * Called in one of a guarded call's callbacks. The result tells how much of its request is here.
   */
  static LongSupplier arrivalOfCurrent() {
    return current().ownBytes::get;
  }

  /**
   * Called in one of a call's callbacks. The result is for the network to complete once {@code
   * reply} has been sent, and the call is reset if the handler abandons it first.
   */
  static CompletableFuture<Boolean> track(CompletableFuture<?> reply) {
    StreamGuard guard = CURRENT.get();
    if (guard == null) {
      return TrackedReply.sentOf(reply);
    }
    if (guard.unary) {
      guard.release();
    }
    CompletableFuture<Boolean> sent = TrackedReply.sentOf(reply);
    guard.resetIfAbandoned(reply, sent);
    unlessGone(reply, sent)
        .whenComplete((message, failure) -> guard.countUnsent(reply, message, sent));
    return sent;
  }

  /** Called in one of a guarded call's callbacks. */
  static StreamGuard current() {
    return Objects.requireNonNull(CURRENT.get());
  }

  void resetIfAbandoned(CompletableFuture<?> reply, CompletableFuture<Boolean> sent) {
    if (reply instanceof TrackedReply) {
      sent.thenAccept(
          gone -> {
            if (!gone) {
              reset("the caller did not take its reply");
            }
          });
    }
  }

  /**
   * Counts what {@code reply} has completed with, which is null for a failure, until it is sent.
   */
  void countUnsent(
      CompletableFuture<?> reply, @Nullable Object message, CompletableFuture<Boolean> sent) {
    if (TrackedReply.isCounted(reply)) {
      countIfLarge(sent, message);
    } else {
      countUntil(sent, message);
    }
  }

  /** Counts a frame that must wait to be read. False if the stream is over, and will read none. */
  boolean holdFrame(int bytes) {
    frameBytes += TINY_BYTES + bytes;
    if (frameBytes > UNREAD_FRAME_BYTES) {
      reset("too many requests are not read"); // the port's bound spares a stream that is alone
    } else if (!over) {
      unreadFrames.add(this, TINY_BYTES + bytes);
    }
    return !over;
  }

  /** All that were held have been read. */
  void releaseFrames() {
    frameBytes = 0;
    unreadFrames.remove(this);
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
    current().reset(why);
  }

  @Override
  public Context filterContext(Context context) {
    Context.CancellableContext cancellable = context.withCancellation();
    call = cancellable;
    return cancellable.withValue(CURRENT, this);
  }

  @Override
  public void serverCallStarted(ServerCallInfo<?, ?> info) {
    if (info.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR)
        instanceof InetSocketAddress from) {
      noteMachine(from.getAddress());
    }
  }

  void noteMachine(Object callers) {
    machine = callers;
  }

  Object machine() {
    return machine;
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
    if (!unary) {
      releaseFrames();
    }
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
