package io.refloat.shard.edit;

import io.refloat.shard.cells.TimeRanges;
import io.refloat.shard.model.TimeRange;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** An edit's deletes by time. Those of one row, family or column become one tombstone. */
final class TimedDeletes {
  /** By the plain tombstone of the scope. */
  private final NavigableMap<NewCell, TimeRanges> byScope = new TreeMap<>();

  void add(NewCell scope, TimeRange times) {
    byScope.computeIfAbsent(scope, _ -> new TimeRanges()).add(times);
  }

  /** Whether any of them reaches the column of this tombstone. */
  boolean reach(NewCell column) {
    return byScope.containsKey(column)
        || byScope.containsKey(NewCell.deleteFamily(column.family()))
        || byScope.containsKey(NewCell.DELETE_ROW);
  }

  /**
   * One that covers every stored put is written as a plain tombstone, which reads pass with one
   * seek. A plain one that the edit already has for the scope stays.
   */
  void addTo(Set<NewCell> cells, long highestStored) {
    byScope.forEach(
        (scope, times) -> {
          if (times.covers(new TimeRange(0, highestStored))) {
            cells.add(scope);
          } else if (!times.isEmpty()) {
            cells.add(scope.withValue(times.encode()));
          }
        });
  }
}
