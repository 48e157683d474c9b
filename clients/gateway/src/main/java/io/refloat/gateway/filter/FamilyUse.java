package io.refloat.gateway.filter;

import com.google.bigtable.v2.RowFilter;
import com.google.protobuf.ByteString;
import io.refloat.filter.ByteRegex;
import io.refloat.filter.FilterMeter;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Tells which families can have a bearing on what a filter returns.
 *
 * @param patterns each of the filter's patterns on families, compiled
 */
record FamilyUse(RowFilter whole, Map<String, ByteRegex> patterns) {
  /** It is asked only about dropped families, whose names are short. */
  private static final FilterMeter UNMETERED =
      new FilterMeter() {
        @Override
        public void compute(long steps) {}

        @Override
        public void allocate(long bytes) {}
      };

  /** What a filter does with one family's cells. */
  private enum Use {
    BLOCKS,
    MAY_PASS,
    /** They count even if a later link blocks them. */
    DEPENDS
  }

  boolean needs(String family) {
    return useBy(whole, family) != Use.BLOCKS;
  }

  private Use useBy(RowFilter filter, String family) {
    return switch (filter.getFilterCase()) {
      case CHAIN ->
          usesBy(filter.getChain().getFiltersList(), family)
              .filter(it -> it != Use.MAY_PASS)
              .findFirst()
              .orElse(Use.MAY_PASS);
      case INTERLEAVE -> most(usesBy(filter.getInterleave().getFiltersList(), family));
      case CONDITION -> useBy(filter.getCondition(), family);
      case FAMILY_NAME_REGEX_FILTER ->
          matches(filter.getFamilyNameRegexFilter(), family) ? Use.MAY_PASS : Use.BLOCKS;
      case COLUMN_RANGE_FILTER ->
          filter.getColumnRangeFilter().getFamilyName().equals(family) ? Use.MAY_PASS : Use.BLOCKS;
      case BLOCK_ALL_FILTER -> Use.BLOCKS;
      case SINK, CELLS_PER_ROW_LIMIT_FILTER, CELLS_PER_ROW_OFFSET_FILTER -> Use.DEPENDS;
      default -> Use.MAY_PASS;
    };
  }

  private Use useBy(RowFilter.Condition condition, String family) {
    if (useBy(condition.getPredicateFilter(), family) != Use.BLOCKS) {
      return Use.DEPENDS;
    }
    return most(
        Stream.of(
            condition.hasTrueFilter() ? useBy(condition.getTrueFilter(), family) : Use.BLOCKS,
            condition.hasFalseFilter() ? useBy(condition.getFalseFilter(), family) : Use.BLOCKS));
  }

  private Stream<Use> usesBy(List<RowFilter> filters, String family) {
    return filters.stream().map(it -> useBy(it, family));
  }

  private static Use most(Stream<Use> uses) {
    return uses.max(Comparator.naturalOrder()).orElseThrow();
  }

  private boolean matches(String pattern, String family) {
    return Objects.requireNonNull(patterns.get(pattern))
        .matches(ByteString.copyFromUtf8(family).asReadOnlyByteBuffer(), UNMETERED);
  }
}
