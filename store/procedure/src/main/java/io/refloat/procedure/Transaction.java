package io.refloat.procedure;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;

/**
 * Work outside any procedure, on the core's thread. All that it does is one atomic record.
 *
 * <p>Check first, then act. Throwing before the first change, submission or cancel refuses the
 * request and does no harm. Throwing later is a bug: nothing is logged, and the process steps down
 * and reads its state afresh.
 */
public interface Transaction<S, C, E> extends View<S>, Waker {
  /** Changes the state, which shows it at once, unless this work was posted ahead. */
  void change(C change);

  /** The changes that the state does not show yet, in order. See {@link Engine#postAhead}. */
  Collection<C> unapplied();

  /**
   * Hands an effect to the {@link Leader} once everything so far is durable. A crash may lose it;
   * see {@link Leader#begin}.
   */
  void send(E effect);

  /** Submits a procedure with no token and no deadline. It is never refused for lack of room. */
  ProcedureId submit(Procedure<S, C, E> procedure);

  /**
   * Submits a client's procedure, unless one with the same token is live or remembered, whose id is
   * then returned. If it has not committed within {@code deadline} it is rolled back.
   *
   * @param dueMicros the {@link #timeOfDay} at which a later process rolls it back, or 0. Unlike
   *     the deadline, that draws nearer while no process is active
   * @param attended whether its submitter has undertaken to wait for it
   * @throws OverloadedException if there is no memory for it or its token. One with {@link
   *     Token#NONE} is the application's own, and is never refused
   * @throws IllegalArgumentException if the token has been used for another request
   */
  ProcedureId submit(
      Procedure<S, C, E> procedure,
      Token token,
      Duration deadline,
      long dueMicros,
      boolean attended);

  /** The same, with no time of day. */
  default ProcedureId submit(Procedure<S, C, E> procedure, Token token, Duration deadline) {
    return submit(procedure, token, deadline, 0, false);
  }

  /** The same, with a token that is only a name. */
  default ProcedureId submit(Procedure<S, C, E> procedure, String token, Duration deadline) {
    return submit(procedure, Token.named(token), deadline);
  }

  /**
   * Takes a procedure as far as it goes without waiting, within this record. So no cancel, deadline
   * or other work comes between what this transaction has seen and those steps.
   */
  void runNow(ProcedureId id);

  /** Wakes a procedure, if it is live. See {@link Step#isAnswered}. */
  void answer(ProcedureId id);

  /** Records who submitted a live procedure, for as long as that is remembered. */
  void attribute(ProcedureId id, String submitter);

  /**
   * Notes a word from its submitter. Once it is ready to commit, an attended procedure waits for
   * two.
   */
  void confirmAttended(ProcedureId id);

  /**
   * The stored size of the live procedures that count against a new one with these locks: all of
   * them if it would join a queue, and otherwise those that hold their locks.
   */
  long bytesAheadOf(List<Lock> locks);

  /**
   * Rolls a procedure back. True if it will end, or has ended, rolled back; false if it is unknown
   * or past its commit point.
   */
  boolean cancel(ProcedureId id, String reason);

  /** Runs {@code work} after {@code delay}, if this process is still active then. */
  void after(Duration delay, Consumer<Transaction<S, C, E>> work);
}
