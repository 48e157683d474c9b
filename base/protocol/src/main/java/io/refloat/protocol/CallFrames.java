package io.refloat.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.Attributes;
import io.grpc.Metadata;
import io.grpc.netty.GrpcHttp2ConnectionHandler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameListenerDecorator;
import io.refloat.protocol.fairness.Connections;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Carries the small messages of shared streams as extension frames of HTTP/2, past gRPC's framing,
 * queues and flow control. The stream itself is still gRPC's, and has the caller's role, the
 * deadline and the large messages. call_stream.proto has the format, and
 * journal/decisions/call-frames.md the reasons. There is one for each end of a connection. Safe to
 * use from any thread.
 */
final class CallFrames extends Http2FrameListenerDecorator {
  static final Attributes.Key<CallFrames> OF_CONNECTION = Attributes.Key.create("call-frames");
  static final Metadata.Key<String> TOKEN =
      Metadata.Key.of("refloat-frames", Metadata.ASCII_STRING_MARSHALLER);

  /** The number of the empty frame by which a port says that it takes a stream's frames. */
  static final long OFFER = 0;

  /** Of the types that HTTP/2 leaves for private use. */
  private static final byte TYPE = (byte) 0xf7;

  private static final Http2Flags NO_FLAGS = new Http2Flags();
  private static final Http2Flags GOES_ON = new Http2Flags((short) 1);
  private static final int PREFIX_BYTES = 2 * Long.BYTES;
  static final int MOST_BYTES = Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE - PREFIX_BYTES;

  /** An answer may take a few frames in a row, as a block of a file does. */
  static final int MOST_BYTES_OF_AN_ANSWER = 4 * MOST_BYTES;

  /** Of frames that other threads have left for the connection's own. */
  private static final int MOST_QUEUED_BYTES = 256 << 10;

  /** One end of a stream. */
  interface Receiver {
    /** Called on the connection's thread. */
    void onFrame(CallFrames via, long number, ByteString message);
  }

  private final Channel channel;
  private final GrpcHttp2ConnectionHandler http2;
  private final Map<Long, Receiver> streams;
  private final boolean serves;
  private final AtomicInteger queuedBytes = new AtomicInteger();
  private final Runnable flush = this::flush;

  // Used only on the connection's thread.
  private @Nullable ChannelHandlerContext context;
  private boolean isFlushDue;
  private ByteString begun = ByteString.EMPTY;

  private CallFrames(
      Channel channel, GrpcHttp2ConnectionHandler http2, Map<Long, Receiver> streams) {
    super(http2.decoder().frameListener());
    this.channel = channel;
    this.http2 = http2;
    this.streams = streams;
    serves = http2.connection().isServer();
  }

  /** Puts {@link #OF_CONNECTION} among the attributes of a connection that has yet to begin. */
  static void serve(ChannelPipeline pipeline, GrpcHttp2ConnectionHandler http2) {
    var frames = new CallFrames(pipeline.channel(), http2, new ConcurrentHashMap<>());
    http2.decoder().frameListener(frames);
    Negotiators.attach(pipeline, OF_CONNECTION, frames);
  }

  /**
   * A caller learns a stream's connection only from the offer, so all share its {@code streams}.
   */
  static void call(
      ChannelPipeline pipeline, GrpcHttp2ConnectionHandler http2, Map<Long, Receiver> streams) {
    http2.decoder().frameListener(new CallFrames(pipeline.channel(), http2, streams));
  }

  void offer(long token, Receiver stream) {
    streams.put(token, stream);
    trySend(token, OFFER, ByteString.EMPTY);
  }

  void forget(long token, Receiver stream) {
    streams.remove(token, stream);
  }

  /** False, with nothing sent, if the message is large or the connection has a backlog. */
  boolean trySend(long token, long number, ByteString message) {
    if (message.size() > (serves ? MOST_BYTES_OF_AN_ANSWER : MOST_BYTES) || !channel.isWritable()) {
      return false;
    }
    if (channel.eventLoop().inEventLoop()) {
      write(token, number, message);
      if (context != null && channel.eventLoop() instanceof CallerLoop) {
        context.flush(); // before that loop wakes the callers whose answers made room for this
      }
      return true;
    }
    int held = (int) UnsentReplies.BYTES_PER_REPLY + message.size();
    if (queuedBytes.get() > MOST_QUEUED_BYTES) {
      return false;
    }
    queuedBytes.addAndGet(held);
    afterSending(
        () -> {
          queuedBytes.addAndGet(-held);
          write(token, number, message);
        });
    return true;
  }

  /** For the end of a stream, which would otherwise overtake its last frames. */
  void afterSending(Runnable action) {
    channel.eventLoop().execute(action);
  }

  @Override
  public void onUnknownFrame(
      ChannelHandlerContext from, byte type, int stream, Http2Flags flags, ByteBuf payload) {
    if (type != TYPE || payload.readableBytes() < PREFIX_BYTES) {
      return;
    }
    Receiver receiver = streams.get(payload.readLong());
    long number = payload.readLong();
    ByteString message =
        begun.concat(UnsafeByteOperations.unsafeWrap(ByteBufUtil.getBytes(payload)));
    boolean goesOn = !serves && flags.equals(GOES_ON);
    begun = goesOn ? message : ByteString.EMPTY;
    if (receiver != null && !goesOn) {
      receiver.onFrame(this, number, message);
    }
  }

  private void write(long token, long number, ByteString message) {
    context = context == null ? channel.pipeline().context(http2) : context;
    if (context == null) {
      return; // the connection has closed, and its streams with it
    }
    try {
      context.write(framesOf(token, number, ByteViews.of(message)));
    } catch (OutOfMemoryError e) {
      afterSending(() -> Connections.cut(channel));
      return;
    }
    if (channel.bytesBeforeUnwritable() <= 2 * MOST_BYTES) {
      context.flush();
    } else if (!isFlushDue) {
      isFlushDue = true;
      afterSending(flush);
    }
  }

  private ByteBuf framesOf(long token, long number, ByteBuffer message) {
    int end = message.limit();
    int overhead = Http2CodecUtil.FRAME_HEADER_LENGTH + PREFIX_BYTES;
    int bytes = message.remaining();
    ByteBuf frames = channel.alloc().ioBuffer(bytes + overhead * (bytes / MOST_BYTES + 1));
    do {
      message.limit(Math.min(message.position() + MOST_BYTES, end));
      Http2Flags flags = message.limit() < end ? GOES_ON : NO_FLAGS;
      Http2CodecUtil.writeFrameHeader(frames, PREFIX_BYTES + message.remaining(), TYPE, flags, 0);
      frames.writeLong(token).writeLong(number).writeBytes(message);
    } while (message.limit() < end);
    return frames;
  }

  private void flush() {
    isFlushDue = false;
    if (context != null) {
      context.flush();
    }
  }
}
