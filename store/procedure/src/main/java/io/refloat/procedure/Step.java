package io.refloat.procedure;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * What one run of a step can see and do. Nothing happens until the run returns. Then its changes
 * and the procedure's progress become one atomic record; or, if it failed, are all dropped.
 */
public interface Step<S, C, E> {
  /** The procedure that is running. */
  ProcedureId id();

  /** As given to {@link Transaction#attribute}, or empty. */
  String submitter();

  /** The state, to be read only. It does not yet show this run's changes. */
  S state();

  /** The wall clock, for display. */
  long wallMicros();

  /** As {@link View#clock}. */
  Duration clock();

  /** As {@link View#timeOfDay}. */
  OptionalLong timeOfDay();

  /**
   * The time with an active process since this step first asked. Remembering begins the count anew.
   * A restart does not.
   */
  Duration elapsed();

  /** Whether another procedure is live, and has turned back. */
  boolean isRollingBack(ProcedureId other);

  /**
   * Whether {@link Transaction#answer} has been called since this step began. A restart forgets
   * that, so it suits a question whose answer goes stale.
   */
  boolean isAnswered();

  /** Changes the state. */
  Step<S, C, E> change(C change);

  /**
   * Hands an effect to the {@link Leader}, once everything up to this run is durable. An effect
   * equal to one that this step has sent is skipped, except after a restart, a retry or a wait that
   * timed out. So a step that sends and then waits for the answer is sure to be heard. One that
   * sends and is done is not: a crash may lose its effect.
   */
  Step<S, C, E> send(E effect);

  /** Replaces the procedure's value, for later runs and steps. Its locks stay as they are. */
  Step<S, C, E> remember(Procedure<S, C, E> procedure);

  /**
   * Starts children, and is done when all have completed. If one rolls back the step fails: the
   * others are cancelled where the parent can roll back, and are awaited either way. A child that
   * completed stays completed, and it is for this step's undo to make up for it.
   */
  Next spawn(List<? extends Procedure<S, C, E>> children);

  /** Lets go of all its locks but these, which it must hold. Its undos must do with them too. */
  Step<S, C, E> keepOnly(List<Lock> locks);

  /** Adds to the description in the procedure's outcome, if this run ends the procedure. */
  Step<S, C, E> remark(String text);

  /** Ends the step. */
  default Next done() {
    return new Next.Done();
  }

  /** Ends the step if {@code condition} holds, and otherwise waits for {@code key}. */
  default Next until(boolean condition, Object key) {
    return condition ? done() : waitFor(key);
  }

  /**
   * Runs the step again when a key equal to {@code key} is woken, which this run's own changes may
   * do. No wake-up is lost: nothing else happens between the run's look at the state and its sleep.
   */
  default Next waitFor(Object key) {
    return waitForAny(List.of(key));
  }

  /** The same, but for no longer than {@code limit}. */
  default Next waitFor(Object key, Duration limit) {
    return new Next.Wait(List.of(key), Optional.of(limit));
  }

  /** Runs the step again when any of {@code keys} is woken. */
  default Next waitForAny(List<?> keys) {
    return new Next.Wait(keys, Optional.empty());
  }

  /** Runs the step again after a delay that grows each time. */
  default Next retry(String reason) {
    return new Next.Retry(reason);
  }

  /** Rolls the procedure back. Past the commit point, or in an undo, retries the step instead. */
  default Next fail(String reason) {
    return new Next.Fail(reason);
  }
}
