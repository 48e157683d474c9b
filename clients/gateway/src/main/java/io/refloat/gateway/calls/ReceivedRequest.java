package io.refloat.gateway.calls;

import com.google.common.io.ByteStreams;
import com.google.common.primitives.Bytes;
import io.grpc.KnownLength;
import io.grpc.MethodDescriptor.Marshaller;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.refloat.gateway.calls.CallMemory.Reservation;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;

/** A request as plain bytes, which are paid for before they are read, and parsed only later. */
record ReceivedRequest(byte[] bytes, Reservation held) implements AutoCloseable {
  private static final int PIECE_BYTES = 64 << 10;

  /** If there is no room, it ends the call itself: gRPC would take an exception for a bug. */
  static final Marshaller<ReceivedRequest> MARSHALLER =
      new Marshaller<>() {
        @Override
        public InputStream stream(ReceivedRequest request) {
          throw new UnsupportedOperationException("a server sends no requests");
        }

        @Override
        public ReceivedRequest parse(InputStream wire) {
          GatewayCall call = GatewayCall.current();
          call.noteCopying();
          Reservation held = call.reserve();
          try {
            return new ReceivedRequest(read(wire, held), held);
          } catch (StatusRuntimeException e) {
            call.finish(e.getStatus());
          } catch (IOException e) {
            call.finish(Status.INVALID_ARGUMENT.withDescription("the request is damaged: " + e));
          }
          held.close();
          return new ReceivedRequest(new byte[0], held);
        }
      };

  private static byte[] read(InputStream wire, Reservation held) throws IOException {
    if (wire instanceof KnownLength) {
      held.add(wire.available());
      var bytes = new byte[wire.available()];
      ByteStreams.readFully(wire, bytes);
      return bytes;
    }
    // It is compressed, and may be a thousand times what has arrived.
    var pieces = new ArrayList<byte[]>();
    do {
      held.add(2 * PIECE_BYTES);
      pieces.add(wire.readNBytes(PIECE_BYTES));
    } while (pieces.getLast().length == PIECE_BYTES);
    byte[] bytes = Bytes.concat(pieces.toArray(byte[][]::new));
    held.setTo(bytes.length);
    return bytes;
  }

  @Override
  public void close() {
    held.close();
  }
}
