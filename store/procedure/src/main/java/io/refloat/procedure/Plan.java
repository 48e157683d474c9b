package io.refloat.procedure;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * A procedure's steps, in order. The types allow only one shape: steps that each have an undo, then
 * the commit, then steps that have none.
 */
public final class Plan<S, C, E> {
  private final List<Stage<S, C, E>> stages;
  private final List<Action<S, C, E>> undos;
  private final boolean forwardOnly;

  private Plan(List<Stage<S, C, E>> stages, List<Action<S, C, E>> undos, boolean forwardOnly) {
    this.stages = stages;
    this.undos = undos;
    this.forwardOnly = forwardOnly;
  }

  /** Begins a plan that a failure, a deadline or a cancel rolls back, until it commits. */
  public static <S, C, E> Uncommitted<S, C, E> begin() {
    return new Uncommitted<>(List.of(), List.of());
  }

  /** Begins a plan that is committed by being submitted, so that nothing can roll it back. */
  public static <S, C, E> Plan<S, C, E> forwardOnly() {
    return new Plan<>(List.of(), List.of(), true);
  }

  /** Adds a step past the commit point. If it fails it is retried, and shown as stuck. */
  public Plan<S, C, E> then(String name, Action<S, C, E> action) {
    return new Plan<>(plus(stages, new Stage<>(name, action)), undos, forwardOnly);
  }

  /** The same, after a step that only looks. Not for a plan that only goes forward. */
  public Plan<S, C, E> after(String name, Action<S, C, E> check) {
    if (forwardOnly) {
      throw new IllegalStateException("a plan that only goes forward cannot fail a check");
    }
    return new Plan<>(before(new Stage<>(name, check), stages), before(Step::done, undos), false);
  }

  /** The number of steps, the commit included. */
  public int size() {
    return stages.size();
  }

  /** The position of the commit, counting from 0; or -1 in a plan that only goes forward. */
  public int commitPosition() {
    return forwardOnly ? -1 : undos.size();
  }

  public String name(int position) {
    return stages.get(position).name();
  }

  public List<String> names() {
    return stages.stream().map(Stage::name).toList();
  }

  public Action<S, C, E> action(int position) {
    return stages.get(position).action();
  }

  /** The undo of a step before the commit. */
  public Action<S, C, E> undo(int position) {
    return undos.get(position);
  }

  private static <T> List<T> plus(List<T> list, T last) {
    var longer = new ArrayList<T>(list.size() + 1);
    longer.addAll(list);
    longer.add(last);
    return longer;
  }

  private static <T> List<T> before(T first, List<T> list) {
    return Stream.concat(Stream.of(first), list.stream()).toList();
  }

  private record Stage<S, C, E>(String name, Action<S, C, E> action) {}

  /** The steps before the commit point. */
  public static final class Uncommitted<S, C, E> {
    private final List<Stage<S, C, E>> stages;
    private final List<Action<S, C, E>> undos;

    private Uncommitted(List<Stage<S, C, E>> stages, List<Action<S, C, E>> undos) {
      this.stages = stages;
      this.undos = undos;
    }

    /**
     * Adds a step. In a rollback its undo runs if the step was done, or had changed, sent,
     * remembered or spawned anything on the way. An undo that fails is retried, and shown as stuck.
     */
    public Uncommitted<S, C, E> step(String name, Action<S, C, E> action, Action<S, C, E> undo) {
      return new Uncommitted<>(plus(stages, new Stage<>(name, action)), plus(undos, undo));
    }

    /**
     * Adds the commit: once it is done, the procedure only goes forward. It may wait or fail first
     * but, having no undo, may act only in the run that is done, and may not spawn.
     */
    public Plan<S, C, E> commit(String name, Action<S, C, E> action) {
      return new Plan<>(plus(stages, new Stage<>(name, action)), undos, false);
    }
  }
}
