package io.refloat.shard.cells;

import java.util.ArrayList;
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
  private final List<Lane> lanes = new ArrayList<>();

  private long moves;

  /** Starts at the first cell that is not before {@code start}. */
  public MergedCursor(List<CellCursor> cursors, StoredCell start) {
    for (CellCursor cursor : cursors) {
      StoredCell first = cursor.seek(start);
      if (first != null) {
        place(new Lane(cursor, first));
      }
    }
  }

  /** Valid until the next move; null at the end. */
  public @Nullable StoredCell current() {
    return lanes.isEmpty() ? null : lanes.getLast().cell;
  }

  /** How often any of the cursors has moved: a measure of the work done. */
  public long moves() {
    return moves;
  }

  public void next() {
    Lane lane = lanes.removeLast();
    moved(lane, lane.cursor.next());
  }

  /** Moves past every cell before {@code key}. */
  public void seek(StoredCell key) {
    while (!lanes.isEmpty() && lanes.getLast().cell.compareTo(key) < 0) {
      Lane lane = lanes.removeLast();
      // The target is usually the very next cell, and a step is far cheaper than a search.
      StoredCell cell = lane.cursor.next();
      moved(lane, cell != null && cell.compareTo(key) < 0 ? lane.cursor.seek(key) : cell);
    }
  }

  /** Moves to {@code key} only those cursors that hold nothing as late as {@code tombstone}. */
  public void skipHiddenBy(Sequence tombstone, StoredCell key) {
    for (Lane lane : List.copyOf(lanes)) {
      if (lane.cursor.newest().isBefore(tombstone) && lane.cell.compareTo(key) < 0) {
        lanes.remove(lane);
        moved(lane, lane.cursor.seek(key));
      }
    }
  }

  /** Moves past a put that {@code tombstone} hides, and maybe more that it hides in that column. */
  public void nextAfterHidden(Sequence tombstone, StoredCell endOfColumn) {
    Lane lane = lanes.removeLast();
    boolean allHidden = lane.cursor.newestBackdated().isBefore(tombstone);
    moved(lane, allHidden ? lane.cursor.seek(endOfColumn) : lane.cursor.next());
  }

  private void moved(Lane lane, @Nullable StoredCell cell) {
    moves++;
    if (cell != null) {
      lane.cell = cell;
      place(lane);
    }
  }

  // There are few lanes and the one that moved tends to stay lowest, so this beats a heap.
  private void place(Lane lane) {
    int at = lanes.size();
    while (at > 0 && lanes.get(at - 1).cell.compareTo(lane.cell) < 0) {
      at--;
    }
    lanes.add(at, lane);
  }
}
