package io.refloat.protocol;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.IoRegistration;
import io.refloat.environment.Environment;
import java.util.concurrent.Future;

/**
 * Has an event loop poll for a moment before it sleeps, as far as its {@link PollingBudget} allows.
 * See journal/decisions/polling-loops.md.
 */
final class PollingIoHandler implements IoHandler {
  /**
   * The polling that one spared sleep is worth. It is off on under eight processors, where the
   * awaited work may need the very one that polls. At 1000 even a lone caller's gets take a third
   * of the time, but keep a processor busy in every node that they reach. Raise it only for
   * machines that have nothing else to do. See journal/decisions/polling-loops.md.
   */
  private static final int WORTH_MICROS =
      Integer.getInteger("refloat.pollMicros", Environment.system().processors() >= 8 ? 200 : 0);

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

  /**
   * The sleep before an awaited answer delays a caller, and that wait holds other loops' sleeps.
   */
  private static final int WORTHS_OF_AN_ANSWER = 3;

  private static final ThreadLocal<Future<?>> AWAITED = new ThreadLocal<>();

  private final IoHandler io;
  private final PollingBudget forAnswers =
      new PollingBudget(1_000L * WORTHS_OF_AN_ANSWER * WORTH_MICROS, System.nanoTime());
  private final PollingBudget budget = new PollingBudget(1_000L * WORTH_MICROS, System.nanoTime());

  private PollingIoHandler(IoHandler io) {
    this.io = io;
  }

  static IoHandlerFactory around(IoHandlerFactory plain) {
    return WORTH_MICROS > 0 ? loop -> new PollingIoHandler(plain.newHandler(loop)) : plain;
  }

  /** Lets the loop that this thread runs poll until {@code answer} is done, while that pays. */
  static void await(Future<?> answer) {
    if (WORTH_MICROS > 0) {
      AWAITED.set(answer);
    }
  }

  @Override
  public int run(IoHandlerContext turn) {
    long start = System.nanoTime();
    long allowed = budget.beginTurn(start);
    return allowed == 0 && isAwaiting()
        ? poll(turn, forAnswers, start, forAnswers.beginAwaiting())
        : poll(turn, budget, start, allowed);
  }

  private static boolean isAwaiting() {
    Future<?> answer = AWAITED.get();
    return answer != null && !answer.isDone();
  }

  private int poll(IoHandlerContext turn, PollingBudget payer, long start, long allowed) {
    long waited = 0;
    for (; waited < allowed; waited = System.nanoTime() - start) {
      int events = io.run(WITHOUT_WAITING);
      if (events > 0 || !turn.canBlock()) {
        payer.polled(waited, true);
        return events;
      }
      giveWay();
    }
    payer.polled(waited, false);
    return io.run(turn);
  }

  /** To any thread that waits for this processor. Nothing depends on whether there is one. */
  @SuppressWarnings("ThreadPriorityCheck")
  private static void giveWay() {
    Thread.yield();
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
