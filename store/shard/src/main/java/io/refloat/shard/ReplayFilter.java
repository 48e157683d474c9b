package io.refloat.shard;

import io.refloat.shard.cells.ByteReader;
import io.refloat.shard.cells.Sequence;
import io.refloat.shard.edit.EditScanner;
import io.refloat.shard.model.CorruptDataException;
import io.refloat.shard.model.Epoch;
import io.refloat.shard.model.KeyRange;
import io.refloat.shard.model.ReplaySource;
import io.refloat.shard.model.RunOutline;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * The edits of one epoch, as one ancestor of this shard inherited them. None may be missing, unless
 * an operator has given them up.
 */
final class ReplayFilter {
  private final Epoch epoch;
  private final KeyRange range;
  private final boolean hasHoles;
  private final boolean cleared;
  private final long covered;
  private final long startHead;
  private final long endHead;

  /** Those that the edits have not passed yet. Without holes they all count as covered. */
  private final Deque<RunOutline> runsAhead = new ArrayDeque<>();

  private long counter;

  /** {@code runs} are those of the inheritance that are not flushed. */
  ReplayFilter(ReplaySource inheritance, KeyRange range, List<RunOutline> runs) {
    this.epoch = inheritance.epoch();
    this.range = range;
    hasHoles = inheritance.hasHoles();
    cleared = inheritance.cleared();
    if (hasHoles) {
      runsAhead.addAll(runs);
    }
    covered = hasHoles || runs.isEmpty() ? inheritance.flushedThrough() : runs.getLast().through();
    counter = covered;
    startHead = ByteReader.head(range.start(), 0, range.start().length);
    endHead = range.end().length == 0 ? -1 : ByteReader.head(range.end(), 0, range.end().length);
  }

  /**
   * An epoch counts from 1, so whatever came before its unflushed edits must have been flushed.
   *
   * @param filed no file holds a later edit than this
   */
  static void requireFiled(Epoch epoch, long counter, Sequence filed) {
    if (counter > 0 && filed.isBefore(new Sequence(epoch.value(), counter))) {
      throw new CorruptDataException("edit " + counter + " is in no file");
    }
  }

  /** Checks the next edit, and says whether the shard needs it. */
  boolean admit(EditScanner edit) {
    if (edit.epoch() != epoch.value()) {
      throw new CorruptDataException("it has an edit of another epoch, " + edit.epoch());
    }
    if (counter == covered && edit.counter() <= covered) {
      return false;
    }
    if (hasHoles ? edit.counter() <= counter : edit.counter() != counter + 1) {
      throw new CorruptDataException("edit " + edit.counter() + " follows edit " + counter);
    }
    counter = edit.counter();
    if (isInRun()) {
      return false;
    }
    long head = edit.rowHead();
    boolean plainlyInside =
        Long.compareUnsigned(head, startHead) > 0 && Long.compareUnsigned(head, endHead) < 0;
    return plainlyInside || edit.isIn(range) || edit.isOfTheShard();
  }

  /** Whether the edits that it admits leave their history, but no cell. */
  boolean isCleared() {
    return cleared;
  }

  private boolean isInRun() {
    while (!runsAhead.isEmpty() && runsAhead.getFirst().through() < counter) {
      runsAhead.removeFirst();
    }
    return !runsAhead.isEmpty() && runsAhead.getFirst().after() < counter;
  }
}
