package io.refloat.hbase.read;

import io.refloat.hbase.mapping.Failures;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.hadoop.hbase.filter.ColumnCountGetFilter;
import org.apache.hadoop.hbase.filter.Filter;
import org.apache.hadoop.hbase.filter.FilterList;
import org.apache.hadoop.hbase.filter.PageFilter;
import org.apache.hadoop.hbase.filter.SkipFilter;
import org.apache.hadoop.hbase.filter.WhileMatchFilter;
import org.jspecify.annotations.Nullable;

/** Questions about a tree of filters. */
final class Filters {
  private Filters() {}

  /** HBase sends a copy, so programs share one object between requests and between threads. */
  static Filter copyOf(Filter filter) throws IOException {
    try {
      Object bytes = filter.toByteArray();
      var copy =
          (Filter) filter.getClass().getMethod("parseFrom", byte[].class).invoke(null, bytes);
      return anyIn(copy, MendedFuzzyFilter::isNeededFor) ? mended(copy) : copy;
    } catch (ReflectiveOperationException | RuntimeException e) {
      IOException refusal =
          Failures.refusal(
              "a filter that toByteArray and parseFrom cannot copy, nor does HBase: " + filter);
      refusal.initCause(e);
      throw refusal;
    }
  }

  /** The filter, and all within it. */
  static Stream<Filter> allIn(@Nullable Filter filter) {
    return filter == null
        ? Stream.empty()
        : Stream.concat(Stream.of(filter), childrenOf(filter).stream().flatMap(Filters::allIn));
  }

  static boolean anyIn(@Nullable Filter filter, Predicate<Filter> test) {
    return filter != null && allIn(filter).anyMatch(test);
  }

  /** The filters that must all pass, in the order in which they are asked. */
  static Stream<Filter> conjunctsOf(Filter filter) {
    return filter.getClass() == FilterList.class && !isChoice(filter)
        ? childrenOf(filter).stream().flatMap(Filters::conjunctsOf)
        : Stream.of(filter);
  }

  /**
   * Whether it may matter that a region shows the key of a row in which no cell is selected. These
   * may end the scan there, and the application's own may do anything.
   */
  static boolean watchesEveryKey(@Nullable Filter filter) {
    return anyIn(
        filter,
        it ->
            it instanceof WhileMatchFilter
                || it instanceof ColumnCountGetFilter
                || !it.getClass().getPackageName().equals(Filter.class.getPackageName()));
  }

  /** Whether one family's seek to a later row is what any other family's would be. */
  static boolean seeksAlikeInAllFamilies(@Nullable Filter filter) {
    return !watchesEveryKey(filter)
        && !anyIn(filter, it -> it instanceof SkipFilter || isChoice(it));
  }

  /** The most rows that a PageFilter lets the scan return, and at least 1. */
  static long rowsOfPageIn(@Nullable Filter filter) {
    return Stream.ofNullable(filter)
        .flatMap(Filters::conjunctsOf)
        .mapToLong(
            it -> it instanceof PageFilter page ? Math.max(1, page.getPageSize()) : Long.MAX_VALUE)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private static Filter mended(Filter filter) throws IOException {
    if (MendedFuzzyFilter.isNeededFor(filter)) {
      return MendedFuzzyFilter.of(filter);
    }
    var children = new ArrayList<Filter>();
    for (Filter child : childrenOf(filter)) {
      children.add(mended(child));
    }
    if (filter instanceof FilterList list) {
      return new FilterList(list.getOperator(), children);
    }
    if (filter instanceof SkipFilter) {
      return new SkipFilter(children.get(0));
    }
    return filter instanceof WhileMatchFilter ? new WhileMatchFilter(children.get(0)) : filter;
  }

  private static boolean isChoice(Filter filter) {
    return filter instanceof FilterList list
        && list.getOperator() == FilterList.Operator.MUST_PASS_ONE;
  }

  private static List<Filter> childrenOf(Filter filter) {
    if (filter instanceof FilterList list) {
      return list.getFilters();
    }
    if (filter instanceof SkipFilter skip) {
      return List.of(skip.getFilter());
    }
    return filter instanceof WhileMatchFilter until ? List.of(until.getFilter()) : List.of();
  }
}
