package io.refloat.shard.model;

import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link Selection} that goes by what cells hold, and by their number.
 *
 * @param values with {@code valuePattern}, chooses among the versions that the selection's limit
 *     lets through
 * @param maxCells of each row, among all that the rest selects; 0 is unbounded
 * @param perFamily that limit holds for each family by itself
 */
public record CellFilters(
    @Nullable BytePattern qualifierPattern,
    @Nullable BytePattern valuePattern,
    KeyRange values,
    int maxCells,
    boolean perFamily,
    boolean omitValues) {
  public static final CellFilters NONE = new CellFilters(null, null, KeyRange.ALL, 0, false, false);

  CellFilters withoutLimit() {
    return new CellFilters(qualifierPattern, valuePattern, values, 0, false, omitValues);
  }
}
