package io.refloat.procedure;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * The way in to one generation's active process. Safe to use from any thread, and never blocks.
 * Work runs on the core's thread in the order in which it came. Once the generation is over nothing
 * more runs, even if the same process takes over again.
 *
 * <p>A future completes only when all that its work saw or did is durable, and the log has shown
 * that this process was still active afterwards; that goes for an exception that the work threw,
 * too. Otherwise it fails with {@link NotActiveException} or {@link OverloadedException}. Futures
 * complete on the core's thread, which must not be blocked.
 */
public interface Engine<S, C, E> {
  /** Higher than that of every earlier active process. */
  long generation();

  /** Reads, changes, submits or cancels. */
  <R> CompletableFuture<R> transact(Function<Transaction<S, C, E>, R> work);

  /**
   * The same for work whose result nobody awaits, such as the answer to an effect. If it changes
   * and sends nothing it costs no write. It is never refused for lack of room, so the caller bounds
   * how much it posts.
   */
  void post(Consumer<Transaction<S, C, E>> work);

  /**
   * Like {@link #post}, for work whose effects cannot wait until large changes have been applied.
   * It runs before all other work that waits. Its changes go to the log at once, and are applied
   * only afterwards, before any other kind of work; the leader then reacts to them in a record of
   * its own.
   *
   * <p>So the state that it sees lacks {@link Transaction#unapplied}, and it must be certain that
   * each change can be applied after those: one that cannot is in the log for good.
   */
  void postAhead(Consumer<Transaction<S, C, E>> work);

  /**
   * Answers with {@code read} as soon as {@code ready} holds, or else after {@code limit}. The
   * condition is looked at now and whenever {@code key} is woken.
   */
  <R> CompletableFuture<R> watch(
      Object key, Duration limit, Predicate<View<S>> ready, Function<View<S>, R> read);

  /** Ends this generation, and lets a standby take over at once. */
  void resign(String reason);
}
