package io.refloat.protocol;

import io.grpc.netty.GrpcHttp2ConnectionHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameListenerDecorator;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sends HTTP/2's PING, for which gRPC's server has no call. One is under way at a time, and all who
 * ask meanwhile share the next.
 */
final class Http2Pings extends Http2FrameListenerDecorator implements CallerPings {
  /** Unlike those of gRPC's own pings. */
  private static final long PAYLOAD = 0x5265666c6f6174L;

  private final ChannelPipeline pipeline;
  private final GrpcHttp2ConnectionHandler http2;

  // Guarded by this.
  private @Nullable CompletableFuture<Boolean> sent;
  private @Nullable CompletableFuture<Boolean> next;

  private Http2Pings(ChannelPipeline pipeline, GrpcHttp2ConnectionHandler http2) {
    super(http2.decoder().frameListener());
    this.pipeline = pipeline;
    this.http2 = http2;
  }

  /** Puts {@link #OF_CONNECTION} among the attributes of a connection that has yet to begin. */
  static void offer(ChannelPipeline pipeline, GrpcHttp2ConnectionHandler http2) {
    var pings = new Http2Pings(pipeline, http2);
    http2.decoder().frameListener(pings);
    Negotiators.attach(pipeline, OF_CONNECTION, pings);
  }

  @Override
  public synchronized CompletableFuture<?> ping() {
    if (next == null) {
      next = new CompletableFuture<>();
      if (sent == null) {
        pipeline.channel().eventLoop().execute(this::sendNext);
      }
    }
    return next;
  }

  private void sendNext() {
    synchronized (this) {
      if (sent != null || next == null) {
        return;
      }
      sent = next;
      next = null;
    }
    ChannelHandlerContext context = pipeline.context(http2);
    // Otherwise the connection has closed, and its calls with it.
    if (context != null) {
      http2.encoder().writePing(context, false, PAYLOAD, context.newPromise());
      context.flush();
    }
  }

  @Override
  public void onPingAckRead(ChannelHandlerContext context, long payload) throws Http2Exception {
    if (payload != PAYLOAD) {
      super.onPingAckRead(context, payload);
      return;
    }
    // Some clients put an answer ahead of the resets that they write with it.
    context.executor().execute(this::noteAnswer);
  }

  private void noteAnswer() {
    CompletableFuture<Boolean> answered;
    synchronized (this) {
      answered = sent;
      sent = null;
    }
    sendNext();
    if (answered != null) {
      answered.complete(true);
    }
  }
}
