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
 */
public record ScanSpec(
    KeyRange range,
    Selection selection,
    @Nullable RowPosition after,
    int maxRows,
    int maxBytes,
    boolean cutsColumns) {
  public ScanSpec(
      KeyRange range, Selection selection, @Nullable RowPosition after, int maxRows, int maxBytes) {
    this(range, selection, after, maxRows, maxBytes, false);
  }
}
