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
    var matcher = new CellMatcher(plan.filters(), new FilterWork(scope));
    plan.narrow(sources);
    var cursor = new MergedCursor(sources, beforeRow);
    return new RowReader(cursor, plan, matcher, beforeRow, maxBytes, scope).read();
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
    var work = new FilterWork(scope);
    var keys = new KeyMatcher(scan.keys(), work);
    var matcher = new CellMatcher(plan.filters(), work);
    long compiling = work.moves();
    RowWalk walk = walk(sources, range, scan, plan, scope);
    List<ResultRow> rows = new ArrayList<>();
    long bytes = 0;
    StoredCell cell;
    while ((cell = walk.nextRow()) != null) {
      boolean full = rows.size() == scan.maxRows() || bytes > scan.maxBytes();
      if (full || walk.moves() + work.moves() - compiling >= maxMoves) {
        return new Page(rows, walk.resumeWith(cell.copyRow()));
      }

      if (!keys.acceptsRowOf(cell)) {
        walk.seekWanted(keys);
        continue;
      }
      var reader = new RowReader(walk.cursor(), plan, matcher, cell, scan.maxBytes(), scope);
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
    return new Page(rows, beyond(range, scan, keys));
  }

  private static RowWalk walk(
      List<CellCursor> sources, KeyRange range, ScanSpec scan, ReadPlan plan, ReadScope scope) {
    if (scan.reversed()) {
      return new RowWalk.Reverse(sources, range, scope);
    }
    plan.narrow(sources); // in reverse, each row would skip the same blocks again
    return new RowWalk.Forward(sources, range);
  }

  /**
   * Where a scan goes on once it has seen {@code covered}, its part of one shard; null if nowhere.
   */
  private static byte @Nullable [] beyond(KeyRange covered, ScanSpec scan, KeyMatcher keys) {
    if (scan.reversed()) {
      byte[] end = keys.endBelow(covered.start());
      return end != null && Arrays.compareUnsigned(end, scan.range().start()) > 0 ? end : null;
    }
    byte[] start = covered.end().length == 0 ? null : keys.firstFrom(covered.end());
    return start != null && scan.range().contains(start) ? start : null;
  }
}
