package io.refloat.protocol;

import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.internal.ThreadExecutorMap;
import io.refloat.environment.Environment;
import io.refloat.protocol.sockets.ForwardingIoHandler;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Has an event loop read its sockets only on a {@link Beat}. In between it sleeps outside the
 * selector, so that no arrival wakes it. A task still does, and so replies leave at once. See
 * journal/decisions/the-beat.md.
 */
final class BeatIoHandler extends ForwardingIoHandler {
  private final Beat beat;
  private final AtomicBoolean isWakeDue = new AtomicBoolean();
  private final Runnable wakeAfterTurn = this::wakeAsDue;
  private volatile @Nullable Thread sleeper;

  BeatIoHandler(IoHandler io, Beat beat) {
    super(io);
    this.beat = beat;
  }

  @Override
  public int run(IoHandlerContext turn) {
    long wait = beat.nanosUntilNext();
    if (wait > 0) {
      sleepUnlessWanted(turn, wait);
      return 0;
    }
    long began = Environment.system().nanos();
    int events = io.run(turn);
    if (events > 0) {
      beat.struck(began);
    }
    return events;
  }

  private void sleepUnlessWanted(IoHandlerContext turn, long nanos) {
    sleeper = Thread.currentThread();
    // Only now: whoever adds a task after this look finds the sleeper.
    if (turn.canBlock()) {
      LockSupport.parkNanos(this, nanos); // the loop's own timers are in no such hurry
    }
    sleeper = null;
  }

  /** Another loop does so once its turn is over, and has left all the replies of a beat here. */
  @Override
  public void wakeup() {
    EventExecutor other = ThreadExecutorMap.currentExecutor();
    if (other == null || other.isShuttingDown()) {
      wakeNow();
    } else if (!isWakeDue.get() && !isWakeDue.getAndSet(true)) {
      other.execute(wakeAfterTurn);
    }
  }

  private void wakeAsDue() {
    isWakeDue.set(false);
    wakeNow();
  }

  private void wakeNow() {
    Thread asleep = sleeper;
    if (asleep != null) {
      LockSupport.unpark(asleep);
    } else {
      io.wakeup();
    }
  }
}
