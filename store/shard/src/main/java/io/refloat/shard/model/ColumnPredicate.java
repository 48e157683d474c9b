package io.refloat.shard.model;

import java.util.Arrays;
import java.util.List;

/**
 * Compares the newest version of a column within a range of time with a value, as unsigned bytes.
 * The stored value is on the left.
 *
 * @param times in the unit of the request
 * @param orMissing whether it passes if there is no such version
 */
public record ColumnPredicate(
    Column column, Comparison comparison, byte[] value, TimeRange times, boolean orMissing) {
  public enum Comparison {
    LESS,
    LESS_OR_EQUAL,
    EQUAL,
    NOT_EQUAL,
    GREATER_OR_EQUAL,
    GREATER
  }

  public boolean accepts(byte[] stored, int from, int to) {
    int order = Arrays.compareUnsigned(stored, from, to, value, 0, value.length);
    return switch (comparison) {
      case LESS -> order < 0;
      case LESS_OR_EQUAL -> order <= 0;
      case EQUAL -> order == 0;
      case NOT_EQUAL -> order != 0;
      case GREATER_OR_EQUAL -> order >= 0;
      case GREATER -> order > 0;
    };
  }

  /** The condition that selects the tested version, and is met if the test passes. */
  public Condition.OnCells asCondition(TimestampUnit unit) {
    long until = times.last() == Long.MAX_VALUE ? 0 : times.last() + 1;
    return new Condition.OnCells(
        new Selection(List.of(), List.of(column), 1, times.first(), until, 0).in(unit),
        found ->
            found.isEmpty()
                ? orMissing
                : accepts(found.getFirst().value(), 0, found.getFirst().value().length),
        false);
  }
}
