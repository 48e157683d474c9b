package io.refloat.gateway.filter;

import io.refloat.client.Cells;
import io.refloat.client.Keys;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link Pushdown} that looks at keys, qualifiers and values.
 *
 * @param firstCells of the row or, if {@code perFamily}, of each family
 */
record ContentFilters(
    @Nullable BigtableRegex keys,
    BytesFilter qualifiers,
    BytesFilter values,
    int firstCells,
    boolean perFamily,
    boolean omitValues) {
  static final ContentFilters NONE =
      new ContentFilters(null, BytesFilter.ANY, BytesFilter.ANY, Integer.MAX_VALUE, true, false);

  boolean looksAtValues() {
    return !values.equals(BytesFilter.ANY);
  }

  /** The value stays if a filter wants it, since the gateway applies that too. */
  ContentFilters anyOneCell() {
    return new ContentFilters(keys, qualifiers, values, 1, false, !looksAtValues());
  }

  Keys selectedKeys() {
    return keys == null ? Keys.ALL : Keys.ALL.matching(keys.forServers());
  }

  Cells addTo(Cells others) {
    Cells cells =
        others
            .qualifiersBetween(qualifiers.from(), qualifiers.until())
            .valuesBetween(values.from(), values.until());
    if (qualifiers.regex() != null) {
      cells = cells.qualifiersMatching(qualifiers.regex().forServers());
    }
    if (values.regex() != null) {
      cells = cells.valuesMatching(values.regex().forServers());
    }
    if (firstCells < Integer.MAX_VALUE) {
      cells = perFamily ? cells.firstCellsOfEachFamily(firstCells) : cells.firstCells(firstCells);
    }
    return omitValues ? cells.withoutValues() : cells;
  }
}
