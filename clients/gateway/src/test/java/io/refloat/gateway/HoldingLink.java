package io.refloat.gateway;

import static io.netty.handler.codec.http2.Http2CodecUtil.FRAME_HEADER_LENGTH;
import static io.netty.handler.codec.http2.Http2FrameTypes.RST_STREAM;

import io.refloat.protocol.Address;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** A way to a gateway over TCP that can hold up what callers send, as a bad network does. */
final class HoldingLink implements AutoCloseable {
  private final ServerSocket port = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

  // Guarded by this.
  private final Map<Socket, ByteArrayOutputStream> held = new HashMap<>();
  private boolean holding;

  HoldingLink(Address gateway) throws IOException {
    start(
        () -> {
          while (true) {
            Socket caller = port.accept();
            var onward = new Socket(gateway.host(), gateway.port());
            start(() -> onward.getInputStream().transferTo(caller.getOutputStream()));
            start(() -> forward(caller, onward));
          }
        });
  }

  Address address() {
    return new Address(port.getInetAddress().getHostAddress(), port.getLocalPort());
  }

  synchronized void hold() {
    holding = true;
  }

  /** Delivers each connection's frames up to its first reset. Returns how many bytes those had. */
  synchronized int deliverAllBeforeTheResets() throws IOException {
    int delivered = 0;
    for (var connection : held.entrySet()) {
      byte[] frames = connection.getValue().toByteArray();
      int end = 0;
      while (end + FRAME_HEADER_LENGTH <= frames.length && frames[end + 3] != RST_STREAM) {
        int payload = ByteBuffer.wrap(frames).getInt(end) >>> Byte.SIZE;
        end = Math.min(frames.length, end + FRAME_HEADER_LENGTH + payload);
      }
      connection.getKey().getOutputStream().write(frames, 0, end);
      connection.getValue().reset();
      connection.getValue().write(frames, end, frames.length - end);
      delivered += end;
    }
    return delivered;
  }

  synchronized void release() throws IOException {
    for (var connection : held.entrySet()) {
      connection.getValue().writeTo(connection.getKey().getOutputStream());
    }
    held.clear();
    holding = false;
  }

  private boolean forward(Socket caller, Socket onward) throws IOException {
    try (caller;
        onward) {
      byte[] bytes = new byte[8192];
      for (int count; (count = caller.getInputStream().read(bytes)) > 0; ) {
        synchronized (this) {
          var to =
              holding
                  ? held.computeIfAbsent(onward, _ -> new ByteArrayOutputStream())
                  : onward.getOutputStream();
          to.write(bytes, 0, count);
        }
      }
      return true;
    }
  }

  private void start(Callable<?> task) {
    var _ = threads.submit(task);
  }

  @Override
  public void close() throws IOException {
    threads.shutdownNow();
    port.close();
  }
}
