package io.refloat.procedure.core;

import static io.refloat.procedure.lab.Script.begin;
import static io.refloat.procedure.lab.Script.note;

import io.refloat.procedure.Action;
import io.refloat.procedure.Lock;
import io.refloat.procedure.Resource;
import io.refloat.procedure.lab.Lab;
import io.refloat.procedure.lab.Script;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/**
 * A random procedure with its descendants. Each of its steps leaves a note that begins with its
 * name, which is its parent's name and a number.
 */
record Tree(
    String name,
    List<Lock> locks,
    boolean urgent,
    boolean fails,
    List<Tree> early,
    List<Tree> late) {
  private static final Resource T1 = Resource.named("t1");
  private static final Resource T2 = Resource.named("t2");
  private static final List<Resource> RESOURCES =
      List.of(
          T1,
          T1.child("a"),
          T1.child("b"),
          T1.child("b").child("x"),
          T2,
          T2.child("a"),
          Resource.named("server"));

  static Tree random(String name, Random random) {
    List<Lock> all = RESOURCES.stream().flatMap(r -> Stream.of(r.shared(), r.exclusive())).toList();
    return random(name, all, 2, true, random);
  }

  private static Tree random(
      String name, List<Lock> allowed, int depth, boolean mayFail, Random random) {
    var locks = new ArrayList<Lock>();
    for (int left = allowed.isEmpty() ? 0 : random.nextInt(4); left > 0; left--) {
      locks.add(allowed.get(random.nextInt(allowed.size())));
    }
    List<Lock> covered =
        allowed.stream()
            .filter(
                wanted ->
                    locks.stream().anyMatch(held -> held.equals(wanted) || excludes(held, wanted)))
            .toList();
    var early = new ArrayList<Tree>();
    var late = new ArrayList<Tree>();
    for (int left = depth == 0 ? 0 : random.nextInt(4); left > 0; left--) {
      // A child that always failed past the commit point would rightly be spawned for ever.
      boolean beforeCommit = random.nextBoolean();
      (beforeCommit ? early : late)
          .add(random(name + "." + left, covered, depth - 1, mayFail && beforeCommit, random));
    }
    return new Tree(
        name, locks, random.nextInt(5) == 0, mayFail && random.nextInt(6) == 0, early, late);
  }

  Script script() {
    Action<Lab, String, String> commit =
        fails ? step -> step.fail("by design") : note(name + " commit");
    var plan =
        begin()
            .step("first", note(name + " first"), note(name + " undo-first"))
            .step("ask", Script.ask(name), Script.ask("undo-" + name))
            .step("early", spawn(early), step -> step.done())
            .step("second", note(name + " second"), note(name + " undo-second"))
            .commit("commit", commit)
            .then("late", spawn(late))
            .then("last", note(name + " last"));
    return new Script(plan, _ -> locks, urgent);
  }

  Stream<Tree> withDescendants() {
    return Stream.concat(
        Stream.of(this),
        Stream.concat(early.stream(), late.stream()).flatMap(Tree::withDescendants));
  }

  boolean isAncestorOf(Tree other) {
    return other.name.startsWith(name + ".");
  }

  /** Worked out afresh from what {@link Lock} promises, and not by the code under test. */
  boolean conflictsWith(Tree other) {
    return locks.stream()
        .anyMatch(
            ours ->
                other.locks.stream()
                    .anyMatch(theirs -> excludes(ours, theirs) || excludes(theirs, ours)));
  }

  private static boolean excludes(Lock outer, Lock inner) {
    return outer.exclusive() && (inner.resource() + "/").startsWith(outer.resource() + "/");
  }

  private static Action<Lab, String, String> spawn(List<Tree> children) {
    return step -> step.spawn(children.stream().map(Tree::script).toList());
  }
}
