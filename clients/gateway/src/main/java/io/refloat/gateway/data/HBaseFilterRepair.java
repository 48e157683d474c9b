package io.refloat.gateway.data;

import static io.refloat.gateway.calls.CallStatuses.invalid;
import static io.refloat.gateway.data.RowFilters.chainOf;
import static io.refloat.gateway.data.RowFilters.everywhere;
import static io.refloat.gateway.data.RowFilters.leavesOf;
import static io.refloat.gateway.data.RowFilters.linksOf;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.bigtable.v2.RowFilter;
import com.google.bigtable.v2.ValueRange;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Undoes what {@code bigtable-hbase} does to some of HBase's filters. */
final class HBaseFilterRepair {
  private static final RowFilter STRIP =
      RowFilter.newBuilder().setStripValueTransformer(true).build();

  /** What it sends for a KeyOnlyFilter, which in HBase limits no versions. */
  static final RowFilter KEY_ONLY =
      RowFilter.newBuilder()
          .setChain(
              RowFilter.Chain.newBuilder()
                  .addFilters(RowFilter.newBuilder().setCellsPerColumnLimitFilter(1))
                  .addFilters(STRIP))
          .build();

  private static final RowFilter NOT_EMPTY =
      RowFilter.newBuilder()
          .setValueRangeFilter(
              ValueRange.newBuilder().setStartValueClosed(ByteString.copyFrom(new byte[1])))
          .build();

  /** Ends a prefix. Java's patterns lack it, so a caller's own has it only at both ends. */
  private static final String ANY_BYTES = "\\C*";

  /** A quoted backslash is matched too, so that it is not taken to quote what follows it. */
  private static final Pattern QUOTED_TWICE = Pattern.compile("\\\\(?:@([@{}])|(\\\\))");

  private HBaseFilterRepair() {}

  static RowFilter ofKeyOnly(RowFilter filter) {
    return everywhere(filter, part -> part.equals(KEY_ONLY) ? STRIP : part);
  }

  /** It quotes a column prefix for RE2, and then again for a language that Bigtable lacks. */
  static RowFilter ofPrefixes(RowFilter filter) {
    return everywhere(filter, HBaseFilterRepair::quotedOnce);
  }

  private static RowFilter quotedOnce(RowFilter filter) {
    String pattern = filter.getColumnQualifierRegexFilter().toString(ISO_8859_1);
    if (!pattern.endsWith(ANY_BYTES) || pattern.startsWith(ANY_BYTES)) {
      return filter;
    }
    String meant = QUOTED_TWICE.matcher(pattern).replaceAll("\\\\$1$2");
    return RowFilter.newBuilder()
        .setColumnQualifierRegexFilter(ByteString.copyFrom(meant, ISO_8859_1))
        .build();
  }

  /** It puts a wildcard at both ends of a pattern, with no group. HBase's dot matches a newline. */
  static RowFilter ofPatterns(RowFilter filter) {
    return everywhere(filter, HBaseFilterRepair::grouped);
  }

  private static RowFilter grouped(RowFilter filter) {
    RowFilter.Builder meant = filter.toBuilder();
    switch (filter.getFilterCase()) {
      case ROW_KEY_REGEX_FILTER ->
          meant.setRowKeyRegexFilter(grouped(filter.getRowKeyRegexFilter(), ANY_BYTES));
      case FAMILY_NAME_REGEX_FILTER ->
          meant.setFamilyNameRegexFilterBytes(
              grouped(filter.getFamilyNameRegexFilterBytes(), ".*"));
      case COLUMN_QUALIFIER_REGEX_FILTER ->
          meant.setColumnQualifierRegexFilter(
              grouped(filter.getColumnQualifierRegexFilter(), ANY_BYTES));
      case VALUE_REGEX_FILTER ->
          meant.setValueRegexFilter(grouped(filter.getValueRegexFilter(), ANY_BYTES));
      default -> {}
    }
    return meant.build();
  }

  private static ByteString grouped(ByteString sent, String wildcard) {
    String pattern = sent.toString(ISO_8859_1);
    int end = pattern.length() - wildcard.length();
    if (end <= wildcard.length() || !pattern.startsWith(wildcard) || !pattern.endsWith(wildcard)) {
      return sent;
    }
    String own = pattern.substring(wildcard.length(), end);
    return ByteString.copyFrom(wildcard + "((?s)" + own + ")" + wildcard, ISO_8859_1);
  }

  /** HBase strips values only after all of a list's filters have seen them. */
  static RowFilter ofStripping(RowFilter filter) {
    return everywhere(filter, HBaseFilterRepair::strippingLast);
  }

  private static RowFilter strippingLast(RowFilter filter) {
    var links = new ArrayList<>(linksOf(filter));
    if (!readsStrippedValues(links)) {
      return filter;
    }
    links.removeIf(STRIP::equals);
    if (readsStrippedValues(links)) {
      throw invalid(
          "bigtable-hbase has a KeyOnlyFilter within MUST_PASS_ONE hide values from the filters after that list. Put the list last");
    }
    links.add(STRIP);
    return chainOf(links);
  }

  private static boolean readsStrippedValues(List<RowFilter> links) {
    return links.stream()
        .dropWhile(link -> leavesOf(link).noneMatch(STRIP::equals))
        .skip(1)
        .flatMap(RowFilters::leavesOf)
        .flatMap(it -> leavesOf(it.hasCondition() ? it.getCondition().getPredicateFilter() : it))
        .anyMatch(RowFilters::isOnValues);
  }

  /**
   * A checkAndMutate looks at the newest version within its range of time, and takes an empty value
   * for none. The library sends the limit of one version, the column, any range and any comparison.
   */
  static RowFilter ofCheck(RowFilter predicate) {
    var links = new ArrayList<>(linksOf(predicate));
    if (links.size() < 3 || !links.getFirst().hasCellsPerColumnLimitFilter()) {
      return predicate;
    }
    if (leavesOf(links.getLast()).noneMatch(RowFilters::isOnValues)) {
      links.add(NOT_EMPTY);
    }
    RowFilter newest = links.removeFirst();
    links.add(links.size() - 1, newest);
    return chainOf(links);
  }
}
