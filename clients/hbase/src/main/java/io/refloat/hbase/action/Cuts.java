package io.refloat.hbase.action;

import java.util.Arrays;
import java.util.List;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Row;

/**
 * Where a stream of writes must not be cut. A raw copy puts a column's versions, and then deletes
 * single ones. Were the put applied alone, a deleted version could push out a live one.
 */
public final class Cuts {
  private Cuts() {}

  /** Whether it puts versions of one column, side by side as a copy has them. */
  public static boolean mayNeedNext(Row action) {
    return action instanceof Put put
        && put.getFamilyCellMap().values().stream().anyMatch(Cuts::hasVersions);
  }

  public static boolean belongTogether(Row action, Row next) {
    return next instanceof Delete
        && Arrays.equals(action.getRow(), next.getRow())
        && mayNeedNext(action);
  }

  private static boolean hasVersions(List<Cell> family) {
    Cell previous = null;
    for (Cell cell : family) {
      if (previous != null && CellUtil.matchingQualifier(previous, cell)) {
        return true;
      }
      previous = cell;
    }
    return false;
  }
}
