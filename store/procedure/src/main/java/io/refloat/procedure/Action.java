package io.refloat.procedure;

/**
 * The code of a step, or of its undo. It looks at the state, says what should happen, and returns
 * at once. Until it is done it is run again from the top, after each wait and after a restart; so a
 * change made by a run that is not the last must be guarded by a look at the state.
 */
@FunctionalInterface
public interface Action<S, C, E> {
  /** Throwing counts as {@link Step#fail}. */
  Next run(Step<S, C, E> step);
}
