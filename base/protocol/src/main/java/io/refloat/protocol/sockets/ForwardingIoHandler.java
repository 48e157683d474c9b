package io.refloat.protocol.sockets;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;

/** Passes on all but a loop's turns, so that a subclass can choose when to read its sockets. */
public abstract class ForwardingIoHandler implements IoHandler {
  protected static final IoHandlerContext WITHOUT_WAITING =
      new IoHandlerContext() {
        @Override
        public boolean canBlock() {
          return false;
        }

        @Override
        public long delayNanos(long nowNanos) {
          return 0;
        }

        @Override
        public long deadlineNanos() {
          return -1;
        }
      };

  protected final IoHandler io;

  protected ForwardingIoHandler(IoHandler io) {
    this.io = io;
  }

  @Override
  public void wakeup() {
    io.wakeup();
  }

  @Override
  public void initialize() {
    io.initialize();
  }

  @Override
  public void prepareToDestroy() {
    io.prepareToDestroy();
  }

  @Override
  public void destroy() {
    io.destroy();
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    return io.register(handle);
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> kind) {
    return io.isCompatible(kind);
  }
}
