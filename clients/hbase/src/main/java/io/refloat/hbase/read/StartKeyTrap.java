package io.refloat.hbase.read;

import com.google.protobuf.ByteString;
import io.refloat.hbase.mapping.Failures;
import io.refloat.hbase.mapping.KeyValues;
import java.io.IOException;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.filter.Filter;
import org.apache.hadoop.hbase.filter.WhileMatchFilter;

/**
 * A forward scan that names columns shows its filter the start key even if there is no such row,
 * but only once HBase has flushed the family. A WhileMatchFilter that rejects that key then ends at
 * once. HBase thus has two answers to such a scan, and it is refused unless they are the same.
 */
final class StartKeyTrap {
  private final ByteString start;
  private boolean isSet;

  StartKeyTrap(Scan scan) throws IOException {
    start = ByteString.copyFrom(scan.getStartRow());
    boolean showsStartKey =
        scan.hasFilter()
            && !scan.isReversed()
            && scan.includeStartRow()
            && !scan.getFamilyMap().values().stream().allMatch(FetchPlan::isWholeFamily);
    if (showsStartKey) {
      for (Filter until :
          Filters.allIn(scan.getFilter()).filter(WhileMatchFilter.class::isInstance).toList()) {
        isSet |= rejectsStart(Filters.copyOf(until));
      }
    }
  }

  /** Takes each row that the filter has been shown, and whether it passed any cell. */
  void check(ByteString row, boolean hasPassedCells) throws IOException {
    isSet &= !row.equals(start);
    if (isSet && hasPassedCells) {
      throw Failures.refusal(
          "a WhileMatchFilter that rejects the start key of a scan that names columns, which in"
              + " HBase finds nothing once the table is flushed: start at a key that it accepts");
    }
  }

  private boolean rejectsStart(Filter until) throws IOException {
    return until.filterRowKey(
        KeyValues.of(start, new byte[0], ByteString.EMPTY, 0, ByteString.EMPTY));
  }
}
