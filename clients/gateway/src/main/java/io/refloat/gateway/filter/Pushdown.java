package io.refloat.gateway.filter;

import com.google.protobuf.ByteString;
import io.refloat.client.Cells;
import io.refloat.client.Keys;
import io.refloat.protocol.Limits;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The cells that a filter needs. The gateway applies the whole filter to them, so reading more is
 * never wrong.
 *
 * @param columns if empty, all of them
 * @param firstColumns of the row
 * @param decidesMatch the filter passes some cell if, and only if, the row has any of these
 */
public record Pushdown(
    Set<ColumnName> columns,
    TimeInterval times,
    int versions,
    int firstColumns,
    ContentFilters content,
    boolean decidesMatch) {
  /** All that a row has. */
  public static final Pushdown NONE = of(Set.of(), Integer.MAX_VALUE);

  /** One column, or with no qualifier a whole family. */
  public record ColumnName(String family, @Nullable ByteString qualifier) {
    /** Stands for every family. No table has one of this name. */
    static final String ANY_FAMILY = "";
  }

  /** The newest versions of some columns. Too many to name are read with their whole families. */
  public static Pushdown of(Set<ColumnName> columns, int versions) {
    Set<ColumnName> named =
        columns.size() <= ColumnScope.MAX_PATTERNS
            ? columns
            : columns.stream()
                .map(column -> new ColumnName(column.family, null))
                .distinct()
                .limit(Limits.MAX_FAMILIES + 1)
                .collect(Collectors.toSet());
    boolean wholeRow = named.contains(new ColumnName(ColumnName.ANY_FAMILY, null));
    return new Pushdown(
        wholeRow ? Set.of() : named,
        TimeInterval.ALWAYS,
        versions,
        Integer.MAX_VALUE,
        ContentFilters.NONE,
        false);
  }

  public Cells cells() {
    Cells cells = content.addTo(Cells.NEWEST.versions(versions).firstColumns(firstColumns));
    for (ColumnName column : columns) {
      cells =
          column.qualifier == null
              ? cells.family(column.family)
              : column.family.equals(ColumnName.ANY_FAMILY)
                  ? cells.inEveryFamily(column.qualifier)
                  : cells.column(column.family, column.qualifier);
    }
    if (times.equals(TimeInterval.ALWAYS)) {
      return cells;
    }
    return times.last() == Long.MAX_VALUE
        ? cells.since(times.first())
        : cells.between(times.first(), times.last() + 1);
  }

  /** Every row that the filter can pass is among these. */
  public Keys keys() {
    return content.selectedKeys();
  }

  Pushdown forMatching() {

    return decidesMatch
        ? new Pushdown(
            columns, times, content.looksAtValues() ? versions : 1, 1, content.anyOneCell(), true)
        : this;
  }
}
