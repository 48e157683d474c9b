package io.refloat.shard.read;

import io.refloat.shard.cells.CellCursor;
import io.refloat.shard.cells.MergedCursor;
import io.refloat.shard.cells.Sequence;
import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.file.ReadScope;
import io.refloat.shard.model.KeyRange;
import io.refloat.shard.model.ResultPage;
import io.refloat.shard.model.ResultRow;
import io.refloat.shard.model.ScanSpec;
import java.util.List;
import java.util.function.Supplier;

/** Gets and scans over a shard's sources, each of whose supplies is a fresh set of cursors. */
public final class Reads {
  private Reads() {}

  /** The row of {@code beforeRow}, with no cells if there is none. */
  public static ResultRow row(
      Supplier<List<CellCursor>> cursors,
      StoredCell beforeRow,
      ReadPlan plan,
      long maxBytes,
      ReadScope scope) {
    var work = new FilterWork(scope);
    var matcher = new CellMatcher(plan.filters(), work);
    var versions = new VisibleVersions(plan.expiry(), scope);
    RowTests tests = plan.tests(work);
    if (tests != null
        && !tests.pass(new MergedCursor(cursors.get(), beforeRow), beforeRow, versions)) {
      return new ResultRow(beforeRow.copyRow(), List.of(), false);
    }
    List<CellCursor> sources = cursors.get();
    plan.narrow(sources);
    var cursor = new MergedCursor(sources, beforeRow);
    ResultRow row =
        new RowReader(cursor, plan, matcher, versions, beforeRow, maxBytes, scope).read();
    scope.noteCells(cursor.moves(), row.cells().size());
    return row;
  }

  /**
   * One page of a scan of a shard. Only a row that would fill a page alone, or takes the work of
   * several, is ever cut, so that every other is seen at one instant.
   *
   * @param visible the last edit that the sources show
   * @param maxMoves the page ends with the row in which it has done this much work, even if it has
   *     found nothing
   */
  public static ResultPage page(
      Supplier<List<CellCursor>> cursors,
      Sequence visible,
      KeyRange shard,
      ScanSpec scan,
      ReadPlan plan,
      long maxMoves,
      ReadScope scope) {
    return new PageReader(cursors, scan.range().intersect(shard), scan, plan, scope)
        .read(visible, maxMoves);
  }
}
