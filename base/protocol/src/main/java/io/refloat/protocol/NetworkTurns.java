package io.refloat.protocol;

import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.internal.ThreadExecutorMap;
import java.util.concurrent.Executor;

/** {@link Network#afterTurn} on Netty, whose loops run their tasks once they have read. */
final class NetworkTurns {
  private NetworkTurns() {}

  static void runAfterTurn(Runnable task) {
    EventExecutor loop = ThreadExecutorMap.currentExecutor();
    (loop == null || loop.isShuttingDown() ? ForOtherThreads.LOOP : loop).execute(task);
  }

  /** A loop, since the queues of plain executors take a lock. Made on first use. */
  private static final class ForOtherThreads {
    static final Executor LOOP =
        new MultiThreadIoEventLoopGroup(
            1, new DefaultThreadFactory("task-loop", true), NioIoHandler.newFactory());

    private ForOtherThreads() {}
  }
}
