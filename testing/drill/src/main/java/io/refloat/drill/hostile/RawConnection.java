package io.refloat.drill.hostile;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.collect.Iterables;
import io.grpc.MethodDescriptor;
import io.refloat.protocol.Address;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/** Just enough of HTTP/2 to misbehave in ways that no library would. It never reads. */
final class RawConnection implements AutoCloseable {
  static final int FRAME_BYTES = 16 << 10;

  private static final String PREFACE = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
  private static final int DATA = 0;
  private static final int HEADERS = 1;
  private static final int SETTINGS = 4;
  private static final int END_STREAM = 1;
  private static final int END_HEADERS = 4;

  /** Before each message: whether it is compressed, and its length. */
  static final int PREFIX_BYTES = 5;

  private final Socket socket;
  private final DataOutputStream out;
  private int lastStream = -1;

  RawConnection(Address to) throws IOException {
    socket = new Socket(to.host(), to.port());
    out = new DataOutputStream(new BufferedOutputStream(TlsSockets.outputOf(socket), FRAME_BYTES));
    out.writeBytes(PREFACE);
    frame(SETTINGS, 0, 0, new byte[0]);
  }

  /** Sends a whole call, whose request must fit a frame. */
  void call(MethodDescriptor<?, ?> method, byte[] request) throws IOException {
    int stream = begin(method.getFullMethodName(), request.length);
    frame(DATA, END_STREAM, stream, request);
  }

  /** Opens a stream, says how long its first message is, and returns the stream's number. */
  int begin(String method, int messageBytes) throws IOException {
    return begin(method, messageBytes, List.of());
  }

  /** The same with more headers, each a name and a value. */
  int begin(String method, int messageBytes, List<List<String>> more) throws IOException {
    var headers = new ByteArrayOutputStream();
    List<List<String>> usual =
        List.of(
            List.of(":method", "POST"),
            List.of(":scheme", "http"),
            List.of(":path", "/" + method),
            List.of(":authority", "node"),
            List.of("content-type", "application/grpc"),
            List.of("te", "trailers"));
    for (List<String> header : Iterables.concat(usual, more)) {
      headers.write(0); // a literal, with its name spelled out
      for (String text : header) {
        headers.write(text.length());
        headers.write(text.getBytes(US_ASCII));
      }
    }
    lastStream += 2;
    frame(HEADERS, END_HEADERS, lastStream, headers.toByteArray());
    frame(DATA, 0, lastStream, ByteBuffer.allocate(PREFIX_BYTES).putInt(1, messageBytes).array());
    return lastStream;
  }

  /** Sends bytes of a message, with no regard for flow control. */
  void send(int stream, byte[] bytes) throws IOException {
    for (int at = 0; at < bytes.length; at += FRAME_BYTES) {
      frame(
          DATA, 0, stream, Arrays.copyOfRange(bytes, at, Math.min(at + FRAME_BYTES, bytes.length)));
    }
  }

  void frame(int type, int flags, int stream, byte[] payload) throws IOException {
    out.writeInt(payload.length << Byte.SIZE | type);
    out.writeByte(flags);
    out.writeInt(stream);
    out.write(payload);
    out.flush();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
