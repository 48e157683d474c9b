package io.refloat.shard.model;

import org.jspecify.annotations.Nullable;

/**
 * Asks for one page of rows.
 *
 * @param range its start lies in the shard; its end may lie beyond
 * @param after for the row at the range's start only: go on from where it was cut
 * @param maxRows at least 1
 * @param maxBytes the page ends once it holds this much; it may be passed by one column
 * @param cutsColumns a column that alone holds {@code maxBytes} is cut between two versions
 * @param reversed from the highest row down. It is then the last key of the range that lies in the
 *     shard, and there is no {@code after}
 * @param cutsForWork a row that takes long to pass is cut anywhere, even before it has a cell
 */
public record ScanSpec(
    KeyRange range,
    Selection selection,
    @Nullable RowPosition after,
    int maxRows,
    int maxBytes,
    boolean cutsColumns,
    boolean reversed,
    KeySelection keys,
    boolean cutsForWork) {
  public ScanSpec(
      KeyRange range,
      Selection selection,
      @Nullable RowPosition after,
      int maxRows,
      int maxBytes,
      boolean cutsColumns,
      boolean reversed,
      KeySelection keys) {
    this(range, selection, after, maxRows, maxBytes, cutsColumns, reversed, keys, false);
  }

  public ScanSpec(
      KeyRange range,
      Selection selection,
      @Nullable RowPosition after,
      int maxRows,
      int maxBytes,
      boolean cutsColumns) {
    this(range, selection, after, maxRows, maxBytes, cutsColumns, false, KeySelection.ALL);
  }

  public ScanSpec(
      KeyRange range, Selection selection, @Nullable RowPosition after, int maxRows, int maxBytes) {
    this(range, selection, after, maxRows, maxBytes, false);
  }

  /** Whether its first key lies in {@code shard}. */
  public boolean beginsIn(KeyRange shard) {
    if (!reversed) {
      return shard.contains(range.start());
    }
    var below = new KeyRange(shard.start(), range.end());
    return !below.isEmpty() && shard.covers(below);
  }
}
