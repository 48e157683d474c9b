package io.refloat.procedure.log;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * The entries that have been read, but are not yet known to count. One may be in only one of a
 * generation's two logs, and a successor that saw only the other gives its index to another entry.
 * {@code src/test/spin/twin.pml} is the model.
 */
final class HeldBackEntries {
  /** An entry, and the place just after it. */
  record Placed(ProcedureLogEntry entry, ProcedureLogPosition after) {
    long generation() {
      return after.generation();
    }
  }

  private final Deque<Placed> held = new ArrayDeque<>();

  /** They replace nothing until a new entry follows, since their writer may die among them. */
  private final List<Placed> carried = new ArrayList<>();

  private CommitMark released;

  /** Begins after an entry that counts. */
  HeldBackEntries(CommitMark released) {
    this.released = released;
  }

  CommitMark released() {
    return released;
  }

  List<Placed> all() {
    return List.copyOf(held);
  }

  /**
   * Takes the next entry of the logs, and adds to {@code counting} those that it shows to count.
   *
   * @throws LogGapException if something before it is missing
   */
  void add(Placed next, List<Placed> counting) {
    carried.removeIf(it -> it.generation() != next.generation());
    if (next.entry().isCarried()) {
      carried.add(next);
      return;
    }
    carried.stream().filter(it -> it.entry().index() >= released.entries()).forEach(this::hold);
    carried.clear();
    hold(next);
    CommitMark mark = next.entry().committed();
    release(
        mark != null ? mark : new CommitMark(next.after().index(), next.generation()), counting);
  }

  private void hold(Placed next) {
    long index = next.entry().index();
    while (!held.isEmpty()
        && held.getLast().entry().index() >= index
        && held.getLast().generation() < next.generation()) {
      held.removeLast();
    }
    long due = released.entries() + held.size();
    if (index != due) {
      throw new LogGapException("it has index " + index + " where " + due + " was due");
    }
    held.addLast(next);
  }

  private void release(CommitMark mark, List<Placed> counting) {
    if (mark.entries() <= released.entries()) {
      return;
    }
    for (long index = released.entries(); index < mark.entries(); index++) {
      counting.add(held.removeFirst());
    }
    // The indexes show no gap if an earlier generation's surplus stands in for what was missed.
    if (counting.getLast().generation() < mark.generation()) {
      throw new LogGapException("entries of generation " + mark.generation() + " are missing");
    }
    released = mark;
  }
}
