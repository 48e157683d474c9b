package io.refloat.procedure;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;

/**
 * The application's active side. One is made, from its {@link Engine}, each time that this process
 * takes over; so its fields are the place for whatever is not durable. Every method runs on the
 * core's thread, and must not block.
 */
public interface Leader<S, C, E> {
  /**
   * Comes first. Effects that were under way before are forgotten: waiting steps send theirs again
   * by themselves, and here the leader sends its own again and sets its timers. If this throws at
   * several takeovers in a row, the runner stops.
   */
  default void begin(Transaction<S, C, E> transaction) {}

  /**
   * Follows every step or transaction that changed the state, within the same atomic record. It is
   * called again with the changes that it makes itself, until it makes none. Never in replay.
   */
  default void react(Transaction<S, C, E> transaction, List<C> changes) {}

  /**
   * Starts effects, in the order in which they were sent. What led to them is durable, and this
   * process was still active after it; but a successor may have taken over since, so whoever
   * receives them checks {@link Engine#generation}. Answers go back through {@link Engine#post}.
   */
  void perform(List<E> effects);

  /**
   * The time that counts as passed.
   *
   * @param onClock goes onto {@link View#clock}
   * @param forDeadlines also has what may have passed, so that nothing commits late
   */
  record Believed(Duration onClock, Duration forDeadlines) {}

  /**
   * How much counts of the time that this process's clock has shown since the last call. That clock
   * may leap, or run fast.
   */
  default Believed believed(Duration passed) {
    return new Believed(passed, passed);
  }

  /** See {@link View#timeOfDay}. */
  default OptionalLong timeOfDay() {
    return OptionalLong.empty();
  }

  /** A procedure's end is durable. A crash may lose this call, but never repeats it. */
  default void ended(ProcedureStatus outcome) {}

  /** Comes last: this process is no longer active, and its state has been thrown away. */
  default void end() {}
}
