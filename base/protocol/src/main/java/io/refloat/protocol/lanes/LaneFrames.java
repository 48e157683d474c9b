package io.refloat.protocol.lanes;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.refloat.protocol.fairness.Connections;
import io.refloat.protocol.greeting.LaneEnd;
import io.refloat.protocol.sockets.BigEndian;
import io.refloat.protocol.sockets.DirectSocket;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One end of a lane's connection, which reads and writes its frames. */
abstract class LaneFrames extends ByteToMessageDecoder implements DirectSocket.Reader {
  private static final Logger log = LoggerFactory.getLogger(LaneFrames.class);

  static final byte GREETING = 'L';
  static final byte MESSAGE = 'M';
  static final byte END = 'E';

  /** The most that a frame may have, unless it is the request of a stream. */
  static final int SMALL_BYTES = 16 << 10;

  /** A peer that is unreachable for this long loses the lane, as it would a gRPC connection. */
  static final Duration PATIENCE = Duration.ofSeconds(20);

  private static final int HEADER_BYTES = 1 + Integer.BYTES;

  final Channel channel;
  private final DirectSocket socket;
  private boolean isAdmitted;
  private boolean isMoving;

  LaneFrames(Channel channel) {
    this.channel = channel;
    socket = DirectSocket.of(channel);
    setCumulator(COMPOSITE_CUMULATOR);
  }

  /**
   * Asked once a frame's header has come, and again after a {@link #moveTo move} that it begins.
   * Throws to end the connection.
   */
  abstract void admit(byte kind, int bytes) throws IOException;

  /** The payload may be kept. Throws to end the connection. */
  abstract void onFrame(byte kind, ByteString payload) throws IOException;

  /** Called once the lane is on the thread where it will stay. */
  final void settle() {
    socket.open(this);
  }

  /** The kernel watches the peer, so that an idle lane wakes no thread at either end. */
  final void watchPeer() {
    int halfTheSeconds = (int) PATIENCE.toSeconds() / 2;
    channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
    channel.config().setOption(EpollChannelOption.TCP_KEEPIDLE, halfTheSeconds);
    channel.config().setOption(EpollChannelOption.TCP_KEEPINTVL, 2);
    channel.config().setOption(EpollChannelOption.TCP_USER_TIMEOUT, (int) PATIENCE.toMillis());
  }

  @Override
  protected final void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused)
      throws IOException {
    if (!channel.isOpen()) {
      in.skipBytes(in.readableBytes());
    }
    if (isMoving || in.readableBytes() < HEADER_BYTES) {
      return;
    }
    byte kind = in.getByte(in.readerIndex());
    int bytes = in.getInt(in.readerIndex() + 1);
    if (!isAdmitted) {
      require(bytes >= 0, "a frame's length is negative");
      admit(kind, bytes);
      isAdmitted = !isMoving;
    }
    if (isAdmitted && in.readableBytes() - HEADER_BYTES >= bytes) {
      isAdmitted = false;
      var payload = new byte[bytes];
      in.skipBytes(HEADER_BYTES).readBytes(payload);
      onFrame(kind, UnsafeByteOperations.unsafeWrap(payload));
    }
  }

  @Override
  public final boolean isBetweenFrames() {
    return actualReadableBytes() == 0;
  }

  @Override
  public final int takeFrames(byte[] bytes) throws IOException {
    int at = 0;
    while (bytes.length - at >= HEADER_BYTES && (at == 0 || channel.isOpen())) {
      long length = BigEndian.read(bytes, at + 1, Integer.BYTES);
      if (length > bytes.length - at - HEADER_BYTES) {
        break;
      }
      admit(bytes[at], (int) length);
      onFrame(bytes[at], UnsafeByteOperations.unsafeWrap(bytes, at + HEADER_BYTES, (int) length));
      at += HEADER_BYTES + (int) length;
    }
    return at;
  }

  /** Called on the connection's thread. No frame is read until {@code then} has run on the new. */
  final void moveTo(EventLoop loop, Runnable then) {
    isMoving = true;
    channel
        .deregister()
        .addListener(
            left -> loop.register(channel).addListener(joined -> arrive(joined.isSuccess(), then)));
  }

  private void arrive(boolean hasJoined, Runnable then) {
    if (hasJoined && channel.isActive()) {
      isMoving = false;
      then.run();
      ChannelHandlerContext context = channel.pipeline().context(this);
      try {
        channelRead(context, channel.alloc().buffer(0));
      } catch (Exception e) {
        exceptionCaught(context, e);
      }
    } else {
      Connections.cut(channel);
      // A connection that closes between two threads is not taken apart by either.
      channel.pipeline().fireChannelInactive().fireChannelUnregistered();
    }
  }

  /** Called on the connection's thread. */
  final void send(byte kind, MessageLite message) {
    int bytes = message.getSerializedSize();
    try {
      if (socket.canSend(HEADER_BYTES + bytes)) {
        var frame = new byte[HEADER_BYTES + bytes];
        frame[0] = kind;
        BigEndian.write(bytes, frame, 1, Integer.BYTES);
        message.writeTo(CodedOutputStream.newInstance(frame, HEADER_BYTES, bytes));
        socket.send(frame);
      } else if (channel.isActive()) {
        channel
            .pipeline()
            .context(this)
            .writeAndFlush(encode(kind, message), channel.voidPromise());
      }
    } catch (IOException | OutOfMemoryError e) {
      Connections.cut(channel);
    }
  }

  private ByteBuf encode(byte kind, MessageLite message) throws IOException {
    int bytes = message.getSerializedSize();
    ByteBuf frame = channel.alloc().ioBuffer(HEADER_BYTES + bytes).writeByte(kind).writeInt(bytes);
    var out = CodedOutputStream.newInstance(frame.nioBuffer(HEADER_BYTES, bytes));
    message.writeTo(out);
    out.flush();
    return frame.writerIndex(HEADER_BYTES + bytes);
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    log.debug("The lane {} has broken: {}", channel, cause.toString());
    Connections.cut(channel);
  }

  static LaneEnd endOf(Status status) {
    String description = status.getDescription() == null ? "" : status.getDescription();
    return LaneEnd.newBuilder()
        .setCode(status.getCode().value())
        .setDescription(description.substring(0, Math.min(description.length(), SMALL_BYTES / 4)))
        .build();
  }

  static void require(boolean holds, String otherwise) throws IOException {
    if (!holds) {
      throw new IOException(otherwise);
    }
  }

  /** The result's bytes are views of the payload. */
  static <T> T parse(Parser<T> parser, ByteString payload) throws IOException {
    CodedInputStream input = payload.newCodedInput();
    input.enableAliasing(true);
    return parser.parseFrom(input);
  }

  @SuppressWarnings("unchecked") // a message's parser makes others of its kind
  static <T> Parser<T> parserOf(MethodDescriptor.Marshaller<T> marshaller) {
    T prototype = ((MethodDescriptor.PrototypeMarshaller<T>) marshaller).getMessagePrototype();
    return (Parser<T>) ((MessageLite) requireNonNull(prototype)).getParserForType();
  }
}
