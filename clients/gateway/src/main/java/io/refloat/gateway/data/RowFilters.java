package io.refloat.gateway.data;

import com.google.bigtable.v2.RowFilter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Takes filters apart and puts them together. */
final class RowFilters {
  private RowFilters() {}

  static RowFilter chainOf(List<RowFilter> links) {
    return RowFilter.newBuilder()
        .setChain(RowFilter.Chain.newBuilder().addAllFilters(links))
        .build();
  }

  /** What a cell passes through in turn, however the chains are nested. */
  static List<RowFilter> linksOf(RowFilter filter) {
    return filter.hasChain()
        ? filter.getChain().getFiltersList().stream().flatMap(it -> linksOf(it).stream()).toList()
        : List.of(filter);
  }

  static List<RowFilter> branchesOf(RowFilter filter) {
    return filter.hasInterleave() ? filter.getInterleave().getFiltersList() : List.of(filter);
  }

  /** What its chains and interleaves are made of. A condition counts as one. */
  static Stream<RowFilter> leavesOf(RowFilter filter) {
    return linksOf(filter).stream()
        .flatMap(
            it ->
                it.hasInterleave()
                    ? branchesOf(it).stream().flatMap(RowFilters::leavesOf)
                    : Stream.of(it));
  }

  static boolean isOnValues(RowFilter filter) {
    return filter.hasValueRangeFilter() || filter.hasValueRegexFilter();
  }

  /** From the outside in, so that no repair makes its parent look like one to repair. */
  static RowFilter everywhere(RowFilter filter, UnaryOperator<RowFilter> repair) {
    RowFilter.Builder whole = repair.apply(filter).toBuilder();
    for (RowFilter.Builder part : partsOf(whole)) {
      RowFilter repaired = everywhere(part.build(), repair);
      part.clear().mergeFrom(repaired);
    }
    return whole.build();
  }

  static List<RowFilter.Builder> partsOf(RowFilter.Builder filter) {
    if (filter.hasChain()) {
      return filter.getChainBuilder().getFiltersBuilderList();
    }
    if (filter.hasInterleave()) {
      return filter.getInterleaveBuilder().getFiltersBuilderList();
    }
    var parts = new ArrayList<RowFilter.Builder>();
    if (filter.getCondition().hasPredicateFilter()) {
      parts.add(filter.getConditionBuilder().getPredicateFilterBuilder());
    }
    if (filter.getCondition().hasTrueFilter()) {
      parts.add(filter.getConditionBuilder().getTrueFilterBuilder());
    }
    if (filter.getCondition().hasFalseFilter()) {
      parts.add(filter.getConditionBuilder().getFalseFilterBuilder());
    }
    return parts;
  }
}
