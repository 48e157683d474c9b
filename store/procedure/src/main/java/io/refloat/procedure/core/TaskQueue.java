package io.refloat.procedure.core;

import io.refloat.procedure.state.EngineState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The time as the core was last told it, and the chores that are due: all work other than steps.
 */
final class TaskQueue {
  private static final Duration LONGEST_DELAY = Duration.ofDays(100 * 365);

  private final EngineState<?, ?, ?> ledger;
  private final WaitSet sleepers;
  private final Deque<Runnable> chores = new ArrayDeque<>();
  private long wallMicros;

  TaskQueue(EngineState<?, ?, ?> ledger, WaitSet sleepers) {
    this.ledger = ledger;
    this.sleepers = sleepers;
  }

  void setTime(long clock, long wallMicros) {
    this.wallMicros = wallMicros;
    ledger.advanceClock(clock);
    sleepers.wakeDue(clock);
  }

  long wallMicros() {
    return wallMicros;
  }

  /** The clock after {@code delay}. */
  long in(Duration delay) {
    if (delay.compareTo(LONGEST_DELAY) > 0) {
      return EngineState.NEVER;
    }
    return ledger.clock() + (delay.isNegative() ? 0 : delay.toNanos());
  }

  void soon(Runnable chore) {
    chores.addLast(chore);
  }

  WaitSet.Sleep at(long clock, Runnable chore) {
    return onWake(List.of(), clock, chore);
  }

  WaitSet.Sleep onWake(List<?> keys, long until, Runnable chore) {
    return sleepers.sleep(keys, until, _ -> soon(chore));
  }

  @Nullable Runnable nextChore() {
    return chores.pollFirst();
  }
}
