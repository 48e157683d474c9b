package io.refloat.procedure;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;

/**
 * The state that procedures govern: how it starts, changes and is stored.
 *
 * <p>A process has several states at once, each used by one thread only, so a state is a plain
 * mutable object that shares nothing mutable with another. Snapshots are taken from a private copy
 * that follows the log, and may take their time. A state may also carry things that are not
 * durable, such as load figures for its steps to read, as long as {@link #apply} never reads them.
 */
public interface Domain<S, C, E> {
  /** The state before the first change. */
  S emptyState();

  /**
   * The only way in which the state changes: live, on a standby and in replay. The result depends
   * on nothing but the state and the change. It wakes the key of everything that it touches and
   * that somebody may be waiting for.
   *
   * <p>Throwing is a bug, after which the state cannot be trusted: the change is not logged, and
   * the process steps down and reads its state afresh.
   */
  void apply(S state, C change, Waker waker);

  /** Applies changes for which nobody waits. */
  default void replay(S state, List<C> changes) {
    changes.forEach(change -> apply(state, change, _ -> {}));
  }

  Codec<C> changeCodec();

  Codec<Procedure<S, C, E>> procedureCodec();

  /** Writes all of the state to a buffered stream. */
  void writeSnapshot(S state, OutputStream out) throws IOException;

  /**
   * Whether a generation that begins with this state writes its log twice. False while a build that
   * knows of only one log may have to take over. Once true of a state that has been changed, it
   * stays so.
   */
  default boolean mayTwinLog(S state) {
    return true;
  }

  /** Reads what {@link #writeSnapshot} wrote, from a buffered stream that ends where that did. */
  S readSnapshot(InputStream in) throws IOException;
}
