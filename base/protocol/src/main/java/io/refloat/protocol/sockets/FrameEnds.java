package io.refloat.protocol.sockets;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.ssl.SslHandler;

/**
 * Follows the lengths of the frames that go to HTTP/2 or to TLS, neither of which says whether it
 * is in the middle of one. Used only on the connection's thread.
 */
public final class FrameEnds {
  private static final byte TLS_HANDSHAKE = 22;

  /** How a connection begins, and where a frame has its length. */
  public enum Layout {
    TLS(TLS_HANDSHAKE, 0, 3, 2, 5),
    HTTP2_TO_A_PORT('P', 24, 0, 3, 9),
    /** A port begins with its settings, which are short. */
    HTTP2_TO_A_CALLER(0, 0, 0, 3, 9);

    private final int firstByte;
    private final int prefaceBytes;
    private final int lengthAt;
    private final int lengthEnd;
    private final int headerBytes;

    Layout(int firstByte, int prefaceBytes, int lengthAt, int lengthBytes, int headerBytes) {
      this.firstByte = firstByte;
      this.prefaceBytes = prefaceBytes;
      this.lengthAt = lengthAt;
      lengthEnd = lengthAt + lengthBytes;
      this.headerBytes = headerBytes;
    }
  }

  private final Layout layout;
  private boolean hasBegun;

  /** Of the next frame's header. */
  private int bytesSeen;

  private int length;

  /** Until the current frame ends, once its length is known. */
  private int bytesLeft;

  /** For a connection that has yet to read anything. */
  public FrameEnds(Layout layout, ChannelPipeline pipeline) {
    this.layout = layout;
    bytesLeft = layout.prefaceBytes;
    pipeline.addFirst(new Watcher(false));
  }

  /** Never true of a connection that has begun as anything else. */
  public boolean isBetweenFrames() {
    return hasBegun && bytesLeft == 0 && bytesSeen == 0;
  }

  private void follow(ByteBuf bytes) {
    for (int at = bytes.readerIndex(), end = bytes.writerIndex(); at < end; ) {
      if (bytesLeft > 0) {
        int passed = Math.min(bytesLeft, end - at);
        bytesLeft -= passed;
        at += passed;
        continue;
      }
      int next = bytes.getUnsignedByte(at++);
      length = bytesSeen < layout.lengthAt ? 0 : (length << 8) | next;
      if (++bytesSeen == layout.lengthEnd) {
        bytesLeft = layout.headerBytes - layout.lengthEnd + length;
        bytesSeen = 0;
        length = 0;
      }
    }
  }

  private final class Watcher extends ChannelInboundHandlerAdapter {
    private final boolean isBehindTls;

    Watcher(boolean isBehindTls) {
      this.isBehindTls = isBehindTls;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      var bytes = (ByteBuf) message;
      if (bytes.isReadable()) {
        hasBegun = hasBegun || bytes.getByte(bytes.readerIndex()) == layout.firstByte;
        if (hasBegun) {
          follow(bytes);
        } else {
          leave(context.pipeline());
        }
      }
      context.fireChannelRead(bytes);
    }

    /** gRPC adds TLS when it sees fit, but before anything is read. */
    private void leave(ChannelPipeline pipeline) {
      ChannelHandlerContext tls = pipeline.context(SslHandler.class);
      if (tls != null && !isBehindTls && layout != Layout.TLS) {
        pipeline.addAfter(tls.name(), null, new Watcher(true));
      }
      pipeline.remove(this);
    }
  }
}
