package io.refloat.shard.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Part of a scan. It may have no rows and still not be the last.
 *
 * @param rows none is empty, and only the last may have more
 * @param resumeAt every row below this key has been looked at (in a reversed scan, every row from
 *     it up); null once the whole range has
 * @param cut where the row at {@code resumeAt} was cut. There may be no cells of it in this page
 * @param rowChanged the rest of a cut row cannot be read as of its first piece; there are no rows
 */
public record ResultPage(
    List<ResultRow> rows,
    byte @Nullable [] resumeAt,
    @Nullable RowPosition cut,
    boolean rowChanged) {
  public static final ResultPage ROW_CHANGED = new ResultPage(List.of(), null, null, true);

  public ResultPage(List<ResultRow> rows, byte @Nullable [] resumeAt) {
    this(rows, resumeAt, null, false);
  }
}
