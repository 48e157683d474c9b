package io.refloat.protocol.lanes;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.ssl.SslCompletionEvent;
import io.netty.handler.ssl.SslHandler;
import java.util.ArrayList;
import java.util.List;

/**
 * Tells a lane from HTTP/2 by an accepted connection's first byte, after any TLS. Until then it
 * keeps from gRPC the event on which that would begin, so gRPC never begins on a lane.
 */
final class LaneDoor extends ChannelInboundHandlerAdapter {
  private final LanePort port;
  private final List<Object> events = new ArrayList<>();

  LaneDoor(LanePort port) {
    this.port = port;
  }

  /** Stands before TLS, which gRPC adds when it sees fit, and puts the door behind it. */
  static final class BehindTls extends ChannelInboundHandlerAdapter {
    private final LanePort port;

    BehindTls(LanePort port) {
      this.port = port;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      ChannelPipeline pipeline = context.pipeline();
      pipeline.addAfter(pipeline.context(SslHandler.class).name(), null, new LaneDoor(port));
      pipeline.remove(this);
      context.fireChannelRead(bytes);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof SslCompletionEvent handshake && !handshake.isSuccess()) {
      context.fireUserEventTriggered(event);
    } else {
      events.add(event);
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    var bytes = (ByteBuf) message;
    if (!bytes.isReadable()) {
      bytes.release();
      return;
    }
    if (bytes.getByte(bytes.readerIndex()) == LaneFrames.GREETING) {
      context.pipeline().replace(this, null, new ServedLane(context.channel(), port));
    } else {
      events.forEach(context::fireUserEventTriggered);
      context.pipeline().remove(this);
    }
    context.fireChannelRead(bytes);
  }
}
