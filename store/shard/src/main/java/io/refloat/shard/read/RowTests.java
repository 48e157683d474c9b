package io.refloat.shard.read;

import static java.util.Objects.requireNonNull;

import io.refloat.shard.cells.CellBounds;
import io.refloat.shard.cells.CellCursor;
import io.refloat.shard.cells.CellDemand;
import io.refloat.shard.cells.MergedCursor;
import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.expiry.Expiry;
import io.refloat.shard.model.ColumnPredicate;
import io.refloat.shard.model.FamilySpec;
import io.refloat.shard.model.Selection;
import io.refloat.shard.model.TimeRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Tells whether a row passes a read's {@link ColumnPredicate}s. It has cursors of its own, since a
 * tested column may come after those to return, and so nothing is copied of a row that fails.
 */
final class RowTests {
  /** The tests of one column, each with its range of time as the table stores timestamps. */
  private record OfColumn(FamilySpec family, byte[] qualifier, List<ColumnPredicate> tests) {}

  private final NavigableSet<OfColumn> columns =
      new TreeSet<>(
          Comparator.comparingInt((OfColumn it) -> it.family.id())
              .thenComparing(OfColumn::qualifier, Arrays::compareUnsigned));

  private final FilterWork work;
  private final List<ColumnPredicate> undecided = new ArrayList<>();

  RowTests(Selection selection, Expiry expiry, FilterWork work) {
    this.work = work;
    for (ColumnPredicate test : selection.tests()) {
      FamilySpec family = expiry.schema().named(test.column().family());
      var column = new OfColumn(family, test.column().qualifier(), new ArrayList<>());
      columns.add(column);
      TimeRange times = test.times().convert(selection.unit(), family.unit());
      requireNonNull(columns.floor(column))
          .tests
          .add(
              new ColumnPredicate(
                  test.column(), test.comparison(), test.value(), times, test.orMissing()));
    }
  }

  /** Lets the cursors leave out the other families, unless a row that has no others may pass. */
  void narrow(List<CellCursor> sources) {
    if (columns.stream().flatMap(it -> it.tests.stream()).allMatch(ColumnPredicate::orMissing)) {
      return;
    }
    long families =
        columns.stream()
            .mapToLong(it -> CellBounds.bitOf(it.family.id()))
            .reduce(0, (a, b) -> a | b);
    sources.forEach(it -> it.narrowTo(new CellDemand(families, 0)));
  }

  /** The cursor must not have passed any cell of the row. */
  boolean pass(MergedCursor cursor, StoredCell inRow, VisibleVersions versions) {
    var walk = new ColumnWalk(cursor, inRow, versions);
    for (OfColumn column : columns) {
      if (!pass(column, walk)) {
        return false;
      }
    }
    return true;
  }

  private boolean pass(OfColumn column, ColumnWalk walk) {
    walk.enter(column.family, column.qualifier);
    undecided.clear();
    undecided.addAll(column.tests);
    StoredCell put;
    while (!undecided.isEmpty() && (put = walk.visibleFrom(0)) != null) {
      if (!decideBy(put)) {
        return false;
      }
      walk.next();
    }
    return undecided.isEmpty() || undecided.stream().allMatch(ColumnPredicate::orMissing);
  }

  /** Decides the tests whose ranges do not lie below this version. False if one fails. */
  private boolean decideBy(StoredCell put) {
    for (int i = undecided.size() - 1; i >= 0; i--) {
      ColumnPredicate test = undecided.get(i);
      if (put.timestamp() <= test.times().last()) {
        undecided.remove(i);
        boolean isInRange = put.timestamp() >= test.times().first();
        if (!(isInRange ? work.testValue(put, test::accepts) : test.orMissing())) {
          return false;
        }
      }
    }
    return true;
  }
}
