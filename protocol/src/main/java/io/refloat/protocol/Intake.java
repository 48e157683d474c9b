package io.refloat.protocol;

import com.google.common.primitives.Ints;
import com.google.protobuf.MessageLite;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.Status;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the large requests that are still arriving for one method. gRPC gathers any number of them
 * side by side before a handler sees one, so a caller announces the size, and a call that there is
 * no room for is refused before its bytes are kept.
 */
final class Intake<Q, R> implements ServerCallHandler<Q, R> {
  private static final Metadata.Key<String> SIZE =
      Metadata.Key.of("refloat-request-bytes", Metadata.ASCII_STRING_MARSHALLER);

  /** A smaller request arrives in a few frames, and so is never held for long. */
  static final int LARGE_BYTES = 64 << 10;

  private final ServerCallHandler<Q, R> handler;
  private final long limitBytes;
  private final AtomicLong arrivingBytes = new AtomicLong();

  Intake(ServerCallHandler<Q, R> handler, long limitBytes) {
    this.handler = handler;
    this.limitBytes = limitBytes;
  }

  /** The headers that announce a request. */
  static Metadata announce(Object request) {
    var headers = new Metadata();
    if (isLarge(request)) {
      headers.put(SIZE, Integer.toString(((MessageLite) request).getSerializedSize()));
    }
    return headers;
  }

  static boolean isLarge(Object request) {
    return request instanceof MessageLite message && message.getSerializedSize() >= LARGE_BYTES;
  }

  @Override
  public ServerCall.Listener<Q> startCall(ServerCall<Q, R> call, Metadata headers) {
    String announced = headers.get(SIZE);
    Integer bytes = announced == null ? null : Ints.tryParse(announced);
    if (bytes == null || bytes <= 0) {
      return handler.startCall(call, headers);
    }
    // Judged by what came before, so that smaller requests cannot starve the largest.
    if (arrivingBytes.getAndAdd(bytes) >= limitBytes) {
      arrivingBytes.addAndGet(-bytes);
      call.close(
          Status.RESOURCE_EXHAUSTED.withDescription("too many large requests are arriving"),
          new Metadata());
      return new ServerCall.Listener<>() {};
    }
    return new Arrival(handler.startCall(call, headers), bytes);
  }

  /** Holds its room until the handler has been given the request, or the call has ended. */
  private final class Arrival extends SimpleForwardingServerCallListener<Q> {
    private int heldBytes;

    Arrival(ServerCall.Listener<Q> listener, int bytes) {
      super(listener);
      this.heldBytes = bytes;
    }

    @Override
    public void onHalfClose() {
      super.onHalfClose();
      release();
    }

    @Override
    public void onCancel() {
      release();
      super.onCancel();
    }

    @Override
    public void onComplete() {
      release();
      super.onComplete();
    }

    private void release() {
      arrivingBytes.addAndGet(-heldBytes);
      heldBytes = 0;
    }
  }
}
