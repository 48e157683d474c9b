package io.refloat.hbase.read;

import static io.refloat.hbase.mapping.KeyValues.wrap;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.refloat.client.Cells;
import io.refloat.client.ColumnTest;
import io.refloat.client.Keys;
import io.refloat.client.RowRange;
import io.refloat.hbase.mapping.ColumnTests;
import io.refloat.protocol.Limits;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.filter.BinaryComparator;
import org.apache.hadoop.hbase.filter.ColumnPaginationFilter;
import org.apache.hadoop.hbase.filter.ColumnPrefixFilter;
import org.apache.hadoop.hbase.filter.ColumnRangeFilter;
import org.apache.hadoop.hbase.filter.ColumnValueFilter;
import org.apache.hadoop.hbase.filter.FamilyFilter;
import org.apache.hadoop.hbase.filter.Filter;
import org.apache.hadoop.hbase.filter.FirstKeyOnlyFilter;
import org.apache.hadoop.hbase.filter.KeyOnlyFilter;
import org.apache.hadoop.hbase.filter.MultiRowRangeFilter;
import org.apache.hadoop.hbase.filter.MultipleColumnPrefixFilter;
import org.apache.hadoop.hbase.filter.PageFilter;
import org.apache.hadoop.hbase.filter.PrefixFilter;
import org.apache.hadoop.hbase.filter.QualifierFilter;
import org.apache.hadoop.hbase.filter.RowFilter;
import org.apache.hadoop.hbase.filter.SingleColumnValueFilter;
import org.apache.hadoop.hbase.filter.TimestampsFilter;
import org.apache.hadoop.hbase.filter.ValueFilter;
import org.apache.hadoop.hbase.util.Bytes;

/**
 * Has servers leave out rows, cells and values that cannot change what a filter does. The filter is
 * never replaced: it still runs on the rest. Filters affect each other in a list, so each rule
 * holds only in a list of known classes, all of which must pass.
 */
final class Narrowing {
  private static final int MAX_TESTS = 16;

  /** They let every cell of a row pass, or none, whatever the cells are. */
  private static final Set<Class<?>> ON_ROWS =
      Set.of(
          PrefixFilter.class,
          RowFilter.class,
          MultiRowRangeFilter.class,
          PageFilter.class,
          KeyOnlyFilter.class);

  private static final Set<Class<?>> ON_QUALIFIERS =
      Set.of(
          ColumnRangeFilter.class,
          ColumnPrefixFilter.class,
          FirstKeyOnlyFilter.class,
          ColumnPaginationFilter.class);

  /** They remember nothing of one row at the next. */
  private static final Set<Class<?>> WITHIN_A_ROW =
      Sets.union(
              ON_QUALIFIERS,
              Set.of(
                  SingleColumnValueFilter.class,
                  ColumnValueFilter.class,
                  ValueFilter.class,
                  QualifierFilter.class,
                  FamilyFilter.class,
                  MultipleColumnPrefixFilter.class,
                  TimestampsFilter.class))
          .immutableCopy();

  private Narrowing() {}

  /** The scan must have a filter and one range of time, and {@code wide} all its versions. */
  static FetchPlan of(FetchPlan wide, Scan scan) throws IOException {
    List<Filter> all = Filters.conjunctsOf(scan.getFilter()).toList();
    List<Filter> onCells = all.stream().filter(it -> !ON_ROWS.contains(it.getClass())).toList();
    if (!areAll(onCells, WITHIN_A_ROW)) {
      return wide;
    }
    Cells cells = wide.cells();
    List<ColumnTest> tests = List.of();
    if (areAll(onCells, ON_QUALIFIERS)) {
      cells = selectQualifiers(needsValues(all) ? cells : cells.withoutValues(), onCells, scan);
    } else if (areAll(onCells, Set.of(SingleColumnValueFilter.class))
        && !FetchPlan.countsCellsOfFamilies(scan)) {
      tests = testsOf(all, scan);
    }
    return new FetchPlan(cells, selectKeys(all, scan), tests, true);
  }

  private static boolean areAll(List<Filter> filters, Set<Class<?>> classes) {
    return filters.stream().allMatch(it -> classes.contains(it.getClass()));
  }

  /** In reverse, what HBase makes of ranges depends on the rows between them. */
  private static Keys selectKeys(List<Filter> filters, Scan scan) {
    Keys keys = Keys.ALL;
    for (Filter filter : filters) {
      if (filter instanceof MultiRowRangeFilter ranges && !scan.isReversed()) {
        return Keys.ALL.in(ranges.getRowRanges().stream().map(Narrowing::withItsEnds).toList());
      }
      if (filter instanceof PrefixFilter prefix && prefix.getPrefix() != null) {
        keys = Keys.ALL.in(List.of(RowRange.prefix(wrap(prefix.getPrefix().clone()))));
      }
    }
    return keys;
  }

  private static RowRange withItsEnds(MultiRowRangeFilter.RowRange range) {
    return new RowRange(
        ByteString.copyFrom(range.getStartRow()), KeySpan.bound(range.getStopRow(), true));
  }

  /** A KeyOnlyFilter has another form, which returns each value's length. */
  private static boolean needsValues(List<Filter> filters) throws IOException {
    Optional<Filter> first = filters.stream().filter(KeyOnlyFilter.class::isInstance).findFirst();
    return first.isEmpty()
        || !Arrays.equals(first.get().toByteArray(), new KeyOnlyFilter().toByteArray());
  }

  /**
   * A range hides cells only from the filters after it, so only one that comes first is used. And a
   * cell before it lets a later range seek, past cells that a filter between them would count.
   */
  private static Cells selectQualifiers(Cells all, List<Filter> filters, Scan scan) {
    if (filters.stream().dropWhile(Narrowing::isRange).anyMatch(Narrowing::isRange)) {
      return all;
    }
    Optional<RowRange> range = filters.stream().findFirst().flatMap(Narrowing::qualifiersOf);
    Cells cells = range.map(it -> all.qualifiersBetween(it.start(), it.end())).orElse(all);
    List<Filter> rest = filters.subList(range.isPresent() ? 1 : 0, filters.size());
    if (rest.isEmpty()) {
      return cells.versions(Math.max(1, scan.getMaxVersions()));
    }
    long columns = rest.size() == 1 ? columnsCounted(rest.get(0), range.orElse(RowRange.ALL)) : 0;
    return columns > 0 && columns <= Integer.MAX_VALUE
        ? cells.versions(1).firstCellsOfEachFamily((int) columns)
        : cells;
  }

  private static boolean isRange(Filter filter) {
    return filter instanceof ColumnPrefixFilter || filter instanceof ColumnRangeFilter;
  }

  /** Empty unless the filter is a range that holds some qualifier, and that servers take. */
  private static Optional<RowRange> qualifiersOf(Filter filter) {
    Optional<RowRange> range = Optional.empty();
    if (filter instanceof ColumnPrefixFilter prefix && prefix.getPrefix() != null) {
      range = Optional.of(RowRange.prefix(ByteString.copyFrom(prefix.getPrefix())));
    } else if (filter instanceof ColumnRangeFilter ends) {
      byte[] min = ends.getMinColumn();
      byte[] max = ends.getMaxColumn();
      byte[] from = min == null ? new byte[0] : KeySpan.pastIf(!ends.isMinColumnInclusive(), min);
      byte[] until = max == null ? new byte[0] : KeySpan.pastIf(ends.isMaxColumnInclusive(), max);
      if (max == null || Bytes.compareTo(from, until) < 0) {
        range = Optional.of(new RowRange(wrap(from), wrap(until)));
      }
    }
    return range.filter(
        it -> Math.max(it.start().size(), it.end().size()) <= Limits.MAX_QUALIFIER_BYTES);
  }

  /** How many columns of a family's range the filter needs at most, or 0 if that is not known. */
  private static long columnsCounted(Filter filter, RowRange range) {
    if (filter instanceof ColumnPaginationFilter page) {
      if (page.getColumnOffset() == null) {
        return (long) page.getOffset() + page.getLimit();
      }
      boolean skipsNone = Bytes.compareTo(page.getColumnOffset(), range.start().toByteArray()) <= 0;
      return skipsNone ? page.getLimit() : 0;
    }
    return filter instanceof FirstKeyOnlyFilter ? 1 : 0;
  }

  /** A PageFilter counts the rows that the filters after it reject, so those must be sent. */
  private static List<ColumnTest> testsOf(List<Filter> filters, Scan scan) {
    return filters.stream()
        .takeWhile(it -> !(it instanceof PageFilter))
        .filter(SingleColumnValueFilter.class::isInstance)
        .flatMap(it -> testOf((SingleColumnValueFilter) it, scan).stream())
        .limit(MAX_TESTS)
        .toList();
  }

  private static Optional<ColumnTest> testOf(SingleColumnValueFilter filter, Scan scan) {
    if (filter.getComparator().getClass() != BinaryComparator.class
        || !filter.getLatestVersionOnly()
        || !isSelected(filter, scan)) {
      return Optional.empty();
    }
    return ColumnTests.of(
            filter.getFamily(),
            filter.getQualifier(),
            filter.getCompareOperator(),
            filter.getComparator().getValue().clone(),
            scan.getTimeRange())
        .map(test -> filter.getFilterIfMissing() ? test : test.orMissing());
  }

  /** To the filter, a column that the scan does not select is missing. */
  private static boolean isSelected(SingleColumnValueFilter filter, Scan scan) {
    if (filter.getFamily() == null
        || filter.getFamily().length == 0
        || filter.getQualifier() == null) {
      return false;
    }
    NavigableSet<byte[]> columns = scan.getFamilyMap().get(filter.getFamily());
    if (columns != null && !columns.isEmpty()) {
      return columns.contains(filter.getQualifier());
    }
    return !scan.hasFamilies() || scan.getFamilyMap().containsKey(filter.getFamily());
  }
}
