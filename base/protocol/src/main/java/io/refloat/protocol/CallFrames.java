package io.refloat.protocol;

import com.google.common.primitives.Bytes;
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
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameListenerDecorator;
import io.refloat.protocol.fairness.Connections;
import io.refloat.protocol.sockets.BigEndian;
import io.refloat.protocol.sockets.DirectSocket;
import io.refloat.protocol.sockets.FrameEnds;
import io.refloat.protocol.sockets.FrameEnds.Layout;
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
final class CallFrames extends Http2FrameListenerDecorator implements DirectSocket.Reader {
  static final Attributes.Key<CallFrames> OF_CONNECTION = Attributes.Key.create("call-frames");
  static final Metadata.Key<String> TOKEN =
      Metadata.Key.of("refloat-frames", Metadata.ASCII_STRING_MARSHALLER);

  /** The number of the empty frame by which a port says that it takes a stream's frames. */
  static final long OFFER = 0;

  /** Of the types that HTTP/2 leaves for private use. */
  private static final byte TYPE = (byte) 0xf7;

  private static final byte GOES_ON = 1;
  private static final int HEADER_BYTES = Http2CodecUtil.FRAME_HEADER_LENGTH;
  private static final int PREFIX_BYTES = 2 * Long.BYTES;
  static final int MOST_BYTES = Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE - PREFIX_BYTES;

  /** An answer may take a few frames in a row, as a block of a file does. */
  static final int MOST_BYTES_OF_AN_ANSWER = 4 * MOST_BYTES;

  /** Of frames that other threads have left for the connection's own. */
  private static final int MOST_QUEUED_BYTES = 256 << 10;

  /** Each answer that joins them copies those before it. */
  private static final int MOST_GATHERED_BYTES = 1 << 10;

  private static final byte[] NOTHING = {};

  /** One end of a stream. */
  interface Receiver {
    /** Called on the connection's thread. */
    void onFrame(CallFrames via, long number, ByteString message);
  }

  private final Channel channel;
  private final GrpcHttp2ConnectionHandler http2;
  private final Map<Long, Receiver> streams;
  private final boolean serves;
  private final DirectSocket socket;
  private final FrameEnds ends;
  private final AtomicInteger queuedBytes = new AtomicInteger();
  private final Runnable flush = this::flush;
  private volatile boolean isEnding;

  // Used only on the connection's thread.
  private @Nullable ChannelHandlerContext context;
  private boolean isFlushDue;

  /**
   * A port's answers of this turn, which are to share a system call and need no buffer of Netty's.
   */
  private byte[] gathered = NOTHING;

  private boolean isUnflushed;
  private boolean hasOpenedSocket;
  private @Nullable ByteString begun;

  private CallFrames(
      Channel channel, GrpcHttp2ConnectionHandler http2, Map<Long, Receiver> streams) {
    super(http2.decoder().frameListener());
    this.channel = channel;
    this.http2 = http2;
    this.streams = streams;
    serves = http2.connection().isServer();
    socket = DirectSocket.of(channel).prepare();
    ends =
        new FrameEnds(
            serves ? Layout.HTTP2_TO_A_PORT : Layout.HTTP2_TO_A_CALLER, channel.pipeline());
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

  boolean trySend(long token, long number, ByteString message) {
    return trySend(token, number, message, true);
  }

  /**
   * False, with nothing sent, if the message is large or the connection has a backlog.
   *
   * @param isLast whether no other is likely to follow in this turn, and share its system call
   */
  boolean trySend(long token, long number, ByteString message, boolean isLast) {
    if (message.size() > (serves ? MOST_BYTES_OF_AN_ANSWER : MOST_BYTES) || !channel.isWritable()) {
      return false;
    }
    EventLoop loop = channel.eventLoop();
    if (loop.inEventLoop()) {
      // A caller's loop sends before it wakes those whose answers made room for this.
      write(framesOf(token, number, message), isLast && (serves || loop instanceof CallerLoop));
      return true;
    }
    if (queuedBytes.get() > MOST_QUEUED_BYTES) {
      return false;
    }
    loop.execute(new Queued(framesOf(token, number, message), isLast));
    return true;
  }

  private final class Queued implements Runnable {
    private final byte[] frames;
    private final boolean isLast;

    Queued(byte[] frames, boolean isLast) {
      this.frames = frames;
      this.isLast = isLast;
      queuedBytes.addAndGet(heldBytes());
    }

    private int heldBytes() {
      return (int) UnsentReplies.BYTES_PER_REPLY + frames.length;
    }

    @Override
    public void run() {
      write(frames, queuedBytes.addAndGet(-heldBytes()) == 0 && isLast);
    }
  }

  /** Whether the other end has asked for a new connection, as before a certificate expires. */
  boolean isEnding() {
    return isEnding;
  }

  @Override
  public void onGoAwayRead(ChannelHandlerContext from, int lastStream, long code, ByteBuf why)
      throws Http2Exception {
    isEnding = true;
    super.onGoAwayRead(from, lastStream, code, why);
  }

  /** For the end of a stream, which would otherwise overtake its last frames. */
  void afterSending(Runnable action) {
    channel
        .eventLoop()
        .execute(
            () -> {
              flush();
              action.run();
            });
  }

  @Override
  public void onUnknownFrame(
      ChannelHandlerContext from, byte type, int stream, Http2Flags flags, ByteBuf payload) {
    if (type != TYPE || payload.readableBytes() < PREFIX_BYTES) {
      return;
    }
    if (!hasOpenedSocket) {
      hasOpenedSocket = true;
      socket.open(this);
    }
    take(ByteBufUtil.getBytes(payload), 0, payload.readableBytes(), flags.value());
  }

  @Override
  public boolean isBetweenFrames() {
    return ends.isBetweenFrames();
  }

  @Override
  public int takeFrames(byte[] bytes) {
    int at = 0;
    while (bytes.length - at >= HEADER_BYTES && bytes[at + 3] == TYPE) {
      int length = (int) BigEndian.read(bytes, at, 3);
      if (length < PREFIX_BYTES
          || length > PREFIX_BYTES + MOST_BYTES
          || length > bytes.length - at - HEADER_BYTES) {
        break;
      }
      take(bytes, at + HEADER_BYTES, length, bytes[at + 4]);
      at += HEADER_BYTES + length;
    }
    return at;
  }

  private void take(byte[] bytes, int at, int length, int flags) {
    Receiver receiver = streams.get(BigEndian.read(bytes, at, Long.BYTES));
    long number = BigEndian.read(bytes, at + Long.BYTES, Long.BYTES);
    ByteString piece =
        UnsafeByteOperations.unsafeWrap(bytes, at + PREFIX_BYTES, length - PREFIX_BYTES);
    ByteString message = begun == null ? piece : begun.concat(piece);
    boolean goesOn = !serves && flags == GOES_ON;
    if (goesOn || begun != null) {
      begun = goesOn ? message : null;
    }
    if (receiver != null && !goesOn) {
      receiver.onFrame(this, number, message);
    }
  }

  private void write(byte[] frames, boolean atOnce) {
    byte[] all = gathered.length == 0 ? frames : Bytes.concat(gathered, frames);
    if (serves && !atOnce && all.length <= MOST_GATHERED_BYTES && socket.canSend(all.length)) {
      gathered = all;
      flushAfterTurn();
    } else {
      gathered = NOTHING;
      pass(all, atOnce);
    }
  }

  private void pass(byte[] frames, boolean atOnce) {
    if (atOnce && socket.canSend(frames.length)) {
      socket.send(frames);
      return;
    }
    context = context == null ? channel.pipeline().context(http2) : context;
    if (context == null) {
      return; // the connection has closed, and its streams with it
    }
    try {
      context.write(channel.alloc().ioBuffer(frames.length).writeBytes(frames));
    } catch (OutOfMemoryError e) {
      afterSending(() -> Connections.cut(channel));
      return;
    }
    if (atOnce || channel.bytesBeforeUnwritable() <= 2 * MOST_BYTES) {
      context.flush();
    } else {
      isUnflushed = true;
      flushAfterTurn();
    }
  }

  private void flushAfterTurn() {
    if (!isFlushDue) {
      isFlushDue = true;
      channel.eventLoop().execute(flush);
    }
  }

  private static byte[] framesOf(long token, long number, ByteString message) {
    int size = message.size();
    int count = Math.max(size - 1, 0) / MOST_BYTES + 1;
    var frames = new byte[size + count * (HEADER_BYTES + PREFIX_BYTES)];
    for (int from = 0, at = 0; at < frames.length; from += MOST_BYTES) {
      int length = Math.min(size - from, MOST_BYTES);
      BigEndian.write(PREFIX_BYTES + length, frames, at, 3);
      frames[at + 3] = TYPE;
      frames[at + 4] = from + length < size ? GOES_ON : 0;
      BigEndian.write(token, frames, at + HEADER_BYTES, Long.BYTES);
      BigEndian.write(number, frames, at + HEADER_BYTES + Long.BYTES, Long.BYTES);
      at += HEADER_BYTES + PREFIX_BYTES;
      (count == 1 ? message : message.substring(from, from + length)).copyTo(frames, at);
      at += length;
    }
    return frames;
  }

  private void flush() {
    isFlushDue = false;
    if (gathered.length > 0) {
      write(NOTHING, true);
    }
    if (isUnflushed && context != null) {
      isUnflushed = false;
      context.flush();
    }
  }
}
