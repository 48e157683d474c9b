package io.refloat.protocol;

import io.grpc.netty.GrpcHttp2ConnectionHandler;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameListenerDecorator;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Stream;
import io.refloat.protocol.fairness.Connections;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Sees the data that one connection hands to gRPC, to know how much of it is kept. Used only on the
 * connection's thread.
 */
final class InboundFrames extends Http2FrameListenerDecorator {
  private final InboundBuffers buffers;
  private final Http2Connection connection;
  private final Set<Integer> mayHaveUnread = new LinkedHashSet<>();

  private volatile boolean evicted;

  private InboundFrames(GrpcHttp2ConnectionHandler http2, InboundBuffers buffers) {
    super(http2.decoder().frameListener());
    this.buffers = buffers;
    connection = http2.connection();
  }

  static InboundFrames of(GrpcHttp2ConnectionHandler http2, InboundBuffers buffers) {
    var frames = new InboundFrames(http2, buffers);
    http2.setCumulator(buffers);
    http2.decoder().frameListener(frames);
    return frames;
  }

  /** Each stream has a window of its own, and gRPC puts no limit on them together. */
  long unreadBytes() {
    long bytes = 0;
    for (Iterator<Integer> ids = mayHaveUnread.iterator(); ids.hasNext(); ) {
      Http2Stream stream = connection.stream(ids.next());
      // What comes for a call that has been answered, or refused, is dropped.
      int unread =
          stream != null && stream.state().localSideOpen()
              ? connection.local().flowController().unconsumedBytes(stream)
              : 0;
      if (unread == 0) {
        ids.remove();
      }
      bytes += unread;
    }
    return bytes;
  }

  /** For any thread. What has been read, or soon will be, would be counted by nobody. */
  void takeNoMore() {
    evicted = true;
  }

  /** The error makes the reader skip all that follows. The caller is not told of it. */
  private void stopIfEvicted(ChannelHandlerContext context) throws Http2Exception {
    if (evicted) {
      Connections.cut(context.channel());
      throw Http2Exception.connectionError(Http2Error.NO_ERROR, "the connection held too much");
    }
  }

  @Override
  public void onHeadersRead(
      ChannelHandlerContext context,
      int stream,
      Http2Headers headers,
      int dependency,
      short weight,
      boolean exclusive,
      int padding,
      boolean last)
      throws Http2Exception {
    stopIfEvicted(context);
    super.onHeadersRead(context, stream, headers, dependency, weight, exclusive, padding, last);
  }

  @Override
  public int onDataRead(
      ChannelHandlerContext context, int stream, ByteBuf data, int padding, boolean last)
      throws Http2Exception {
    stopIfEvicted(context);
    mayHaveUnread.add(stream);
    ByteBuf copy = buffers.copyOf(context.alloc(), data);
    try {
      return super.onDataRead(context, stream, copy, padding, last);
    } finally {
      copy.release();
    }
  }
}
