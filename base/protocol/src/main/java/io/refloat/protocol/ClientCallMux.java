package io.refloat.protocol;

import com.google.protobuf.ByteString;
import io.grpc.ClientCall;
import io.grpc.Deadline;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.refloat.environment.Environment;
import io.refloat.protocol.calls.Answered;
import io.refloat.protocol.calls.Asked;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The caller's end of a stream that calls share. The stream has a deadline like any call, somewhat
 * later than its first call's, and takes further calls only while that leaves them their whole
 * timeout. So no call needs a timer, and gRPC frees whatever waits at either end for a silent peer.
 */
final class ClientCallMux extends ClientCall.Listener<Answered> implements CallFrames.Receiver {
  /**
   * A timeout may be longer by one part in this many, which is also how long a stream takes calls.
   * With hundreds of servers, a client makes only a few calls a second on each stream.
   */
  private static final int LEEWAY = 2;

  /** Starved nodes call each other so seldom that each call would have a stream of its own. */
  private static final int MOST_STRETCH = 3;

  private final ClientCall<Asked, Answered> call;
  private final Deadline deadline;
  private final long token = Environment.system().random().nextLong();
  private final Map<Long, CallFrames.Receiver> streams;
  private final Runnable onFrame;
  private final Map<Long, CompletableFuture<ByteString>> unanswered = new ConcurrentHashMap<>();

  // Guarded by this, as is sending.
  private long asked;
  private boolean retired;
  private @Nullable CallFrames frames;
  private @Nullable Status failure;

  private ClientCallMux(
      ClientCall<Asked, Answered> call,
      Deadline deadline,
      Map<Long, CallFrames.Receiver> streams,
      Runnable onFrame) {
    this.streams = streams;
    this.onFrame = onFrame;
    this.call = call;
    this.deadline = deadline;
  }

  /** The deadline of a stream that is opened now for calls with this timeout. */
  static Deadline deadlineFor(MethodDescriptor<?, ?> method, Duration timeout) {
    return Deadline.after(withLeeway(method, timeout), TimeUnit.NANOSECONDS);
  }

  /**
   * Starts {@code call}, which lasts until {@code deadline} at least, and is among {@code streams}
   * until it ends.
   */
  static ClientCallMux open(
      ClientCall<Asked, Answered> call,
      Deadline deadline,
      Map<Long, CallFrames.Receiver> streams,
      Runnable onFrame) {
    var stream = new ClientCallMux(call, deadline, streams, onFrame);
    var headers = new Metadata();
    headers.put(CallFrames.TOKEN, Long.toString(stream.token));
    streams.put(stream.token, stream);
    call.start(stream, headers);
    call.request(Integer.MAX_VALUE);
    return stream;
  }

  /** Like {@link #ask}, but gives null, and sends nothing, if the call needs another stream. */
  synchronized @Nullable CompletableFuture<ByteString> tryAsk(
      MethodDescriptor<?, ?> method, ByteString request, Duration timeout) {
    long left = deadline.timeRemaining(TimeUnit.NANOSECONDS);
    boolean suits = left >= timeout.toNanos() && left <= withLeeway(method, timeout);
    return suits && !retired && failure == null ? ask(request) : null;
  }

  /** Sends a request. Not for a stream that has been retired. */
  synchronized CompletableFuture<ByteString> ask(ByteString request) {
    if (failure != null) {
      return CompletableFuture.failedFuture(failure.asRuntimeException());
    }
    var reply = new CompletableFuture<ByteString>();
    unanswered.put(++asked, reply);
    if (frames == null || !frames.trySend(token, asked, request)) {
      call.sendMessage(Asked.newBuilder().setNumber(asked).setRequest(request).build());
    }
    return reply;
  }

  /** Takes no more calls, and ends once those that it has are answered. Called at most once. */
  synchronized void retire() {
    retired = true;
    if (frames == null) {
      call.halfClose();
    } else {
      frames.afterSending(call::halfClose);
    }
  }

  @Override
  public void onFrame(CallFrames via, long number, ByteString message) {
    onFrame.run();
    CompletableFuture<ByteString> reply = unanswered.remove(number);
    if (reply != null) {
      reply.complete(message);
    } else if (number == CallFrames.OFFER) {
      synchronized (this) {
        frames = via;
      }
    }
  }

  @Override
  public void onMessage(Answered answer) {
    CompletableFuture<ByteString> reply = unanswered.remove(answer.getNumber());
    if (reply == null) {
      return;
    }
    if (answer.getCode() == Status.Code.OK.value()) {
      reply.complete(answer.getReply());
    } else {
      Status status =
          Status.fromCodeValue(answer.getCode()).withDescription(answer.getDescription());
      reply.completeExceptionally(status.asRuntimeException());
    }
  }

  /** A stream that never connected has carried nothing, so its failure is true of every call. */
  @Override
  public void onClose(Status status, Metadata trailers) {
    streams.remove(token);
    Status why = GrpcNetwork.failureOf(status);
    synchronized (this) {
      failure = why;
    }
    unanswered.values().forEach(reply -> reply.completeExceptionally(why.asRuntimeException()));
    unanswered.clear();
  }

  private static long withLeeway(MethodDescriptor<?, ?> method, Duration timeout) {
    long leeway = timeout.toNanos() / LEEWAY;
    long stretch = Math.min((long) Environment.system().slowdown(), MOST_STRETCH);
    return timeout.toNanos()
        + (stretch == 1 || CallStreams.isOfClients(method) ? leeway : stretch * leeway);
  }
}
