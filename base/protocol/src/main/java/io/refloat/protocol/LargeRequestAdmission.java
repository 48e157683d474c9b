package io.refloat.protocol;

import com.google.common.primitives.Ints;
import com.google.protobuf.MessageLite;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the large requests that are still arriving for one method. gRPC gathers any number of them
 * side by side before a handler sees one, so a caller announces the size, and a call that there is
 * no room for is refused before its bytes are kept. Bulky writes {@linkplain QueuedWrites wait}
 * instead.
 *
 * <p>An announcement costs its caller nothing. So it counts in full only against its own
 * connection. Against others it counts for a moment, and as far as bytes have followed it. What is
 * let in meanwhile, the {@link StreamGuard} bounds.
 */
final class LargeRequestAdmission<Q, R> implements ServerCallHandler<Q, R> {
  private static final Metadata.Key<String> SIZE =
      Metadata.Key.of("refloat-request-bytes", Metadata.ASCII_STRING_MARSHALLER);

  /** A smaller request arrives in a few frames, and so is never held for long. */
  static final int LARGE_BYTES = 64 << 10;

  private static final int CLAIMED_PER_BYTE_ARRIVED = 8;
  private static final Duration CLAIM_LASTS = Duration.ofSeconds(1);

  private record Claim(Object connection, int bytes, LongSupplier arrived, long sinceNanos) {}

  private final ServerCallHandler<Q, R> handler;
  private final long limitBytes;

  // Guarded by this.
  private final Map<Object, Long> announcedByConnection = new HashMap<>();
  private final Set<Claim> recentClaims = new HashSet<>();

  LargeRequestAdmission(ServerCallHandler<Q, R> handler, long limitBytes) {
    this.handler = handler;
    this.limitBytes = limitBytes == Long.MAX_VALUE ? limitBytes : roomWithin(limitBytes);
  }

  /** At most half of the guard's, so that callers who announce their requests seldom meet it. */
  static long roomWithin(long limitBytes) {
    return Math.min(limitBytes, BufferShares.ARRIVING / 2);
  }

  /** Zero if nothing is. */
  static int announcedIn(Metadata headers) {
    String announced = headers.get(SIZE);
    return announced == null ? 0 : Objects.requireNonNullElse(Ints.tryParse(announced), 0);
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
    int bytes = announcedIn(headers);
    if (bytes < LARGE_BYTES || limitBytes == Long.MAX_VALUE) {
      return handler.startCall(call, headers);
    }
    Object connection =
        Objects.requireNonNull(call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR));
    var claim = new Claim(connection, bytes, StreamGuard.arrivalOfCurrent(), System.nanoTime());
    if (!tryAdd(claim)) {
      call.close(NoRoom.TO_ARRIVE, new Metadata());
      return new ServerCall.Listener<>() {};
    }
    return new Arrival(handler.startCall(call, headers), claim);
  }

  /** Judged by what came before, so that smaller requests cannot starve the largest. */
  private synchronized boolean tryAdd(Claim newcomer) {
    long claimed = announcedByConnection.getOrDefault(newcomer.connection, 0L);
    for (Iterator<Claim> recent = recentClaims.iterator(); recent.hasNext(); ) {
      Claim other = recent.next();
      if (newcomer.sinceNanos - other.sinceNanos > CLAIM_LASTS.toNanos()) {
        recent.remove();
      } else if (!other.connection.equals(newcomer.connection)) {
        claimed += Math.min(other.bytes, CLAIMED_PER_BYTE_ARRIVED * other.arrived.getAsLong());
      }
    }
    if (claimed >= limitBytes) {
      return false;
    }
    announcedByConnection.merge(newcomer.connection, (long) newcomer.bytes, Long::sum);
    recentClaims.add(newcomer);
    return true;
  }

  private synchronized void remove(Claim claim) {
    recentClaims.remove(claim);
    announcedByConnection.computeIfPresent(
        claim.connection, (connection, bytes) -> bytes == claim.bytes ? null : bytes - claim.bytes);
  }

  /** Holds its room until the handler has been given the request, or the call has ended. */
  private final class Arrival extends SimpleForwardingServerCallListener<Q> {
    private final long sinceNanos;
    private @Nullable Claim claim;

    Arrival(ServerCall.Listener<Q> listener, Claim claim) {
      super(listener);
      this.claim = claim;
      sinceNanos = claim.sinceNanos;
    }

    @Override
    public void onHalfClose() {
      Callers.afterUpload(Duration.ofNanos(System.nanoTime() - sinceNanos), super::onHalfClose);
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
      if (claim != null) {
        remove(claim);
        claim = null;
      }
    }
  }
}
