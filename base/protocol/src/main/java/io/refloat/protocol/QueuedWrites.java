package io.refloat.protocol;

import com.google.common.primitives.Ints;
import io.grpc.Context;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.Status;
import io.refloat.environment.Environment;
import io.refloat.protocol.data.Change;
import io.refloat.protocol.data.WriteRequest;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;

/**
 * How a write waits in a {@link BulkyWriteQueue}, like HTTP's {@code Expect: 100-continue}. Its
 * caller sends only headers, and the request once the port has answered with its own. Flow control
 * could not hold the request back, since each stream may send megabytes unasked.
 */
final class QueuedWrites<Q, R> implements ServerCallHandler<Q, R> {
  private static final Metadata.Key<String> WAITS =
      Metadata.Key.of("refloat-waits-millis", Metadata.ASCII_STRING_MARSHALLER);

  private static final Metadata.Key<String> OFFER =
      Metadata.Key.of("refloat-has-queue", Metadata.ASCII_STRING_MARSHALLER);

  /** Well within {@link Limits#CALL_TIMEOUT}, after which a silent call counts as lost. */
  private static final int MOST_WAIT_MILLIS = 2_000;

  private final ServerCallHandler<Q, R> handler;
  private final ServerCallHandler<Q, R> ofOthers;
  private final BulkyWriteQueue queue;

  /** {@code ofOthers} gets the calls that do not wait. */
  QueuedWrites(
      ServerCallHandler<Q, R> handler, ServerCallHandler<Q, R> ofOthers, long intakeBytes) {
    this.handler = handler;
    this.ofOthers = ofOthers;
    long roomBytes = LargeRequestAdmission.roomWithin(intakeBytes);
    // The last upload that is let in may be of the largest size, and must not meet the guard.
    long bufferBytes = StreamGuard.roomForClients(roomBytes) - Limits.MAX_REQUEST_BYTES;
    queue = new BulkyWriteQueue(roomBytes, bufferBytes, Environment.system());
  }

  /** Batches of small changes are held back by their credit, and are spared the round trip. */
  static boolean isBulky(WriteRequest write) {
    return write.getSerializedSize() >= Limits.BULKY_REQUEST_BYTES
        && write.getChangesList().stream()
            .anyMatch(change -> change.getSerializedSize() >= Limits.BULKY_REQUEST_BYTES);
  }

  /** A port ends each bulky call with this offer, and only then does a caller wait for it. */
  static boolean isOfferedIn(Metadata trailers) {
    return trailers.containsKey(OFFER);
  }

  /** The wait ends well before any change's timeout, which then finds it refused, and not sent. */
  static Metadata announce(WriteRequest request) {
    int millis = MOST_WAIT_MILLIS;
    for (Change change : request.getChangesList()) {
      millis =
          change.getTimeoutMillis() > 0 ? Math.min(millis, change.getTimeoutMillis() / 2) : millis;
    }
    Metadata headers = LargeRequestAdmission.announce(request);
    headers.put(WAITS, Integer.toString(millis));
    return headers;
  }

  /** gRPC keeps a unary call's headers back until its message follows. The wire is the same. */
  static <Q, R> MethodDescriptor<Q, R> forCaller(MethodDescriptor<Q, R> method) {
    return method.toBuilder().setType(MethodDescriptor.MethodType.CLIENT_STREAMING).build();
  }

  /** Likewise. */
  static <Q, R> MethodDescriptor<Q, R> forPort(MethodDescriptor<Q, R> method) {
    return method.toBuilder().setType(MethodDescriptor.MethodType.SERVER_STREAMING).build();
  }

  @Override
  public ServerCall.Listener<Q> startCall(ServerCall<Q, R> call, Metadata headers) {
    int bytes = LargeRequestAdmission.announcedIn(headers);
    if (bytes < Limits.BULKY_REQUEST_BYTES) {
      return ofOthers.startCall(call, headers);
    }
    String waits = headers.get(WAITS);
    Integer millis = waits == null ? null : Ints.tryParse(waits);
    if (millis == null) {
      return ofOthers.startCall(offering(call), headers);
    }
    var queued = new QueuedCall(offering(call), bytes);
    ServerCall.Listener<Q> listener = queued.watching(handler.startCall(queued, headers));
    queued.turn.waitFor(Duration.ofMillis(Ints.constrainToRange(millis, 0, MOST_WAIT_MILLIS)));
    return listener;
  }

  private ServerCall<Q, R> offering(ServerCall<Q, R> call) {
    return new SimpleForwardingServerCall<>(call) {
      @Override
      public void close(Status status, Metadata trailers) {
        trailers.put(OFFER, "1");
        super.close(status, trailers);
      }
    };
  }

  /** The queue speaks to it from any thread, and gRPC's calls are not safe to share. */
  private final class QueuedCall extends SimpleForwardingServerCall<Q, R>
      implements BulkyWriteQueue.Waiter {
    final BulkyWriteQueue.Turn turn;
    private final long sinceNanos = System.nanoTime();
    private final LongSupplier arriving = StreamGuard.arrivalOfCurrent();
    private final AtomicBoolean hasEnded = new AtomicBoolean();
    private volatile boolean isWhole;

    // Guarded by this.
    private boolean hasSentHeaders;
    private boolean isClosed;

    QueuedCall(ServerCall<Q, R> call, int bytes) {
      super(call);
      Object connection =
          Objects.requireNonNull(call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR));
      turn = queue.turnOf(connection, bytes, this);
    }

    @Override
    public void goAhead() {
      sendHeaders(new Metadata());
    }

    @Override
    public void askAgain() {
      // A caller that did not wait may be answered by now, and must not be told that it was not.
      if (!isWhole) {
        close(NoRoom.TO_ARRIVE, new Metadata());
      }
    }

    @Override
    public long arrivedBytes() {
      return isWhole ? Long.MAX_VALUE : arriving.getAsLong();
    }

    @Override
    public synchronized void sendHeaders(Metadata headers) {
      if (!hasSentHeaders && !isClosed) {
        hasSentHeaders = true;
        super.sendHeaders(headers);
      }
    }

    @Override
    public void close(Status status, Metadata trailers) {
      synchronized (this) {
        if (isClosed) {
          return;
        }
        isClosed = true;
        super.close(status, trailers);
      }
      end(NoRoom.isWhy(status));
    }

    private void end(boolean lackedRoom) {
      if (!hasEnded.getAndSet(true)) {
        turn.end(lackedRoom);
      }
    }

    ServerCall.Listener<Q> watching(ServerCall.Listener<Q> listener) {
      return new SimpleForwardingServerCallListener<>(listener) {
        @Override
        public void onHalfClose() {
          isWhole = true;
          Duration took = Duration.ofNanos(System.nanoTime() - sinceNanos);
          Context.current()
              .withValue(Callers.TURN, turn)
              .run(() -> Callers.afterUpload(took, super::onHalfClose));
        }

        @Override
        public void onCancel() {
          end(false);
          super.onCancel();
        }
      };
    }
  }
}
