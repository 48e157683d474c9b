package io.refloat.protocol.sockets;

import io.netty.channel.Channel;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.unix.Buffer;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Shows a loop's events to each connection's {@link DirectSocket}, before Netty sees them. */
public final class DirectIoHandler extends ForwardingIoHandler {
  /** The buffers through which a loop's small frames pass, in either direction. */
  static final class Scratch {
    static final int BYTES = 32 << 10;

    final ByteBuffer bytes = ByteBuffer.allocateDirect(BYTES);
    final long address = Buffer.memoryAddress(bytes);
    private @Nullable ByteBuffer plain;

    /** For the other side of TLS. An engine may want room for a whole record more than it fills. */
    ByteBuffer emptyPlain() {
      plain = plain != null ? plain : ByteBuffer.allocateDirect(2 * BYTES);
      return plain.clear();
    }
  }

  private @Nullable Scratch scratch;

  DirectIoHandler(IoHandler io) {
    super(io);
  }

  /** Without epoll its loops are Netty's own, and no socket is used directly. */
  public static IoHandlerFactory newFactory() {
    if (!Epoll.isAvailable()) {
      return NioIoHandler.newFactory();
    }
    IoHandlerFactory epoll = EpollIoHandler.newFactory();
    return loop -> new DirectIoHandler(epoll.newHandler(loop));
  }

  @Override
  public int run(IoHandlerContext turn) {
    return io.run(turn);
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    if (handle instanceof Channel.Unsafe ofChannel
        && ofChannel.voidPromise().channel() instanceof EpollSocketChannel channel) {
      scratch = scratch != null ? scratch : new Scratch();
      return io.register(DirectSocket.of(channel).joining((EpollIoHandle) handle, scratch));
    }
    return io.register(handle);
  }
}
