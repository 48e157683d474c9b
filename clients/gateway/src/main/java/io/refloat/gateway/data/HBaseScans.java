package io.refloat.gateway.data;

import static io.refloat.gateway.calls.CallStatuses.failure;
import static io.refloat.gateway.calls.CallStatuses.invalid;

import com.google.bigtable.v2.ReadRowsRequest;
import com.google.bigtable.v2.RowFilter;
import com.google.bigtable.v2.RowSet;
import com.google.bigtable.v2.TimestampRange;
import io.grpc.Status;
import io.refloat.gateway.calls.ClientLibrary;
import java.util.List;
import java.util.stream.Stream;

/**
 * Refuses the requests that {@code bigtable-hbase} may have made out of another scan than they
 * describe. See journal/bugs/hbase-client-drops-parts-of-a-scan.md.
 */
final class HBaseScans {
  private HBaseScans() {}

  static void check(ReadRowsRequest request, ClientLibrary library) {
    if (!library.isHBase()) {
      return;
    }
    RowSet rows = request.getRows();
    // For the whole table it sends one range with no bounds.
    if (rows.getRowKeysCount() + rows.getRowRangesCount() == 0) {
      throw invalid("the scan's range of rows is empty, which bigtable-hbase sends as every row");
    }
    if (hasTimesWithNoBounds(request.getFilter())) {
      throw invalid(
          "bigtable-hbase sends the empty range of time at 0 as it sends all time. Leave the range out, or give it an end between 1 and Long.MAX_VALUE - 1");
    }
    if (library == ClientLibrary.HBASE_THAT_DROPS_REVERSAL && rows.getRowRangesCount() > 0) {
      throw failure(
          Status.FAILED_PRECONDITION,
          "bigtable-hbase before 2.10 sends a reversed scan as a forward one. Upgrade it or, if the"
              + " program reverses no scan, set google.bigtable.custom.user.agent to "
              + ClientLibrary.FORWARD_ONLY);
    }
  }

  private static boolean hasTimesWithNoBounds(RowFilter filter) {
    if (filter.hasTimestampRangeFilter()) {
      return filter.getTimestampRangeFilter().equals(TimestampRange.getDefaultInstance());
    }
    return Stream.of(filter.getChain().getFiltersList(), filter.getInterleave().getFiltersList())
        .flatMap(List::stream)
        .anyMatch(HBaseScans::hasTimesWithNoBounds);
  }
}
