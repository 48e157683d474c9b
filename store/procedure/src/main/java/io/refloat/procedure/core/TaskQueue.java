package io.refloat.procedure.core;

import io.refloat.procedure.Leader;
import io.refloat.procedure.ProcedureId;
import io.refloat.procedure.state.EngineState;
import io.refloat.procedure.state.Transition.Submitted;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The time as the core was last told it, and the chores that are due: all work other than steps.
 */
final class TaskQueue {
  private static final Duration LONGEST_DELAY = Duration.ofDays(100 * 365);
  private static final Duration WAIT_FOR_TIME = Duration.ofSeconds(15);

  private final EngineState<?, ?, ?> ledger;
  private final WaitSet sleepers;
  private final Deque<Runnable> chores = new ArrayDeque<>();
  private final Leader<?, ?, ?> leader;
  final DeadlineCredit credit;
  private final ProcedureId firstOwn;

  /** This process's own, by which it waits. The ledger's gains only what the leader believes. */
  private long clock;

  private long wallMicros;
  private long timeKnownAt;

  /** As of the last {@link #setTime}, at which the ledger's clock took in the same news. */
  private OptionalLong timeOfTurn = OptionalLong.empty();

  TaskQueue(
      EngineState<?, ?, ?> ledger,
      WaitSet sleepers,
      Leader<?, ?, ?> leader,
      DeadlineCredit credit) {
    this.credit = credit;
    this.leader = leader;
    this.firstOwn = ledger.nextId();
    this.clock = ledger.clock();
    this.ledger = ledger;
    this.timeKnownAt = deadlineClock();
    this.sleepers = sleepers;
  }

  void setTime(long clock, long wallMicros) {
    this.wallMicros = wallMicros;
    Leader.Believed passed = leader.believed(Duration.ofNanos(clock - this.clock));
    ledger.advanceClock(ledger.clock() + passed.onClock().toNanos());
    credit.add(passed.forDeadlines().minus(passed.onClock()));
    this.clock = clock;
    timeOfTurn = timeOfDay();
    if (timeOfTurn.isPresent()) {
      timeKnownAt = deadlineClock();
    }
    sleepers.wakeDue(clock);
  }

  private long deadlineClock() {
    return ledger.clock() + credit.total().toNanos();
  }

  long wallMicros() {
    return wallMicros;
  }

  OptionalLong timeOfDay() {
    return leader.timeOfDay();
  }

  /** The time of day or, once that has been unknown for too long to wait for, the wall clock. */
  OptionalLong bestTimeOfDay() {
    return timeOfTurn.isEmpty() && deadlineClock() - timeKnownAt > WAIT_FOR_TIME.toNanos()
        ? OptionalLong.of(wallMicros)
        : timeOfTurn;
  }

  /**
   * What is left until a procedure's deadline. The time of day may step, so it counts only for one
   * of an earlier process, since which the ledger's clock has stood still.
   */
  Duration timeLeft(Submitted submitted) {
    var left = Duration.ofNanos(submitted.deadline() - ledger.clock()).minus(credit.of(submitted));
    boolean isDated = submitted.dueMicros() != 0 && submitted.id().compareTo(firstOwn) < 0;
    OptionalLong now = isDated ? bestTimeOfDay() : OptionalLong.empty();
    if (now.isEmpty()) {
      return left;
    }
    var untilDue = ofMicros(submitted.dueMicros() - now.getAsLong());
    return Collections.min(List.of(left, untilDue));
  }

  /** This process's clock after {@code delay}. */
  long in(Duration delay) {
    return plus(clock, delay);
  }

  /** The ledger's clock after {@code delay}. */
  long onLedgerIn(Duration delay) {
    return plus(ledger.clock(), delay);
  }

  private static long plus(long nanos, Duration delay) {
    if (delay.compareTo(LONGEST_DELAY) > 0) {
      return EngineState.NEVER;
    }
    return nanos + (delay.isNegative() ? 0 : delay.toNanos());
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

  private static Duration ofMicros(long micros) {
    return Duration.ofSeconds(micros / 1_000_000, micros % 1_000_000 * 1_000);
  }
}
