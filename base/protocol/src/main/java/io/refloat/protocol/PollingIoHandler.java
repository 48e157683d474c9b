package io.refloat.protocol;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.IoRegistration;

/**
 * Has an event loop poll for a moment before it sleeps, as far as its {@link PollingBudget} allows.
 * See journal/polling-loops.md.
 */
final class PollingIoHandler implements IoHandler {
  private static final IoHandlerContext WITHOUT_WAITING =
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

  private final IoHandler io;
  private final PollingBudget budget = new PollingBudget();

  private PollingIoHandler(IoHandler io) {
    this.io = io;
  }

  static IoHandlerFactory around(IoHandlerFactory plain) {
    return PollingBudget.IS_ON ? loop -> new PollingIoHandler(plain.newHandler(loop)) : plain;
  }

  @Override
  public int run(IoHandlerContext turn) {
    if (!turn.canBlock() || !budget.allowsAPoll()) {
      return io.run(turn);
    }
    long start = System.nanoTime();
    for (long waited = 0; waited < PollingBudget.LONGEST_NANOS; waited = System.nanoTime() - start) {
      int events = io.run(WITHOUT_WAITING);
      if (events > 0 || !turn.canBlock()) {
        budget.found(waited);
        return events;
      }
      Thread.onSpinWait();
      if (PollingBudget.YIELD) Thread.yield(); //X
    }
    budget.foundNothing();
    return io.run(turn);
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
  public void wakeup() {
    io.wakeup();
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> kind) {
    return io.isCompatible(kind);
  }
}
