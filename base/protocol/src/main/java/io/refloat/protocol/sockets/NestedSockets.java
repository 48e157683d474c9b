package io.refloat.protocol.sockets;

import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import java.lang.reflect.Field;

/**
 * Some of a loop's sockets, in an epoll set of their own that is itself a member of the loop's. One
 * system call thus says whether they wake the loop, however many they are. Used only on the loop.
 */
public final class NestedSockets {
  private final IoHandler inner;
  private final IoRegistration inOuter;
  private boolean wakes;

  public NestedSockets(IoEventLoop loop, IoHandler outer) throws Exception {
    IoHandler epoll = EpollIoHandler.newFactory().newHandler(loop);
    epoll.initialize();
    inner = new DirectIoHandler(epoll);
    // Netty has no method for this.
    Field set = EpollIoHandler.class.getDeclaredField("epollFd");
    set.setAccessible(true);
    inOuter = outer.register(new WholeSet((FileDescriptor) set.get(epoll)));
    wakeTheLoop(true);
  }

  public IoRegistration register(IoHandle handle) throws Exception {
    return inner.register(handle);
  }

  /** While they do not, the loop must {@link #serve} them by itself. */
  public void wakeTheLoop(boolean wanted) {
    if (wanted != wakes) {
      inOuter.submit(wanted ? EpollIoOps.EPOLLIN : EpollIoOps.EPOLLERR);
      wakes = wanted;
    }
  }

  /** Handles those that are ready, and never waits. */
  public void serve() {
    inner.run(ForwardingIoHandler.WITHOUT_WAITING);
  }

  private final class WholeSet implements EpollIoHandle {
    private final FileDescriptor set;

    WholeSet(FileDescriptor set) {
      this.set = set;
    }

    @Override
    public FileDescriptor fd() {
      return set;
    }

    @Override
    public void handle(IoRegistration registration, IoEvent event) {
      serve();
    }

    @Override
    public void close() {
      inner.prepareToDestroy();
      inner.destroy();
    }
  }
}
