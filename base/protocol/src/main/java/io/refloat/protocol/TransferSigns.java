package io.refloat.protocol;

import io.grpc.netty.GrpcHttp2ConnectionHandler;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameListenerDecorator;
import java.time.Duration;

/**
 * Shows a caller that large messages are passing on a connection, however slowly. It sees the
 * frames of a reply for itself. Its requests vanish into buffers, so the port sends HTTP/2's PING
 * while they arrive, which also satisfies gRPC's keep-alive. Used only on the connection's thread.
 */
final class TransferSigns extends Http2FrameListenerDecorator {
  /** Unlike those of any other pings. */
  private static final long PAYLOAD = 0x41727269766573L;

  private static final int LARGE_FRAME_BYTES = 4 << 10;

  /** Well within the silence after which a caller looks for another connection. */
  private static final long NANOS_BETWEEN_PINGS = Duration.ofMillis(200).toNanos();

  private final GrpcHttp2ConnectionHandler http2;
  private final Runnable onProgress;
  private long pingedNanos = System.nanoTime();

  private TransferSigns(GrpcHttp2ConnectionHandler http2, Runnable onProgress) {
    super(http2.decoder().frameListener());
    this.http2 = http2;
    this.onProgress = onProgress;
  }

  /** For a port's end of a connection that has yet to begin. */
  static void give(GrpcHttp2ConnectionHandler http2) {
    watch(http2, () -> {});
  }

  /** For the caller's end. */
  static void watch(GrpcHttp2ConnectionHandler http2, Runnable onProgress) {
    http2.decoder().frameListener(new TransferSigns(http2, onProgress));
  }

  @Override
  public int onDataRead(
      ChannelHandlerContext context, int stream, ByteBuf data, int padding, boolean isLast)
      throws Http2Exception {
    if (data.readableBytes() >= LARGE_FRAME_BYTES) {
      if (http2.connection().isServer()) {
        pingIfDue(context);
      } else {
        onProgress.run();
      }
    }
    return super.onDataRead(context, stream, data, padding, isLast);
  }

  @Override
  public void onPingRead(ChannelHandlerContext context, long payload) throws Http2Exception {
    if (payload == PAYLOAD) {
      onProgress.run();
    }
    super.onPingRead(context, payload);
  }

  @Override
  public void onPingAckRead(ChannelHandlerContext context, long payload) throws Http2Exception {
    if (payload != PAYLOAD) {
      super.onPingAckRead(context, payload);
    }
  }

  /** The connection is flushed at the end of each read. */
  private void pingIfDue(ChannelHandlerContext context) {
    long now = System.nanoTime();
    if (now - pingedNanos >= NANOS_BETWEEN_PINGS && context.channel().isWritable()) {
      pingedNanos = now;
      http2.encoder().writePing(context, false, PAYLOAD, context.newPromise());
    }
  }
}
