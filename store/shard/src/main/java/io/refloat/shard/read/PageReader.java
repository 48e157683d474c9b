package io.refloat.shard.read;

import io.refloat.shard.cells.CellCursor;
import io.refloat.shard.cells.Sequence;
import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.file.ReadScope;
import io.refloat.shard.model.KeyRange;
import io.refloat.shard.model.ResultPage;
import io.refloat.shard.model.ResultRow;
import io.refloat.shard.model.RowPosition;
import io.refloat.shard.model.ScanSpec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads one {@linkplain Reads#page page} of a scan. */
final class PageReader {
  private static final int MOVES_PER_SEEK = 8;

  /** A row that is cut may have to be begun again, so it gets the work of several pages first. */
  private static final int PAGES_OF_WORK_PER_PIECE = 4;

  private final KeyRange range;
  private final ScanSpec scan;
  private final ReadPlan plan;
  private final ReadScope scope;
  private final VisibleVersions versions;
  private final FilterWork filtering;
  private final KeyMatcher keys;
  private final CellMatcher cells;
  private final @Nullable RowTests tests;

  /** Finds the rows, and tests them. */
  private final RowWalk walk;

  /** Reads the rows that pass. It is the same walk if there is no test. */
  private final RowWalk readWalk;

  private final List<ResultRow> rows = new ArrayList<>();
  private long cellsReturned;

  /** {@code range} is the scan's part of the shard. */
  PageReader(
      Supplier<List<CellCursor>> cursors,
      KeyRange range,
      ScanSpec scan,
      ReadPlan plan,
      ReadScope scope) {
    this.range = range;
    this.scan = scan;
    this.plan = plan;
    this.scope = scope;
    versions = new VisibleVersions(plan.expiry(), scope);
    filtering = new FilterWork(scope);
    keys = new KeyMatcher(scan.keys(), filtering);
    cells = new CellMatcher(plan.filters(), filtering);
    tests = plan.tests(filtering);
    readWalk = walkOver(cursors.get(), plan::narrow);
    // The rest of a row must be found even if the tested cells have gone since.
    walk =
        tests == null
            ? readWalk
            : walkOver(cursors.get(), scan.after() == null ? tests::narrow : _ -> {});
  }

  private RowWalk walkOver(List<CellCursor> sources, Consumer<List<CellCursor>> narrow) {
    if (scan.reversed()) {
      return new RowWalk.Reverse(sources, range, scope);
    }
    narrow.accept(sources); // in reverse, each row would skip the same blocks again
    return new RowWalk.Forward(sources, range);
  }

  ResultPage read(Sequence visible, long maxMoves) {
    ResultPage page = fill(visible, filtering.moves(), maxMoves);
    scope.noteCells(moves(), cellsReturned);
    return page;
  }

  /** The moves spent on compiling do not count, or a page might end before its first row. */
  private ResultPage fill(Sequence visible, long compiling, long maxMoves) {
    StoredCell start = StoredCell.beforeRow(range.start());
    long bytes = 0;
    StoredCell cell;
    while ((cell = walk.nextRow()) != null) {
      boolean full = rows.size() == scan.maxRows() || bytes > scan.maxBytes();
      if (full || moves() + filtering.moves() - compiling >= maxMoves) {
        return new ResultPage(rows, walk.resumeWith(cell.copyRow()));
      }
      if (!keys.acceptsRowOf(cell)) {
        scope.noteMoves(MOVES_PER_SEEK);
        walk.seekWanted(keys);
        continue;
      }
      RowReader reader = readerOf(cell, cell.hasRowOf(start) ? scan.after() : null, maxMoves);
      if (reader == null) {
        continue;
      }
      if (!rows.isEmpty()) {
        reader.giveUpPast(scan.maxBytes() - bytes);
      }
      ResultRow row = reader.read();
      if (reader.hasChanged()) {
        return ResultPage.ROW_CHANGED;
      }
      if (row.more() && !rows.isEmpty()) {
        return new ResultPage(rows, walk.resumeWith(row.key()));
      }
      if (!row.cells().isEmpty()) {
        bytes += reader.bytes();
        rows.add(row);
        cellsReturned += row.cells().size();
      }
      if (row.more()) {
        return new ResultPage(rows, row.key(), reader.cutAt(visible), false);
      }
    }
    return new ResultPage(rows, beyondShard());
  }

  /** Null if the row fails a test. One that is resumed has passed for its first piece. */
  private @Nullable RowReader readerOf(
      StoredCell cell, @Nullable RowPosition after, long maxMoves) {
    StoredCell row = cell;
    if (tests != null) {
      row = StoredCell.beforeRow(cell.copyRow());
      if (after == null && !tests.pass(walk.cursor(), row, versions)) {
        return null;
      }
      readWalk.skipTo(row);
    }
    var reader =
        new RowReader(readWalk.cursor(), plan, cells, versions, row, scan.maxBytes(), scope);
    if (scan.cutsForWork()) {
      reader.limitWork(PAGES_OF_WORK_PER_PIECE * maxMoves);
    }
    if (after != null) {
      reader.resume(after);
    }
    return reader;
  }

  private long moves() {
    return tests == null ? walk.moves() : walk.moves() + readWalk.moves();
  }

  /** Where the scan goes on once it has seen its part of this shard; null if nowhere. */
  private byte @Nullable [] beyondShard() {
    if (scan.reversed()) {
      byte[] end = keys.endBelow(range.start());
      return end != null && Arrays.compareUnsigned(end, scan.range().start()) > 0 ? end : null;
    }
    byte[] start = range.end().length == 0 ? null : keys.firstFrom(range.end());
    return start != null && scan.range().contains(start) ? start : null;
  }
}
