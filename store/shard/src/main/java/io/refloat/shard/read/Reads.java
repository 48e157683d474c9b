package io.refloat.shard.read;

import io.refloat.shard.cells.CellCursor;
import io.refloat.shard.cells.MergedCursor;
import io.refloat.shard.cells.Sequence;
import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.file.ReadScope;
import io.refloat.shard.model.KeyRange;
import io.refloat.shard.model.Page;
import io.refloat.shard.model.ResultRow;
import io.refloat.shard.model.ScanSpec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gets and scans over the cursors of a shard's sources. */
public final class Reads {
  private Reads() {}

  /** The row of {@code beforeRow}, with no cells if there is none. */
  public static ResultRow row(
      List<CellCursor> sources,
      StoredCell beforeRow,
      ReadPlan plan,
      long maxBytes,
      ReadScope scope) {
    plan.narrow(sources);
    var cursor = new MergedCursor(sources, beforeRow);
    return new RowReader(cursor, plan, beforeRow, maxBytes, scope).read();
  }

  /**
   * One page of a scan of a shard. Only a row that would fill a page alone is ever cut, so that
   * every other is seen at one instant.
   *
   * @param visible the last edit that the sources show
   * @param maxMoves the page ends with the row in which it has done this much work, even if it has
   *     found nothing
   */
  public static Page page(
      List<CellCursor> sources,
      Sequence visible,
      KeyRange shard,
      ScanSpec scan,
      ReadPlan plan,
      long maxMoves,
      ReadScope scope) {
    KeyRange range = scan.range().intersect(shard);
    StoredCell start = StoredCell.beforeRow(range.start());
    if (!scan.reversed()) {
      plan.narrow(sources); // in reverse, each row would skip the same blocks again
    }
    RowWalk walk =
        scan.reversed()
            ? new RowWalk.Reverse(sources, range, scope)
            : new RowWalk.Forward(sources, range);
    List<ResultRow> rows = new ArrayList<>();
    long bytes = 0;
    StoredCell cell;
    while ((cell = walk.nextRow()) != null) {
      boolean full = rows.size() == scan.maxRows() || bytes > scan.maxBytes();
      if (full || walk.moves() >= maxMoves) {
        return new Page(rows, walk.resumeWith(cell.copyRow()));
      }

      var reader = new RowReader(walk.cursor(), plan, cell, scan.maxBytes(), scope);
      if (scan.after() != null && cell.hasRowOf(start)) {
        reader.resume(scan.after());
      }
      ResultRow row = reader.read();
      if (reader.hasChanged()) {
        return Page.ROW_CHANGED;
      }
      if (!row.cells().isEmpty()) {
        bytes += reader.bytes();
        boolean fits = rows.isEmpty() || (bytes <= scan.maxBytes() && !row.more());
        if (!fits) {
          return new Page(rows, walk.resumeWith(row.key()));
        }
        rows.add(row);
        if (row.more()) {
          return new Page(rows, row.key(), reader.cutAt(visible), false);
        }
      }
    }
    return new Page(rows, beyond(range, scan));
  }

  /**
   * Where a scan goes on once it has seen {@code covered}, its part of one shard; null if nowhere.
   */
  private static byte @Nullable [] beyond(KeyRange covered, ScanSpec scan) {
    if (scan.reversed()) {
      return Arrays.equals(covered.start(), scan.range().start()) ? null : covered.start();
    }
    return Arrays.equals(covered.end(), scan.range().end()) ? null : covered.end();
  }
}
