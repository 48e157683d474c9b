package io.refloat.hbase.read;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellComparator;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.filter.Filter;
import org.apache.hadoop.hbase.filter.FilterList;
import org.apache.hadoop.hbase.util.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * Shows rows to a copy of the application's filter, by the calls and in the order that a region
 * would use. Filters have state, so that order is their meaning. No filter is interpreted here.
 */
final class FilterWalk {
  /** What the filter has made of the present row's key. */
  private enum Key {
    UNSEEN,
    ACCEPTED,
    /** A region goes to the next row by reading this one, so the filter sees its cells. */
    REJECTED,
    PASSED_OVER
  }

  private final Scan scan;
  private final Filter filter;
  private final boolean loadsOnDemand;
  private final Map<byte[], FamilyCursor> cursors = new TreeMap<>(Bytes.BYTES_COMPARATOR);
  private Key key = Key.UNSEEN;
  private boolean hasEnded;

  /** The latest cell that was looked up, and its family's cursor. */
  private @Nullable Cell latest;

  private @Nullable FamilyCursor latestCursor;

  FilterWalk(Scan scan) throws IOException {
    this.scan = scan;
    loadsOnDemand = !Boolean.FALSE.equals(scan.getLoadColumnFamiliesOnDemandValue());
    filter = scan.hasFilter() ? Filters.copyOf(scan.getFilter()) : new FilterList();
    filter.setReversed(scan.isReversed());
  }

  boolean hasEnded() {
    return hasEnded;
  }

  boolean defers(byte[] family) throws IOException {
    return loadsOnDemand && !filter.isFamilyEssential(family);
  }

  /**
   * Returns what HBase would return of these cells, which are in its order. A row may come in parts
   * unless the filter looks at whole rows, or {@link #defers} one of its families.
   */
  List<Cell> pass(List<Cell> cells, boolean endsRow) throws IOException {
    var passed = new ArrayList<Cell>(cells.size());
    var deferred = new ArrayList<Cell>();
    for (Cell cell : cells) {
      FamilyCursor cursor = cursorOf(cell);
      if (cursor.isDeferred()) {
        deferred.add(cell);
      } else if (cursor.reaches(cell)) {
        key = key == Key.UNSEEN ? judgeKeyOf(cell) : key;
        if (key != Key.PASSED_OVER) {
          cursor.show(cell, passed);
        }
      }
    }
    if (key != Key.ACCEPTED) {
      passed.clear();
    } else if (endsRow) {
      finish(passed, deferred);
    }
    if (endsRow && key != Key.UNSEEN) {
      key = Key.UNSEEN;
      cursors.values().forEach(FamilyCursor::endRow);
      filter.reset();
      hasEnded |= filter.filterAllRemaining();
    }
    return passed;
  }

  /** The nearest row at which any family goes on, if the filter has sent all of them somewhere. */
  Optional<byte[]> soughtRow() {
    if (cursors.size() != scan.numFamilies()
        && !Filters.seeksAlikeInAllFamilies(scan.getFilter())) {
      return Optional.empty(); // a family that has not been met may have cells on the way
    }
    Cell nearest = null;
    for (FamilyCursor cursor : cursors.values()) {
      if (!cursor.isClosed() && !cursor.isDeferred()) {
        Cell sought = cursor.sought();
        if (sought == null) {
          return Optional.empty();
        }
        nearest = nearest == null || cursor.compareRows(sought, nearest) < 0 ? sought : nearest;
      }
    }
    return Optional.ofNullable(nearest).map(CellUtil::cloneRow);
  }

  private Key judgeKeyOf(Cell first) throws IOException {
    if (!filter.filterAllRemaining() && !filter.filterRowKey(first)) {
      return Key.ACCEPTED;
    }
    hasEnded = filter.filterAllRemaining();
    return hasEnded || scan.isReversed() ? Key.PASSED_OVER : Key.REJECTED;
  }

  /** A row that filterRowCells has emptied is not put to filterRow, and gets its deferred cells. */
  private void finish(List<Cell> passed, List<Cell> deferred) throws IOException {
    boolean hadCells = !passed.isEmpty();
    if (filter.hasFilterRow()) {
      filter.filterRowCells(passed);
      passed.replaceAll(cell -> cell instanceof KeyValue ? cell : new KeyValue(cell));
    }
    boolean isVetoed = !passed.isEmpty() && filter.filterRow();
    if (isVetoed || !hadCells) {
      passed.clear();
    } else if (!deferred.isEmpty()) {
      for (Cell cell : deferred) {
        cursorOf(cell).show(cell, passed);
      }
      passed.sort(CellComparator.getInstance());
    }
  }

  private FamilyCursor cursorOf(Cell cell) throws IOException {
    if (latestCursor != null && CellUtil.matchingFamily(latest, cell)) {
      return latestCursor;
    }
    byte[] family = CellUtil.cloneFamily(cell);
    FamilyCursor cursor = cursors.get(family);
    if (cursor == null) {
      cursor = new FamilyCursor(scan, filter, family, defers(family));
      cursors.put(family, cursor);
    }
    latest = cell;
    latestCursor = cursor;
    return cursor;
  }
}
