package io.refloat.protocol;

import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** The network's threads. Each set is made on first use, and shared by the process. */
final class EventLoops {
  private EventLoops() {}

  private static IoHandlerFactory handlers() {
    return PollingIoHandler.around(
        Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
  }

  /** For every connection that has none of the others. */
  static final class Common {
    static final EventLoopGroup GROUP =
        new MultiThreadIoEventLoopGroup(new DefaultThreadFactory("common-loop", true), handlers());

    /** Only accepts connections. */
    static final EventLoopGroup ACCEPTOR =
        new MultiThreadIoEventLoopGroup(1, new DefaultThreadFactory("acceptor", true), handlers());

    private Common() {}

    /** Blocks until each loop has done what was queued for it. */
    static void awaitTurn() {
      var turns = new ArrayList<CompletableFuture<?>>();
      GROUP.forEach(loop -> turns.add(CompletableFuture.runAsync(() -> {}, loop)));
      turns.forEach(CompletableFuture::join);
    }
  }

  /** Loops on which clients' requests arrive. */
  static final class Serving extends MultiThreadIoEventLoopGroup {
    static final Class<? extends Channel> OUTGOING =
        Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;

    private Serving(String name) {
      super(new DefaultThreadFactory(name, true), handlers());
    }
  }

  /** For a port's new connections and their handshakes, so that a storm of them delays no call. */
  static final class Arrivals {
    static final EventLoopGroup GROUP = new Serving("accept-loop");

    private Arrivals() {}
  }

  /** For the calls of nodes that a process answers. */
  static final class Port {
    static final EventLoopGroup GROUP = new Serving("port-loop");
    static final Class<? extends ServerChannel> SOCKET =
        Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;

    private Port() {}
  }

  /** For those of clients. */
  static final class Clients {
    static final EventLoopGroup GROUP = new Serving("client-loop");

    private Clients() {}
  }

  /** For an application's clients. Only with epoll, whose waits an interrupt leaves alone. */
  static final class Callers {
    static final EventLoopGroup GROUP =
        new MultiThreadIoEventLoopGroup(
            new DefaultThreadFactory("refloat-loop", true), handlers()) {
          @Override
          protected IoEventLoop newChild(Executor threads, IoHandlerFactory io, Object... rest) {
            return new CallerLoop(this, threads, io);
          }
        };

    private Callers() {}
  }

  /** For heartbeats. */
  static final class Control {
    static final EventLoopGroup GROUP =
        new MultiThreadIoEventLoopGroup(
            1, new DefaultThreadFactory("control-loop", true), NioIoHandler.newFactory());

    private Control() {}
  }
}
