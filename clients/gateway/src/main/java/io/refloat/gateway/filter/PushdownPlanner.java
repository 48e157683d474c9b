package io.refloat.gateway.filter;

import com.google.bigtable.v2.RowFilter;
import com.google.protobuf.ByteString;
import io.refloat.protocol.Limits;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Follows a filter's chain from its start, for as long as each link can be done by the store, or
 * changes nothing that the store's part depends on. The store selects columns, then timestamps,
 * then the newest versions, then values, and then the first columns and cells.
 */
final class PushdownPlanner {

  private @Nullable BigtableRegex keys;
  private ColumnScope scope = ColumnScope.ALL;
  private TimeInterval times = TimeInterval.ALWAYS;
  private int versions = Integer.MAX_VALUE;
  private int firstColumns = Integer.MAX_VALUE;
  private BytesFilter values = BytesFilter.ANY;
  private int cellsPerFamily = Integer.MAX_VALUE;
  private boolean omitValues;
  private boolean decidesMatch = true;

  /** Versions have been counted, so leaving some out beforehand would bring up older ones. */
  private boolean counted;

  /** Some versions are left out, so the newest few may not be enough. */
  private boolean thinned;

  /** The gateway leaves out some that the store does not. */
  private boolean thinnedAlone;

  /** What follows depends on the row as a whole. */
  private boolean stopped;

  /** The gateway counts versions that the store does not, so it needs those of every value. */
  private boolean countsAlone;

  /** Two branches of an interleave may have passed the same cell, which then counts twice. */
  private boolean mayRepeat;

  /** Some link has looked at values, or may have. */
  private boolean needsValues;

  /** What follows sees empty values. */
  private boolean stripped;

  /** Some link may have sent cells past the rest of the chain. */
  private boolean mayHaveSunk;

  private PushdownPlanner() {}

  /** Takes a filter that the compiler has accepted. */
  static Pushdown plan(RowFilter filter) {
    return after(filter).result();
  }

  private Pushdown result() {
    return new Pushdown(
        scope.selectable(),
        times,
        versions,
        firstColumns,
        new ContentFilters(keys, scope.qualifiers(), values, cellsPerFamily, true, omitValues),
        decidesMatch && scope.isSelectedExactly());
  }

  private static PushdownPlanner after(RowFilter filter) {
    var planner = new PushdownPlanner();
    planner.follow(filter);
    return planner;
  }

  private void follow(RowFilter filter) {
    switch (filter.getFilterCase()) {
      case FILTER_NOT_SET, PASS_ALL_FILTER, APPLY_LABEL_TRANSFORMER -> {}
      case STRIP_VALUE_TRANSFORMER -> strip();
      case CHAIN -> filter.getChain().getFiltersList().forEach(this::follow);
      case CELLS_PER_COLUMN_LIMIT_FILTER -> limitVersions(filter.getCellsPerColumnLimitFilter());
      case CELLS_PER_ROW_LIMIT_FILTER -> limitRow(filter.getCellsPerRowLimitFilter());
      case TIMESTAMP_RANGE_FILTER -> limitTimes(TimeInterval.of(filter.getTimestampRangeFilter()));
      case VALUE_REGEX_FILTER ->
          limitValues(BytesFilter.matching(filter.getValueRegexFilter(), Limits.MAX_VALUE_BYTES));
      case VALUE_RANGE_FILTER ->
          limitValues(BytesFilter.within(ByteInterval.of(filter.getValueRangeFilter())));
      case ROW_KEY_REGEX_FILTER -> limitKeys(filter.getRowKeyRegexFilter());
      case ROW_SAMPLE_FILTER -> decidesMatch = false;
      default -> limitColumns(filter);
    }
  }

  private void limitVersions(int limit) {
    if (!stopped && !thinned) {
      versions = Math.min(versions, limit);
      countsAlone |= mayRepeat && versions > 1;
    } else {
      countsAlone = true;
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
    if (!stopped && !thinnedAlone && !countsAlone && scope.isSelectedExactly()) {
      cellsPerFamily = limit;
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

  private void limitKeys(ByteString pattern) {
    if (keys == null && !mayHaveSunk) {
      keys =
          BytesFilter.matching(pattern, Limits.MAX_ROW_KEY_BYTES)
              .map(BytesFilter::regex)
              .orElse(null);
    }
    decidesMatch = false; // only scans take a pattern for keys
  }

  private void limitValues(Optional<BytesFilter> filter) {
    Optional<BytesFilter> both = filter.flatMap(values::and);
    if (stopped || stripped || countsAlone || both.isEmpty()) {
      thin();
    } else {
      values = both.get();
      thinned = true;
    }
    needsValues = true;
  }

  private void strip() {
    omitValues |= !needsValues;
    stripped = true;
  }

  private void thin() {
    thinnedAlone = true;
    thinned = true;
    decidesMatch = false;
  }

  private void limitColumns(RowFilter filter) {
    Optional<ColumnScope> byName = ColumnScope.of(filter);
    needsValues |= byName.isEmpty();
    mayHaveSunk |= byName.isEmpty();
    mayRepeat |= filter.hasInterleave();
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
