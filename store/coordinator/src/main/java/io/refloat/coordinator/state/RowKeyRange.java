package io.refloat.coordinator.state;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Row keys from {@code start} up to but not including {@code end}. */
public record RowKeyRange(RowKey start, RowKey end) {
  public static final RowKeyRange ALL = new RowKeyRange(RowKey.UNBOUNDED, RowKey.UNBOUNDED);

  public boolean isEmpty() {
    return !end.isUnbounded() && start.compareTo(end) >= 0;
  }

  long keyBytes() {
    return (long) start.bytes().length + end.bytes().length;
  }

  /** Whether every key of {@code other} is in here. */
  public boolean encloses(RowKeyRange other) {
    return (start.isUnbounded() || start.compareTo(other.start) <= 0)
        && (end.isUnbounded() || (!other.end.isUnbounded() && other.end.compareTo(end) <= 0));
  }

  /** The keys in both. This is {@code bounds} itself where it can be, which saves memory. */
  public Optional<RowKeyRange> clippedTo(RowKeyRange bounds) {
    if (encloses(bounds)) {
      return Optional.of(bounds);
    }
    RowKey from = start.compareTo(bounds.start) > 0 ? start : bounds.start;
    boolean endsFirst =
        bounds.end.isUnbounded() || (!end.isUnbounded() && end.compareTo(bounds.end) < 0);
    RowKey to = endsFirst ? end : bounds.end;
    return to.isUnbounded() || from.compareTo(to) < 0
        ? Optional.of(new RowKeyRange(from, to))
        : Optional.empty();
  }

  /** The narrowest range that encloses both. */
  public RowKeyRange spanning(RowKeyRange other) {
    boolean endsLast =
        end.isUnbounded() || (!other.end.isUnbounded() && end.compareTo(other.end) > 0);
    return new RowKeyRange(
        start.compareTo(other.start) < 0 ? start : other.start, endsLast ? end : other.end);
  }

  /** The keys that are not in {@code hole}, as up to two ranges. */
  List<RowKeyRange> minus(RowKeyRange hole) {
    return Stream.of(
            new RowKeyRange(RowKey.UNBOUNDED, hole.start),
            new RowKeyRange(hole.end, RowKey.UNBOUNDED))
        .filter(side -> !side.equals(ALL))
        .flatMap(side -> clippedTo(side).stream())
        .toList();
  }

  @Override
  public String toString() {
    return "[" + start + ", " + end + ")";
  }
}
