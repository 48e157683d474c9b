package io.refloat.hbase.read;

import java.io.IOException;
import java.util.List;
import java.util.NavigableSet;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellComparator;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.filter.Filter;
import org.apache.hadoop.hbase.io.TimeRange;
import org.jspecify.annotations.Nullable;

/**
 * One family's place in a scan. A region reads each family with a scanner of its own, so "next
 * row", a seek and the end of the scan apply only to the family whose cell the filter was shown.
 */
final class FamilyCursor {
  private static final CellComparator ORDER = CellComparator.getInstance();

  private final Scan scan;
  private final Filter filter;
  private final @Nullable NavigableSet<byte[]> columns;
  private final TimeRange times;
  private final boolean isDeferred;

  private boolean isClosed;
  private @Nullable Cell sought;

  // Of the present row.
  private boolean isDoneWithRow;
  private @Nullable Cell finishedColumn;
  private @Nullable Cell lastIncluded;
  private int versions;
  private long included;

  FamilyCursor(Scan scan, Filter filter, byte[] family, boolean isDeferred) {
    this.scan = scan;
    this.filter = filter;
    this.isDeferred = isDeferred;
    NavigableSet<byte[]> named = scan.getFamilyMap().get(family);
    columns = FetchPlan.isWholeFamily(named) ? null : named;
    times = scan.getColumnFamilyTimeRange().getOrDefault(family, scan.getTimeRange());
  }

  /** Whether it is read only once the filter has accepted the row. */
  boolean isDeferred() {
    return isDeferred;
  }

  boolean isClosed() {
    return isClosed;
  }

  /** Where the filter has sent it, until it gets there. */
  @Nullable Cell sought() {
    return sought;
  }

  /** Whether a region would stop at this cell, which is the family's next. */
  boolean reaches(Cell cell) {
    if (sought != null) {
      int rows = compareRows(cell, sought);
      if (rows > 0 || (rows == 0 && ORDER.compare(cell, sought) >= 0)) {
        sought = null;
      }
    }
    return sought == null && !isClosed;
  }

  /** Positive if the first cell's row comes later in this scan. */
  int compareRows(Cell one, Cell other) {
    return scan.isReversed() ? ORDER.compareRows(other, one) : ORDER.compareRows(one, other);
  }

  /** Shows the family's next cell to the filter, if a region would, and adds what passes. */
  void show(Cell cell, List<Cell> passed) throws IOException {
    if (isDoneWithRow || !reaches(cell)) {
      return;
    }
    isClosed = filter.filterAllRemaining();
    if (isClosed || isInColumnOf(finishedColumn, cell) || !isSelected(cell)) {
      return;
    }
    Filter.ReturnCode code = filter.filterCell(cell);
    switch (code) {
      case INCLUDE, SKIP -> {}
      case INCLUDE_AND_NEXT_COL, NEXT_COL -> finishedColumn = cell;
      case INCLUDE_AND_SEEK_NEXT_ROW, NEXT_ROW -> isDoneWithRow = true;
      case SEEK_NEXT_USING_HINT -> seek(cell, filter.getNextCellHint(cell));
    }
    if (includes(code) && include(cell, passed)) {
      isDoneWithRow = true;
    } else {
      isClosed = filter.filterAllRemaining();
    }
  }

  void endRow() {
    isDoneWithRow = false;
    finishedColumn = null;
    lastIncluded = null;
    included = 0;
  }

  private boolean isSelected(Cell cell) {
    return times.withinTimeRange(cell.getTimestamp())
        && (columns == null || columns.contains(CellUtil.cloneQualifier(cell)));
  }

  /** A hint that leads against the scan's direction only skips the cell. */
  private void seek(Cell from, @Nullable Cell hint) {
    if (hint != null
        && (scan.isReversed() ? compareRows(hint, from) : ORDER.compare(hint, from)) > 0) {
      sought = new KeyValue(hint); // a filter may use the hint's arrays again
    }
  }

  /** Versions are counted after the filter. Returns whether the family has reached its limit. */
  @SuppressWarnings("ReferenceEquality") // a filter's own cell is copied, as HBase's wire would
  private boolean include(Cell cell, List<Cell> passed) throws IOException {
    versions = isInColumnOf(lastIncluded, cell) ? versions + 1 : 1;
    lastIncluded = cell;
    if (versions > scan.getMaxVersions()) {
      finishedColumn = cell;
      return false;
    }
    Cell transformed = filter.transformCell(cell);
    long returned = ++included - Math.max(0, scan.getRowOffsetPerColumnFamily());
    if (returned <= 0) {
      return false;
    }
    passed.add(transformed == cell ? cell : new KeyValue(transformed));
    int limit = scan.getMaxResultsPerColumnFamily();
    return limit >= 0 && returned >= limit;
  }

  private static boolean includes(Filter.ReturnCode code) {
    return code == Filter.ReturnCode.INCLUDE
        || code == Filter.ReturnCode.INCLUDE_AND_NEXT_COL
        || code == Filter.ReturnCode.INCLUDE_AND_SEEK_NEXT_ROW;
  }

  private static boolean isInColumnOf(@Nullable Cell earlier, Cell cell) {
    return earlier != null && CellUtil.matchingQualifier(earlier, cell);
  }
}
