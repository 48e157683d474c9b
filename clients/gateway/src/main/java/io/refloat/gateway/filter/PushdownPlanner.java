package io.refloat.gateway.filter;

import com.google.bigtable.v2.RowFilter;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Follows a filter's chain from its start, for as long as each link can be done by the store, or
 * changes nothing that the store's part depends on. The store selects columns, then timestamps,
 * then the newest versions, and then the first columns.
 */
final class PushdownPlanner {
  private ColumnScope scope = ColumnScope.ALL;
  private TimeInterval times = TimeInterval.ALWAYS;
  private int versions = Integer.MAX_VALUE;
  private int firstColumns = Integer.MAX_VALUE;
  private boolean decidesMatch = true;

  /** Versions have been counted, so leaving some out beforehand would bring up older ones. */
  private boolean counted;

  /** The gateway leaves out some versions, so the newest few may not be enough. */
  private boolean thinned;

  /** What follows depends on the row as a whole. */
  private boolean stopped;

  private PushdownPlanner() {}

  /** Takes a filter that the compiler has accepted. */
  static Pushdown plan(RowFilter filter) {
    PushdownPlanner planner = after(filter);
    return new Pushdown(
        planner.scope.selectable(),
        planner.times,
        planner.versions,
        planner.firstColumns,
        planner.decidesMatch && planner.scope.isSelectedExactly());
  }

  private static PushdownPlanner after(RowFilter filter) {
    var planner = new PushdownPlanner();
    planner.follow(filter);
    return planner;
  }

  private void follow(RowFilter filter) {
    switch (filter.getFilterCase()) {
      case FILTER_NOT_SET, PASS_ALL_FILTER, STRIP_VALUE_TRANSFORMER, APPLY_LABEL_TRANSFORMER -> {}
      case CHAIN -> filter.getChain().getFiltersList().forEach(this::follow);
      case CELLS_PER_COLUMN_LIMIT_FILTER -> limitVersions(filter.getCellsPerColumnLimitFilter());
      case CELLS_PER_ROW_LIMIT_FILTER -> limitRow(filter.getCellsPerRowLimitFilter());
      case TIMESTAMP_RANGE_FILTER -> limitTimes(TimeInterval.of(filter.getTimestampRangeFilter()));
      case VALUE_REGEX_FILTER, VALUE_RANGE_FILTER -> thin();
      case ROW_KEY_REGEX_FILTER, ROW_SAMPLE_FILTER -> decidesMatch = false;
      default -> limitColumns(filter);
    }
  }

  private void limitVersions(int limit) {
    if (!stopped && !thinned) {
      versions = Math.min(versions, limit);
    }
    counted = true;
  }

  private void limitRow(int limit) {
    // The store has families in another order than the filter's.
    Set<Pushdown.ColumnName> names = scope.selectable();
    List<String> families = names.stream().map(Pushdown.ColumnName::family).distinct().toList();
    boolean oneFamily = families.size() == 1 && !families.contains(Pushdown.ColumnName.ANY_FAMILY);
    if (!stopped && !thinned && oneFamily && scope.exact()) {
      firstColumns = limit;
    }
    limitVersions(limit);
    stopped = true;
  }

  private void limitTimes(TimeInterval range) {
    if (stopped || counted || times.intersect(range).isEmpty()) {
      thin();
    } else {
      times = times.intersect(range);
    }
  }

  private void thin() {
    thinned = true;
    decidesMatch = false;
  }

  private void limitColumns(RowFilter filter) {
    Optional<ColumnScope> byName = ColumnScope.of(filter);
    if (!stopped && byName.isPresent()) {
      scope = scope.intersect(byName.get());
      return;
    }
    if (!stopped && filter.hasInterleave()) {
      scope =
          scope.intersect(
              filter.getInterleave().getFiltersList().stream()
                  .map(branch -> after(branch).scope)
                  .reduce(ColumnScope::union)
                  .orElseThrow());
    }
    stopped = true;
    decidesMatch = false;
  }
}
