package io.refloat.shard.edit;

import io.refloat.shard.cells.CellType;
import io.refloat.shard.cells.TimeRanges;
import io.refloat.shard.model.InvalidRequestException;
import io.refloat.shard.model.TimeRange;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The cells of an edit as its mutations so far have left them, over the stored ones that they
 * depend on. The cells of one edit share a sequence, and a tombstone hides only earlier ones, so a
 * delete takes out the puts before it here.
 */
final class DraftRow {
  private final NavigableSet<NewCell> cells = new TreeSet<>();

  /** The newest stored version of the columns that the change reads, until it deletes them. */
  private final NavigableSet<NewCell> stored = new TreeSet<>();

  /** The versions that a put in place may replace. */
  private final NavigableSet<NewCell> replaceable = new TreeSet<>();

  private final boolean readsItsRow;
  private @Nullable TimedDeletes timed;

  DraftRow(boolean readsItsRow) {
    this.readsItsRow = readsItsRow;
  }

  void noteNewest(NewCell version) {
    stored.add(version);
  }

  void noteReplaceable(NewCell version) {
    replaceable.add(version);
  }

  /** From the higher version down to the lower, both included. */
  Collection<NewCell> replaceable(NewCell top, NewCell bottom) {
    return replaceable.subSet(top, true, bottom, true);
  }

  void put(NewCell version) {
    replaceIn(cells, version);
    if (readsItsRow) {
      replaceIn(replaceable, version);
    }
  }

  private static void replaceIn(NavigableSet<NewCell> set, NewCell cell) {
    if (!set.add(cell)) {
      set.remove(cell);
      set.add(cell);
    }
  }

  void delete(NewCell tombstone) {
    removeCovered(cells, tombstone);
    removeCovered(stored, tombstone);
    removeCovered(replaceable, tombstone);
    cells.add(tombstone);
  }

  private static void removeCovered(NavigableSet<NewCell> set, NewCell tombstone) {
    for (NewCell next; (next = set.ceiling(tombstone)) != null && tombstone.covers(next); ) {
      set.remove(next);
    }
  }

  /** Returns how many of the edit's cells it has looked at and left. */
  long delete(NewCell scope, TimeRange times) {
    deleteStored(scope, times);
    if (times.isEmpty()) {
      return 0;
    }
    long left = 0;
    for (NavigableSet<NewCell> set : List.of(cells, replaceable)) {
      if (scope.kind() == CellType.DELETE_COLUMN) {
        set.subSet(scope.at(times.last()), true, scope.at(times.first()), true).clear();
        continue;
      }
      Iterator<NewCell> following = set.tailSet(scope, false).iterator();
      while (following.hasNext()) {
        NewCell cell = following.next();
        if (!scope.covers(cell)) {
          break;
        }
        if (cell.kind() == CellType.PUT && times.contains(cell.timestamp())) {
          following.remove();
        } else {
          left++;
        }
      }
    }
    return left;
  }

  /** Spares the edit's own puts. */
  void deleteStored(NewCell scope, TimeRange times) {
    timed = timed == null ? new TimedDeletes() : timed;
    timed.add(scope, times);
  }

  /** The newest version of the column of this tombstone. */
  @Nullable NewCell newest(NewCell column) {
    if (timed != null && timed.reach(column)) {
      throw new InvalidRequestException(
          "a change cannot increment, append to or read a column after deleting from it by time:"
              + " put the delete last");
    }
    NewCell old = firstIn(stored, column);
    NewCell own = firstIn(cells, column);
    return old == null || (own != null && own.timestamp() >= old.timestamp()) ? own : old;
  }

  /** Whether the version is one of the edit's own. */
  boolean hasPut(NewCell version) {
    return cells.contains(version);
  }

  private static @Nullable NewCell firstIn(NavigableSet<NewCell> set, NewCell column) {
    NewCell first = set.higher(column);
    return first != null && column.covers(first) ? first : null;
  }

  /** Of the finished cells. */
  boolean sparesOlderVersions() {
    return timed != null
        && cells.stream()
            .anyMatch(it -> it.kind() != CellType.PUT && TimeRanges.sparesOlder(it.value()));
  }

  /** The edit's cells. {@code highestStored} is asked only if there is a delete by time. */
  NewCell[] finish(LongSupplier highestStored) {
    if (timed != null) {
      timed.addTo(cells, highestStored.getAsLong());
    }
    return cells.size() == 1 ? new NewCell[] {cells.first()} : cells.toArray(new NewCell[0]);
  }
}
