package io.refloat.procedure;

import java.util.List;

/**
 * One operation, as an immutable value: its arguments, and whatever its steps have chosen to {@link
 * Step#remember}. Its methods run on the core's thread, and depend only on the value and the state.
 */
public interface Procedure<S, C, E> {
  /**
   * What must be held from before the first step until the end; it is all taken at once. The answer
   * may depend on the state: it is asked for again when the locks are granted, and if it has
   * changed the procedure queues for the new ones. The first step sees the state that gave it.
   *
   * <p>A child may lock only what its parent's locks cover, and competes only with its siblings.
   */
  List<Lock> locks(S state);

  /** The steps. The log refers to them by position, so remembering must not change their order. */
  Plan<S, C, E> plan();

  /**
   * What is stored when a step remembers {@code next}. One that runs another's steps wraps it
   * again.
   */
  default Procedure<S, C, E> remembering(Procedure<S, C, E> next) {
    return next;
  }

  /** Whether this and its children go ahead of ordinary work, for locks and for the thread. */
  default boolean urgent() {
    return false;
  }

  /** What sort of operation this is, for operators. */
  default String kind() {
    return getClass().getSimpleName();
  }

  /** One line that tells this operation from others of its kind. */
  default String description() {
    return toString();
  }
}
