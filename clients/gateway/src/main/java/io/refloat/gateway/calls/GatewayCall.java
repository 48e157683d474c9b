package io.refloat.gateway.calls;

import static io.refloat.gateway.calls.CallStatuses.failure;

import com.google.protobuf.MessageLite;
import io.grpc.Attributes;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.internal.GrpcUtil;
import io.refloat.client.Table;
import io.refloat.environment.ComputeTurns;
import io.refloat.environment.Environment;
import io.refloat.environment.Signal;
import io.refloat.environment.Timeouts;
import io.refloat.gateway.calls.CallMemory.Reservation;
import io.refloat.protocol.CallerPings;
import io.refloat.protocol.Limits;
import io.refloat.protocol.RemoteCaller;
import io.refloat.protocol.access.OnBehalfOf;
import io.refloat.protocol.security.AccessControl;
import io.refloat.protocol.security.Proxies;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One call, from its first byte until its stream has closed. Its handler runs on a thread of its
 * own, and the methods here throw once the call has ended, which is how a handler is stopped.
 */
public final class GatewayCall implements RemoteCaller {
  private static final Context.Key<GatewayCall> CURRENT = Context.key("refloat-gateway-call");

  /** By which a caller without a certificate may give its name. */
  public static final Metadata.Key<String> NAME =
      Metadata.Key.of("refloat-caller", Metadata.ASCII_STRING_MARSHALLER);

  private static final Status LATE =
      Status.DEADLINE_EXCEEDED.withDescription("the call's deadline has passed");

  /** The stream's own objects, and a parked thread. */
  private static final int BYTES_OF_ANY_CALL = 8 << 10;

  /** A stream says that it is ready while less than this is queued. */
  private static final int QUEUED_WHILE_READY = 32 << 10;

  /** Some milliseconds. */
  private static final long STEPS_PER_TURN = 1 << 20;

  private final CallMemory.Account account;
  private final Reservation onStream;

  /**
   * For the request's copy on the heap. Paying for that as the bytes arrive keeps the network's
   * buffers to half of the calls' memory, below where the port closes whole connections.
   */
  private final Reservation forCopy;

  private final ComputeTurns turns;
  private final ClientLibrary library;
  private final boolean isRetry;
  private final PinCookie pinCookie;
  private final Environment environment;

  /** Raised when the stream has room, the ping is answered or the call ends. */
  private final Signal news;

  private final AtomicLong steps = new AtomicLong();
  private final CompletableFuture<Boolean> end = new CompletableFuture<>();
  private volatile Context.@Nullable CancellableContext context;
  private volatile OnBehalfOf caller = Proxies.ITSELF;
  private volatile Optional<Duration> timeout = Optional.empty();
  private volatile Duration callersClockAhead = Duration.ZERO;
  private final long beganNanos;
  private volatile @Nullable Status ended;
  private volatile @Nullable CallerPresence presence;

  // Guarded by this, since gRPC's calls are not safe to share.
  private @Nullable ServerCall<?, MessageLite> stream;
  private long sentBytes;
  private int lastResponseBytes;
  private boolean sentHeaders;
  private boolean beganChange;

  GatewayCall(CallMemory memory, ComputeTurns turns, Metadata headers, Environment environment) {
    this.turns = turns;
    library = ClientLibrary.of(headers);
    isRetry = LateAttempts.isRetry(headers);
    pinCookie = new PinCookie(headers);
    account = memory.open(this::evict);
    onStream = account.reserve();
    forCopy = account.reserve();
    this.environment = environment;
    news = new Signal(environment);
    beganNanos = environment.nanos();
  }

  /** The call for which gRPC has called on this thread. */
  static GatewayCall current() {
    return Objects.requireNonNull(CURRENT.get());
  }

  /** Takes over the call that this network thread has just been handed. */
  static GatewayCall accept(ServerCall<?, MessageLite> stream, Metadata headers) {
    GatewayCall call = current();
    synchronized (call) {
      call.stream = stream;
    }
    call.caller = AccessControl.caller().map(Proxies::naming).orElseGet(() -> namedIn(headers));
    if (call.caller.getName().length() > Limits.MAX_NAME_LENGTH) {
      call.finish(
          Status.INVALID_ARGUMENT.withDescription(
              "a caller's name has at most " + Limits.MAX_NAME_LENGTH + " characters"));
    }
    call.account.belongTo(AccessControl.whoMakes(stream), call.caller.getName());
    call.holdArriving(() -> call.onStream.admit(BYTES_OF_ANY_CALL));
    return call;
  }

  private static OnBehalfOf namedIn(Metadata headers) {
    String name = headers.get(NAME);
    return name == null ? Proxies.ITSELF : OnBehalfOf.newBuilder().setName(name).build();
  }

  /** Whatever is asked of the cluster for this call must be asked on behalf of this caller. */
  public OnBehalfOf caller() {
    return caller;
  }

  ClientLibrary library() {
    return library;
  }

  /**
   * How far the caller's clock is ahead of this machine's. Zero if they agree, or it is unknown.
   */
  public Duration callersClockAhead() {
    return callersClockAhead;
  }

  /** An empty reservation, which its user closes. */
  public Reservation reserve() {
    return account.reserve();
  }

  /** Whether a call that can choose how much it holds should hold little. */
  public boolean isMemoryShort() {
    return account.isMemoryShort();
  }

  public void checkAlive() {
    Status status = ended;
    if (status != null) {
      throw status.asRuntimeException();
    }
  }

  /** Waits for fresh proof that the caller has not given up. */
  public void awaitCaller() {
    while (!isWaiting()) {
      checkAlive();
      stallWhile(news::await);
    }
  }

  /** Whether there is such proof now. */
  @Override
  public boolean isWaiting() {
    return presence().isShown();
  }

  @Override
  public OptionalLong waitedAtNanos() {
    return OptionalLong.of(presence().askedNanos());
  }

  @Override
  public void askAgain(Runnable onAnswer) {
    presence().askNow(onAnswer);
  }

  @Override
  public OptionalLong retriedAtNanos() {
    return isRetry ? OptionalLong.of(beganNanos) : OptionalLong.empty();
  }

  private CallerPresence presence() {
    CallerPresence known = presence;
    return known == null ? pingCaller() : known;
  }

  /** Comes before anything that has an effect. Until then the call may be told that it had none. */
  public void beginChange() {
    awaitCaller();
    // After a pause this thread may run before the timer does.
    if (timeLeft().filter(left -> !left.isPositive()).isPresent()) {
      finish(LATE);
    }
    synchronized (this) {
      checkAlive();
      beganChange = true;
    }
    account.grantFullPatience();
  }

  /** Begins to ping. A caller that has given up sent its reset before it could answer. */
  synchronized CallerPresence pingCaller() {
    CallerPresence known = presence;
    if (known == null) {
      Attributes connection = Objects.requireNonNull(stream).getAttributes();
      CallerPings pings = Objects.requireNonNull(connection.get(CallerPings.OF_CONNECTION));
      known = CallerPresence.watch(pings, end, news::raise, environment);
      presence = known;
    }
    return known;
  }

  /**
   * Pins a call to the table and families of the attempt that it resumes, and tells the next
   * attempt.
   */
  public Table pinAcrossAttempts(Table table) {
    return pinCookie.pin(table);
  }

  /** Completes when the call has ended, in whatever way. */
  public CompletableFuture<?> end() {
    return end;
  }

  /** Until its caller's deadline, if it has one. */
  public Optional<Duration> timeLeft() {
    return timeout.map(whole -> whole.minus(environment.since(beganNanos)));
  }

  /**
   * Notes computing whose length the caller can choose. Virtual threads are not preempted, so a few
   * costly filters would otherwise keep every other call from running.
   */
  public void compute(long moreSteps) {
    if (steps.addAndGet(moreSteps) >= STEPS_PER_TURN) {
      steps.set(0);
      stallWhile(turns::await);
    }
  }

  /** Waits until the caller has taken what was sent before. */
  void send(MessageLite response) {
    while (!trySend(response)) {
      stallWhile(news::await);
    }
  }

  private interface Wait {
    void run() throws InterruptedException;
  }

  private void stallWhile(Wait wait) {
    account.setStalled(true);
    try {
      wait.run();
    } catch (InterruptedException e) {
      throw failure(Status.UNAVAILABLE, "the gateway is stopping");
    }
    checkAlive();
    account.setStalled(false);
  }

  private synchronized boolean trySend(MessageLite response) {
    checkAlive();
    ServerCall<?, MessageLite> open = Objects.requireNonNull(stream);
    if (!sentHeaders) {
      open.sendHeaders(pinCookie.headers());
      sentHeaders = true;
    } else if (!open.isReady()) {
      return false;
    }
    account.noteTaken(lastResponseBytes);
    int bytes = response.getSerializedSize();
    lastResponseBytes = bytes;
    onStream.setTo(BYTES_OF_ANY_CALL + Math.min(sentBytes, QUEUED_WHILE_READY) + bytes);
    sentBytes += bytes;
    open.sendMessage(response);
    return true;
  }

  void noteWritable() {
    news.raise();
  }

  /** The copy of a request that has arrived is about to be made, and paid for by its maker. */
  void noteCopying() {
    forCopy.setTo(0);
  }

  /** The request is whole, so it is no longer the caller that the call waits for. */
  void noteArrived() {
    onStream.setTo(BYTES_OF_ANY_CALL);
    account.startAfresh();
  }

  /** Ends the call, unless it has ended. What is unsent stays counted until it has left. */
  void finish(Status status) {
    finish(status, new Metadata());
  }

  private void finish(Status status, Metadata trailers) {
    synchronized (this) {
      if (ended != null || stream == null) {
        return;
      }
      boolean notBegun =
          CallMemory.NO_MEMORY.equals(status.getDescription()) && !beganChange && !sentHeaders;
      ended = notBegun ? status.withDescription(CallMemory.NOT_BEGUN) : status;
      stream.close(ended, trailers);
    }
    end.complete(true);
    news.raise();
  }

  /** Takes the caller's timeout away from gRPC, which would end the call by a bare reset. */
  void takeTimeoutFrom(Metadata headers) {
    timeout = Optional.ofNullable(headers.get(GrpcUtil.TIMEOUT_KEY)).map(Duration::ofNanos);

    headers.discardAll(GrpcUtil.TIMEOUT_KEY);
  }

  void compareClocks(Metadata headers) {
    long began = LateAttempts.beganMicros(headers);
    var ahead = Duration.of(began - environment.wallMicros(), ChronoUnit.MICROS);
    if (began >= 0 && ahead.abs().compareTo(Timeouts.DEFAULT.clockSkew()) > 0) {
      callersClockAhead = ahead;
    }
  }

  /** Takes off the timeout what the call has spent on its way, or ends it if that is too much. */
  void countDelay(LateAttempts late, Metadata headers, Attributes connection) {
    try {
      timeout = timeout.map(whole -> late.timeLeft(whole, beganNanos, headers, connection));
    } catch (StatusRuntimeException e) {
      finish(e.getStatus(), Objects.requireNonNull(e.getTrailers()));
    }
  }

  void finishAtDeadline() {
    timeLeft()
        .ifPresent(
            time -> {
              Environment.Alarm alarm = environment.after(time, () -> finish(LATE));
              var _ = end.thenRun(alarm::cancel);
            });
  }

  /** Nothing is left but for the caller to read the end. */
  void noteHandled() {
    account.setStalled(true);
  }

  /** The status that it ended with. */
  Status.Code outcome() {
    return Objects.requireNonNullElse(ended, Status.UNKNOWN).getCode();
  }

  /**
   * First the call is ended with a status that clients try again after, which frees its rows. But
   * that status queues behind what is unsent, so the second time the stream is reset.
   */
  private void evict() {
    if (ended == null) {
      finish(Status.UNAVAILABLE.withDescription(CallMemory.NO_MEMORY));
      account.closeAllBut(onStream);
      account.setStalled(true);
    } else {
      // gRPC resets a stream only for a deadline that has passed.
      Objects.requireNonNull(context).cancel(new TimeoutException("the caller does not read"));
      onStream.close();
    }
  }

  boolean hasEnded() {
    return ended != null;
  }

  private void holdArriving(Runnable reserve) {
    try {
      reserve.run();
      account.setStalled(true);
    } catch (StatusRuntimeException e) {
      finish(e.getStatus());
    }
  }

  /** Sees the call before gRPC has gathered its request, and whichever way the stream closes. */
  ServerStreamTracer tracer() {
    return new ServerStreamTracer() {
      @Override
      public Context filterContext(Context given) {
        Context.CancellableContext cancellable = given.withCancellation();
        context = cancellable;
        return cancellable.withValue(CURRENT, GatewayCall.this);
      }

      @Override
      public void inboundWireSize(long bytes) {
        holdArriving(
            () -> {
              onStream.add(bytes);
              forCopy.add(bytes);
            });
      }

      @Override
      public void streamClosed(Status status) {
        if (ended == null) {
          ended = Status.CANCELLED;
        }
        onStream.close();
        forCopy.close();
        end.complete(true);
        news.raise();
      }
    };
  }
}
