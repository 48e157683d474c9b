package io.refloat.shard.edit;

import io.refloat.shard.model.DeleteTargets;
import io.refloat.shard.model.ResultCell;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * What a change depends on of its row. Timestamps are as the table stores them, but for those of
 * {@code selected}, which are in the unit of their selection.
 *
 * @param newest the newest version of each of the {@link ColumnsRead} that has one
 * @param selected the cells that a condition {@linkplain Condition.OnCells on cells} selects
 * @param replaceable the versions that its puts in place may replace
 * @param highestTimestamp no stored put is above it
 */
public record RowFacts(
    List<ResultCell> newest,
    List<ResultCell> selected,
    List<ResultCell> replaceable,
    DeleteTargets targets,
    LongSupplier highestTimestamp) {
  /** For a change with no condition on cells, no put in place, and no delete that reads. */
  public static RowFacts ofNewest(List<ResultCell> newest) {
    return new RowFacts(newest, List.of(), List.of(), DeleteTargets.NONE, () -> Long.MAX_VALUE);
  }
}
