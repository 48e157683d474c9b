package io.refloat.gateway.data;

import static io.refloat.gateway.calls.CallStatuses.failure;
import static io.refloat.gateway.calls.CallStatuses.invalid;
import static io.refloat.gateway.data.RowFilters.leavesOf;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.bigtable.v2.ColumnRange;
import com.google.bigtable.v2.ReadRowsRequest;
import com.google.bigtable.v2.RowFilter;
import com.google.bigtable.v2.RowSet;
import com.google.bigtable.v2.TimestampRange;
import com.google.bigtable.v2.ValueRange;
import io.grpc.Status;
import io.refloat.gateway.calls.ClientLibrary;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Refuses the requests that {@code bigtable-hbase} may have made out of another scan than they
 * describe. See journal/bugs/hbase-client-drops-parts-of-a-scan.md.
 */
final class HBaseScans {
  private static final Pattern PREFIX = Pattern.compile("(?:[^\\\\]|\\\\[^C])*+\\\\C\\*");

  private HBaseScans() {}

  static void check(ReadRowsRequest request, ClientLibrary library) {
    if (!library.mayBeHBase()) {
      return;
    }
    RowSet rows = request.getRows();
    // For the whole table it sends one range with no bounds.
    if (rows.getRowKeysCount() + rows.getRowRangesCount() == 0) {
      throw refusal(
          library, "the scan's range of rows is empty, which bigtable-hbase sends as every row");
    }
    if (library == ClientLibrary.HBASE_THAT_DROPS_REVERSAL && rows.getRowRangesCount() > 0) {
      throw failure(
          Status.FAILED_PRECONDITION,
          "bigtable-hbase before 2.10 sends a reversed scan as a forward one. Upgrade it or, if the"
              + " program reverses no scan, set google.bigtable.custom.user.agent to "
              + ClientLibrary.FORWARD_ONLY);
    }
  }

  /** Throws if it cannot be told what the library's caller meant. */
  static MeantRead readAsMeant(RowFilter sent, ClientLibrary library) {
    RowFilter filter = withPartsRepaired(sent, library);
    return library.isHBase() ? MeantRead.inHBasesOrder(filter) : MeantRead.asSent(filter);
  }

  static RowFilter predicateAsMeant(RowFilter sent, ClientLibrary library) {
    RowFilter filter = withPartsRepaired(sent, library);
    return library.isHBase() ? HBaseFilterRepair.ofCheck(filter) : filter;
  }

  private static RowFilter withPartsRepaired(RowFilter filter, ClientLibrary library) {
    if (!library.mayBeHBase()) {
      return filter;
    }
    check(filter, library);
    if (library == ClientLibrary.UNKNOWN) {
      if (!HBaseFilterRepair.ofPrefixes(filter).equals(filter)) {
        throw refusal(
            library, "bigtable-hbase adds an @ before each @, { and } of a column prefix");
      }
      return filter;
    }
    if (filter.equals(HBaseFilterRepair.KEY_ONLY)) {
      throw refusal(
          library,
          "bigtable-hbase sends a lone KeyOnlyFilter on all versions as it sends the newest without values. Name the families");
    }
    return HBaseFilterRepair.ofPatterns(
        HBaseFilterRepair.ofKeyOnly(HBaseFilterRepair.ofPrefixes(filter)));
  }

  private static void check(RowFilter filter, ClientLibrary library) {
    if (filter.hasTimestampRangeFilter()
        && filter.getTimestampRangeFilter().equals(TimestampRange.getDefaultInstance())) {
      throw refusal(
          library,
          "bigtable-hbase sends the empty range of time at 0 as it sends all time. Leave the range out, or give it an end between 1 and Long.MAX_VALUE - 1");
    }
    if ((filter.hasValueRangeFilter() && hasNoBound(filter.getValueRangeFilter()))
        || (filter.hasColumnRangeFilter() && hasNoBound(filter.getColumnRangeFilter()))) {
      throw refusal(
          library,
          "bigtable-hbase sends a comparison of order with an empty value or qualifier as one that everything passes. Use EQUAL, or compare with a single zero byte");
    }
    if (library.isHBase() && filter.hasInterleave() && hasLostRangesOfRows(filter)) {
      throw invalid(
          "bigtable-hbase sends a MultiRowRangeFilter within MUST_PASS_ONE as a filter that everything passes. Make a scan for each alternative");
    }
    if (library.isHBase() && isWhileMatchOfLostRanges(RowFilters.linksOf(filter))) {
      throw invalid(
          "bigtable-hbase sends a MultiRowRangeFilter within a WhileMatchFilter as a filter that everything passes. Give the scan a stop row");
    }
    RowFilters.partsOf(filter.toBuilder()).forEach(part -> check(part.build(), library));
  }

  /**
   * Among ranges and prefixes alone, the request's own rows are just the right ones. Labels are
   * those of a WhileMatchFilter, or of a BigtableFilter.
   */
  private static boolean hasLostRangesOfRows(RowFilter interleave) {
    return leavesOf(interleave).anyMatch(RowFilter::hasPassAllFilter)
        && leavesOf(interleave).noneMatch(RowFilter::hasApplyLabelTransformer)
        && !leavesOf(interleave)
            .allMatch(
                it ->
                    it.hasPassAllFilter()
                        || PREFIX
                            .matcher(it.getRowKeyRegexFilter().toString(ISO_8859_1))
                            .matches());
  }

  /** The library follows the wrapped filter with an interleave that labels what has come out. */
  private static boolean isWhileMatchOfLostRanges(List<RowFilter> links) {
    return links.stream().anyMatch(RowFilter::hasPassAllFilter)
        && links.getLast().hasInterleave()
        && leavesOf(links.getLast())
            .limit(1)
            .anyMatch(it -> it.getApplyLabelTransformer().endsWith("-out"));
  }

  private static boolean hasNoBound(ValueRange range) {
    return range.equals(ValueRange.getDefaultInstance());
  }

  private static boolean hasNoBound(ColumnRange range) {
    return range.equals(ColumnRange.newBuilder().setFamilyName(range.getFamilyName()).build());
  }

  private static RuntimeException refusal(ClientLibrary library, String why) {
    return invalid(
        library == ClientLibrary.UNKNOWN
            ? "have your proxy pass the user agent on, or this may come from bigtable-hbase: " + why
            : why);
  }
}
