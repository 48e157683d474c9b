package io.refloat.server.scheduling;

import io.refloat.environment.Environment;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/** How long each network thread has spent on requests since it last looked at its sockets. */
final class TurnBudget {
  /** Several times what waking another thread costs, and too little for anybody to notice. */
  private static final long MOST_NANOS = 250_000;

  /** A beat brings all its writes in one turn. Each that was handed on would split the append. */
  private static final long MOST_NANOS_ON_A_BEAT = 5_000_000;

  private final Environment environment;
  private final Executor afterTurn;

  @SuppressWarnings("ThreadLocalUsage") // a process has one, but for tests
  private final ThreadLocal<AtomicLong> spentNanos = ThreadLocal.withInitial(AtomicLong::new);

  TurnBudget(Environment environment, Executor afterTurn) {
    this.environment = environment;
    this.afterTurn = afterTurn;
  }

  boolean hasTimeLeft(boolean isPatient) {
    return spentNanos.get().get() < (isPatient ? MOST_NANOS_ON_A_BEAT : MOST_NANOS);
  }

  void chargeSince(long startNanos) {
    long took = environment.nanos() - startNanos;
    AtomicLong spent = spentNanos.get();
    if (took > 0 && spent.getAndAdd(took) == 0) {
      afterTurn.execute(() -> spent.set(0));
    }
  }
}
