package io.refloat.protocol.sockets;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.IoEvent;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AttributeKey;
import io.refloat.protocol.fairness.Connections;
import io.refloat.protocol.sockets.DirectIoHandler.Scratch;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Passes whole frames between a connection's socket and the code that wants them. A connection that
 * carries a frame every few milliseconds has left the processor's caches by the next, and Netty's
 * way through its handlers and pools of buffers then costs more than the system call. Whatever is
 * not simple still takes that way: a backlog, part of a frame, an error and the end. Used only on
 * the connection's thread.
 */
public final class DirectSocket {
  private static final AttributeKey<DirectSocket> OF_CHANNEL = AttributeKey.valueOf("direct");

  /** Has the first look at what arrives. */
  public interface Reader {
    /** Whether the pipeline holds no part of a frame, so that the next byte begins one. */
    boolean isBetweenFrames();

    /**
     * Deals with whole frames at the start of {@code bytes}, which it may keep, and returns their
     * length. The pipeline gets the rest. Throws to end the connection.
     */
    int takeFrames(byte[] bytes) throws IOException;
  }

  private final Channel channel;

  /** Null where there is no epoll. */
  private @Nullable Handle handle;

  private @Nullable FrameEnds records;
  private @Nullable DirectTls tls;
  private @Nullable Reader reader;

  private DirectSocket(Channel channel) {
    this.channel = channel;
  }

  public static DirectSocket of(Channel channel) {
    var fresh = new DirectSocket(channel);
    return Objects.requireNonNullElse(channel.attr(OF_CHANNEL).setIfAbsent(fresh), fresh);
  }

  /** Called before anything has been read, and returns this. */
  public DirectSocket prepare() {
    records = new FrameEnds(FrameEnds.Layout.TLS, channel.pipeline());
    return this;
  }

  /** For a connection that was prepared, and whose handshakes are over. */
  public void open(Reader frames) {
    ChannelHandlerContext secure = channel.pipeline().context(SslHandler.class);
    tls = secure == null ? null : new DirectTls(secure, Objects.requireNonNull(records));
    reader = frames;
  }

  /** What to register with a loop in place of the channel's own handle. */
  EpollIoHandle joining(EpollIoHandle usual, Scratch scratch) {
    handle = new Handle(usual, scratch);
    return handle;
  }

  /** Whether so many bytes may be given to {@link #send} now. */
  public boolean canSend(int bytes) {
    if (reader == null
        || handle == null
        || bytes > (tls == null ? Scratch.BYTES : DirectTls.MOST_BYTES)) {
      return false;
    }
    ChannelOutboundBuffer unsent = channel.unsafe().outboundBuffer();
    return unsent != null && unsent.totalPendingWriteBytes() == 0;
  }

  /** What the socket has no room for is left to Netty, ahead of all later writes. */
  public void send(byte[] frames) {
    try {
      Objects.requireNonNull(handle).send(frames);
    } catch (SSLException | OutOfMemoryError e) {
      Connections.cut(channel);
    }
  }

  private ByteBuf copyOf(ByteBuffer bytes) {
    return channel.alloc().ioBuffer(bytes.remaining()).writeBytes(bytes);
  }

  private final class Handle implements EpollIoHandle {
    private final EpollIoHandle usual;
    private final Socket socket;
    private final Scratch scratch;

    Handle(EpollIoHandle usual, Scratch scratch) {
      this.usual = usual;
      this.scratch = scratch;
      socket = (Socket) usual.fd();
    }

    @Override
    public void handle(IoRegistration registration, IoEvent event) {
      Reader frames = reader;
      boolean isDone =
          frames != null
              && ((EpollIoEvent) event).ops().value() == EpollIoOps.EPOLLIN.value()
              && frames.isBetweenFrames()
              && (tls == null || tls.isBetweenRecords())
              && readAll(frames);
      if (!isDone && registration.isValid()) {
        usual.handle(registration, event);
      }
    }

    /** False if Netty must read too: there may be more, or the connection has ended. */
    private boolean readAll(Reader frames) {
      try {
        int count = socket.recvAddress(scratch.address, 0, Scratch.BYTES);
        if (count > 0 && tls != null) {
          takeRecords(tls, scratch.bytes.clear().limit(count), frames);
        } else if (count > 0) {
          ByteBuf rest = take(scratch.bytes.clear().limit(count), frames);
          if (rest != null) {
            channel.pipeline().fireChannelRead(rest).fireChannelReadComplete();
          }
        }
        return count >= 0 && count < Scratch.BYTES;
      } catch (IOException | RuntimeException | Error e) {
        reader = null;
        fail(e);
        return true;
      }
    }

    /** Gives what is left for the pipeline, if anything. The buffers are free for answers. */
    private @Nullable ByteBuf take(ByteBuffer arrived, Reader frames) throws IOException {
      var bytes = new byte[arrived.remaining()];
      arrived.get(bytes);
      int taken = frames.takeFrames(bytes);
      return taken < bytes.length && channel.isOpen()
          ? copyOf(ByteBuffer.wrap(bytes, taken, bytes.length - taken))
          : null;
    }

    private void takeRecords(DirectTls tls, ByteBuffer wire, Reader frames) throws IOException {
      ByteBuffer plain = scratch.emptyPlain();
      boolean goesOn = tls.open(wire, plain);
      var unopened = new byte[wire.remaining()];
      wire.get(unopened);
      ByteBuf rest = take(plain.flip(), frames);
      if (rest != null) {
        tls.context.fireChannelRead(rest);
      }
      if (goesOn && unopened.length > 0 && channel.isOpen()) {
        channel.pipeline().fireChannelRead(copyOf(ByteBuffer.wrap(unopened)));
      }
      if (rest != null || unopened.length > 0) {
        channel.pipeline().fireChannelReadComplete();
      }
      if (!goesOn) {
        Connections.cut(channel);
      }
    }

    /** Some bytes may be lost, so nothing after them can be read. */
    private void fail(Throwable cause) {
      try {
        if (cause instanceof IOException) {
          channel.pipeline().fireExceptionCaught(cause);
        } else {
          LoggerFactory.getLogger(DirectSocket.class).warn("Closing {}", channel, cause);
        }
      } finally {
        Connections.cut(channel);
      }
    }

    void send(byte[] frames) throws SSLException {
      ByteBuffer wire = scratch.bytes.clear();
      if (tls == null) {
        wire.put(frames);
      } else {
        tls.seal(scratch.emptyPlain().put(frames).flip(), wire);
      }
      int sent = sendFirst(wire.position());
      if (sent < wire.position()) {
        channel.unsafe().write(copyOf(wire.flip().position(sent)), channel.voidPromise());
        channel.unsafe().flush();
      }
    }

    private int sendFirst(int bytes) {
      try {
        return socket.sendAddress(scratch.address, 0, bytes);
      } catch (IOException e) {
        return 0; // Netty meets it again, and tells the connection's handlers
      }
    }

    @Override
    public FileDescriptor fd() {
      return socket;
    }

    @Override
    public void registered() {
      usual.registered();
    }

    @Override
    public void unregistered() {
      usual.unregistered();
    }

    @Override
    public void close() throws Exception {
      usual.close();
    }
  }
}
