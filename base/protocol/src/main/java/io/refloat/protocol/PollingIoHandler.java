package io.refloat.protocol;

import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoHandlerFactory;
import io.refloat.environment.Environment;
import io.refloat.protocol.sockets.ForwardingIoHandler;
import java.util.concurrent.Future;

/**
 * Has an event loop poll for a moment before it sleeps, as far as its {@link PollingBudget} allows.
 * See journal/decisions/polling-loops.md.
 */
final class PollingIoHandler extends ForwardingIoHandler {
  /**
   * The polling that one spared sleep is worth. It is off on under eight processors, where the
   * awaited work may need the very one that polls. At 1000 even a lone caller's gets take a third
   * of the time, but keep a processor busy in every node that they reach. Raise it only for
   * machines that have nothing else to do. See journal/decisions/polling-loops.md.
   */
  private static final int WORTH_MICROS =
      Integer.getInteger("refloat.pollMicros", Environment.system().processors() >= 8 ? 200 : 0);

  /**
   * The sleep before an awaited answer delays a caller, and that wait holds other loops' sleeps.
   */
  private static final int WORTHS_OF_AN_ANSWER = 3;

  private static final ThreadLocal<Future<?>> AWAITED = new ThreadLocal<>();

  /** Whether this thread's last turn has dealt with a patient write. */
  private static final ThreadLocal<Boolean> WAS_PATIENT = ThreadLocal.withInitial(() -> false);

  private final PollingBudget forAnswers =
      new PollingBudget(1_000L * WORTHS_OF_AN_ANSWER * WORTH_MICROS, System.nanoTime());
  private final PollingBudget budget = new PollingBudget(1_000L * WORTH_MICROS, System.nanoTime());

  private PollingIoHandler(IoHandler io) {
    super(io);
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

  /** However densely patient writes come, nobody gains by the microseconds that polling saves. */
  static void notePatientWork() {
    if (WORTH_MICROS > 0) {
      WAS_PATIENT.set(true);
    }
  }

  @Override
  public int run(IoHandlerContext turn) {
    if (WAS_PATIENT.get()) {
      WAS_PATIENT.set(false);
      return io.run(turn);
    }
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
}
