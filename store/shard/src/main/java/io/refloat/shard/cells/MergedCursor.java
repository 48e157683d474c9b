package io.refloat.shard.cells;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The cells of several cursors, in order. It may be asked to seek backwards, and stays put. */
public final class MergedCursor {
  private static final class Lane {
    final CellCursor cursor;
    StoredCell cell;

    Lane(CellCursor cursor, StoredCell cell) {
      this.cursor = cursor;
      this.cell = cell;
    }
  }

  /** Those that have not ended, the one with the lowest cell last. */
  private final Lane[] lanes;

  private int count;
  private @Nullable StoredCell current;
  private long moves;

  /** Starts at the first cell that is not before {@code start}. */
  public MergedCursor(List<CellCursor> cursors, StoredCell start) {
    lanes = new Lane[cursors.size()];
    for (CellCursor cursor : cursors) {
      StoredCell first = cursor.seek(start);
      if (first != null) {
        place(new Lane(cursor, first));
      }
    }
  }

  /** Valid until the next move; null at the end. */
  public @Nullable StoredCell current() {
    return current;
  }

  /** How often any of the cursors has moved: a measure of the work done. */
  public long moves() {
    return moves;
  }

  public void next() {
    Lane lane = lanes[--count];
    moved(lane, lane.cursor.next());
  }

  /** Moves past every cell before {@code key}. */
  public void seek(StoredCell key) {
    while (current != null && current.compareTo(key) < 0) {
      Lane lane = lanes[--count];
      // The target is usually the very next cell, and a step is far cheaper than a search.
      StoredCell cell = lane.cursor.next();
      moved(lane, cell != null && cell.compareTo(key) < 0 ? lane.cursor.seek(key) : cell);
    }
  }

  /** Moves to {@code key} only those cursors that hold nothing as late as {@code tombstone}. */
  public void skipHiddenBy(Sequence tombstone, StoredCell key) {
    int before = count;
    count = 0;
    for (int i = 0; i < before; i++) {
      Lane lane = lanes[i];
      if (lane.cursor.newest().isBefore(tombstone) && lane.cell.compareTo(key) < 0) {
        moved(lane, lane.cursor.seek(key));
      } else {
        place(lane);
      }
    }
  }

  /** Moves past a put that {@code span} hides, and maybe more that it hides in that column. */
  public void nextAfterHidden(Deletions.Span span) {
    Lane lane = lanes[--count];
    boolean allHidden = lane.cursor.newestBackdated().isBefore(span.tombstone());
    moved(
        lane,
        allHidden
            ? lane.cursor.seek(lane.cell.beforeVersion(span.times().first() - 1))
            : lane.cursor.next());
  }

  private void moved(Lane lane, @Nullable StoredCell cell) {
    moves++;
    if (cell != null) {
      lane.cell = cell;
      place(lane);
    } else {
      current = count == 0 ? null : lanes[count - 1].cell;
    }
  }

  // There are few lanes and the one that moved tends to stay lowest, so this beats a heap.
  private void place(Lane lane) {
    int at = count++;
    for (; at > 0 && lanes[at - 1].cell.compareTo(lane.cell) < 0; at--) {
      lanes[at] = lanes[at - 1];
    }
    lanes[at] = lane;
    current = lanes[count - 1].cell;
  }
}
