package io.refloat.protocol;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServerStreamTracer;
import io.grpc.netty.InternalProtocolNegotiators;
import io.grpc.netty.NettyServerBuilder;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.refloat.protocol.relay.RelayGrpc;
import io.refloat.protocol.relay.TunnelChunk;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Calls pile up in many sockets while a port's one thread is busy, and it holds each for ever. */
class StreamBurstTest {
  private static final int MOST_STREAMS = 200;
  private static final int MOST_BUFFER_BYTES = 2 << 20;
  private static final int FRAME_BYTES = 16 << 10;
  private static final int DATA = 0;
  private static final int HEADERS = 1;
  private static final int SETTINGS = 4;
  private static final int PING = 6;
  private static final int END_OF_HEADERS = 4;

  private final EventLoopGroup thread =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final List<Socket> sockets = new ArrayList<>();
  private final AtomicInteger held = new AtomicInteger();
  private final AtomicInteger mostHeld = new AtomicInteger();
  private final AtomicLong mostBufferBytes = new AtomicLong();
  private final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(true);
  private final Server server =
      NettyServerBuilder.forAddress(
              new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
              new ConnectionLimit(100, MOST_STREAMS, Long.MAX_VALUE, MOST_BUFFER_BYTES)
                  .around(InternalProtocolNegotiators.serverPlaintext()))
          .bossEventLoopGroup(thread)
          .workerEventLoopGroup(thread)
          .channelType(NioServerSocketChannel.class)
          .withChildOption(ChannelOption.ALLOCATOR, allocator)
          .addStreamTracerFactory(new BufferWatch())
          .permitKeepAliveWithoutCalls(true)
          .permitKeepAliveTime(0, TimeUnit.SECONDS)
          .directExecutor()
          .addService(
              ServerServiceDefinition.builder(RelayGrpc.SERVICE_NAME)
                  .addMethod(RelayGrpc.getTunnelMethod(), (call, headers) -> hold(call))
                  .build())
          .build()
          .start();

  StreamBurstTest() throws IOException {}

  @AfterEach
  void close() throws Exception {
    for (Socket socket : sockets) {
      socket.close();
    }
    server.shutdownNow().awaitTermination();
    thread.shutdownGracefully(0, 0, TimeUnit.SECONDS).get();
  }

  @Test
  void theStreamsOfClosedConnectionsCountUntilTheyAreLetGo() throws Exception {
    for (int caller = 0; caller < 20; caller++) {
      connect();
    }
    Socket modest = connect();

    sendWhileBusy(socket -> calls(socket.equals(modest) ? 1 : MOST_STREAMS / 2));

    assertThat(mostHeld.get()).isBetween(MOST_STREAMS, 2 * MOST_STREAMS);
    assertThat(answersPing(modest)).isTrue();
  }

  @Test
  void aConnectionThatIsToBeClosedBeginsNoMoreCalls() throws Exception {
    Socket greedy = connect();

    greedy.getOutputStream().write(calls(2 * MOST_STREAMS));

    assertThat(answersPing(greedy)).isFalse();
    assertThat(mostHeld).hasValue(MOST_STREAMS);
    Socket next = connect();
    next.getOutputStream().write(calls(MOST_STREAMS));
    assertThat(answersPing(next)).as("the room is free again").isTrue();
  }

  @Test
  void anUnfinishedRequestKeepsLittleMoreThanItsBytes() throws Exception {
    Socket caller = connect();

    caller.getOutputStream().write(unfinishedRequest(60));

    assertThat(answersPing(caller)).isTrue();
    assertThat(allocator.metric().usedDirectMemory())
        .isBetween(60L * FRAME_BYTES, 66L * FRAME_BYTES);
  }

  @Test
  void theBuffersOfClosedConnectionsCountUntilTheyAreLetGo() throws Exception {
    for (int caller = 0; caller < 90; caller++) {
      connect();
    }
    Socket modest = connect();

    sendWhileBusy(socket -> socket.equals(modest) ? calls(1) : unfinishedRequest(3));
    sendWhileBusy(socket -> socket.equals(modest) ? new byte[0] : moreOfIt(3));

    assertThat(mostBufferBytes.get()).isBetween(MOST_BUFFER_BYTES / 2L, 2L * MOST_BUFFER_BYTES);
    assertThat(answersPing(modest)).isTrue();
  }

  /** Returns once the port has read it all. */
  private void sendWhileBusy(Function<Socket, byte[]> bytes) throws Exception {
    var busy = new Semaphore(0);
    var done = new Semaphore(0);
    thread.execute(
        () -> {
          busy.release();
          done.acquireUninterruptibly();
        });
    busy.acquire();
    try {
      for (Socket socket : sockets) {
        sendUnlessClosed(socket, bytes.apply(socket));
      }
    } finally {
      done.release();
    }
    for (Socket socket : sockets) {
      answersPing(socket);
    }
  }

  private static void sendUnlessClosed(Socket socket, byte[] bytes) throws IOException {
    try {
      socket.getOutputStream().write(bytes);
    } catch (SocketException e) {
      // The port has hung up, as the next ping shows.
    }
  }

  private final class BufferWatch extends ServerStreamTracer.Factory {
    @Override
    public ServerStreamTracer newServerStreamTracer(String method, Metadata headers) {
      return new ServerStreamTracer() {
        @Override
        public void inboundWireSize(long bytes) {
          mostBufferBytes.accumulateAndGet(allocator.metric().usedDirectMemory(), Math::max);
        }
      };
    }
  }

  private ServerCall.Listener<TunnelChunk> hold(ServerCall<?, ?> call) {
    call.request(1);
    mostHeld.accumulateAndGet(held.incrementAndGet(), Math::max);
    return new ServerCall.Listener<>() {
      @Override
      public void onCancel() {
        held.decrementAndGet();
      }
    };
  }

  private Socket connect() throws IOException {
    var socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort());
    sockets.add(socket);
    socket.setTcpNoDelay(true);
    socket.getOutputStream().write("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(US_ASCII));
    socket.getOutputStream().write(frame(SETTINGS, 0, 0, new byte[0]));
    assertThat(answersPing(socket)).isTrue();
    return socket;
  }

  /** Returns once the port has read all that was sent before, or has hung up. */
  private static boolean answersPing(Socket socket) throws IOException {
    try {
      socket.getOutputStream().write(frame(PING, 0, 0, new byte[8]));
      var in = new DataInputStream(socket.getInputStream());
      for (byte[] head = in.readNBytes(9); head.length == 9; head = in.readNBytes(9)) {
        in.readNBytes(ByteBuffer.wrap(head).getInt() >>> 8);
        if (head[3] == PING && head[4] == 1) {
          return true;
        }
      }
      return false;
    } catch (SocketException e) {
      return false;
    }
  }

  /** The first call puts its headers into the connection's table, and the others refer to them. */
  private static byte[] calls(int count) {
    String[] headers = {
      ":method", "POST",
      ":scheme", "http",
      ":path", "/" + RelayGrpc.getTunnelMethod().getFullMethodName(),
      "content-type", "application/grpc",
      "te", "trailers"
    };
    var spelt = new ByteArrayOutputStream();
    for (int at = 0; at < headers.length; at++) {
      if (at % 2 == 0) {
        spelt.write(0x40);
      }
      spelt.write(headers[at].length());
      spelt.writeBytes(headers[at].getBytes(US_ASCII));
    }
    byte[] indexed = {(byte) 0xc2, (byte) 0xc1, (byte) 0xc0, (byte) 0xbf, (byte) 0xbe};
    var all = new ByteArrayOutputStream();
    for (int call = 0; call < count; call++) {
      byte[] block = call == 0 ? spelt.toByteArray() : indexed;
      all.writeBytes(frame(HEADERS, END_OF_HEADERS, 2 * call + 1, block));
    }
    return all.toByteArray();
  }

  /** One call, and so many full frames of a larger message. */
  private static byte[] unfinishedRequest(int frames) {
    byte[] first = ByteBuffer.allocate(FRAME_BYTES).putInt(1, 2 << 20).array();
    return Bytes.concat(calls(1), frame(DATA, 0, 1, first), moreOfIt(frames - 1));
  }

  private static byte[] moreOfIt(int frames) {
    byte[] one = frame(DATA, 0, 1, new byte[FRAME_BYTES]);
    return Bytes.concat(Collections.nCopies(frames, one).toArray(byte[][]::new));
  }

  private static byte[] frame(int type, int flags, int stream, byte[] body) {
    return ByteBuffer.allocate(9 + body.length)
        .putInt(body.length << 8 | type)
        .put((byte) flags)
        .putInt(stream)
        .put(body)
        .array();
  }
}
