package io.refloat.protocol;

import io.grpc.netty.GrpcHttp2ConnectionHandler;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2ConnectionAdapter;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Stream;

/**
 * Keeps a port from telling a caller that its call was cancelled. gRPC resets a stream with CANCEL
 * whatever its reason, and has no setting for that. Google's Node client takes CANCEL for its own
 * doing, and ends a scan as if it were whole. After INTERNAL_ERROR, Google's clients go on from
 * their last row. REFUSED_STREAM would be wrong: it says that a change was not made.
 */
final class ForeignResets extends ChannelOutboundHandlerAdapter {
  private static final int TYPE_OFFSET = 3;

  /** Of the frame that is being written, whose payload may come in other buffers. */
  private int bytesLeft;

  /** Joins at the first stream, when TLS is in its place and no frame is half written. */
  static void watch(ChannelPipeline pipeline, GrpcHttp2ConnectionHandler http2) {
    http2
        .connection()
        .addListener(
            new Http2ConnectionAdapter() {
              private boolean joined;

              @Override
              public void onStreamAdded(Http2Stream stream) {
                if (!joined) {
                  joined = true;
                  pipeline.addBefore(pipeline.context(http2).name(), null, new ForeignResets());
                }
              }
            });
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    if (message instanceof ByteBuf frames) {
      recode(frames);
    }
    var unused = context.write(message, promise);
  }

  /** Netty never cuts a frame's header, or a reset. */
  private void recode(ByteBuf frames) {
    int at = frames.readerIndex() + bytesLeft;
    while (at < frames.writerIndex()) {
      int payload = at + Http2CodecUtil.FRAME_HEADER_LENGTH;
      if (frames.getByte(at + TYPE_OFFSET) == Http2FrameTypes.RST_STREAM
          && frames.getInt(payload) == Http2Error.CANCEL.code()) {
        frames.setInt(payload, (int) Http2Error.INTERNAL_ERROR.code());
      }
      at = payload + frames.getUnsignedMedium(at);
    }
    bytesLeft = at - frames.writerIndex();
  }
}
