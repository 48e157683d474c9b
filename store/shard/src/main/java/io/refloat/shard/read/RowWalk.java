package io.refloat.shard.read;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.refloat.shard.cells.CellCursor;
import io.refloat.shard.cells.CellType;
import io.refloat.shard.cells.MergedCursor;
import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.file.ReadScope;
import io.refloat.shard.model.KeyRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Goes through the rows of a range in a scan's order. */
sealed interface RowWalk {
  /**
   * Moves to the next row, and returns a key in it, valid until the cursor moves; null at the end.
   */
  @Nullable StoredCell nextRow();

  /** Has the next move also pass the rows after the present one that {@code keys} rules out. */
  void seekWanted(KeyMatcher keys);

  /** In place of {@link #nextRow}: moves on to a row that another walk has found. */
  void skipTo(StoredCell beforeRow);

  /** At the start of that row. */
  MergedCursor cursor();

  /** A measure of the work so far. */
  long moves();

  /** Where a later page goes on, so that it begins with {@code row}, which is the present one. */
  byte[] resumeWith(byte[] row);

  /** From the lowest row up. */
  final class Forward implements RowWalk {
    private final MergedCursor cursor;
    private final KeyRange range;
    private @Nullable StoredCell afterRow;
    private boolean ended;

    Forward(List<CellCursor> sources, KeyRange range) {
      this.cursor = new MergedCursor(sources, StoredCell.beforeRow(range.start()));
      this.range = range;
    }

    @Override
    public @Nullable StoredCell nextRow() {
      if (ended) {
        return null;
      }
      if (afterRow != null) {
        cursor.seek(afterRow);
      }
      StoredCell cell = cursor.current();
      if (cell == null || !cell.isBeforeEndOf(range)) {
        return null;
      }
      afterRow = cell.afterScopeOf(CellType.DELETE_ROW);
      return cell;
    }

    @Override
    public void seekWanted(KeyMatcher keys) {
      byte[] present = requireNonNull(afterRow).copyRow();
      byte[] next = keys.firstFrom(present);
      if (next == null || !range.contains(next)) {
        ended = true;
      } else if (!Arrays.equals(next, present)) {
        afterRow = StoredCell.beforeRow(next);
      }
    }

    @Override
    public void skipTo(StoredCell beforeRow) {
      cursor.seek(beforeRow);
    }

    @Override
    public MergedCursor cursor() {
      return cursor;
    }

    @Override
    public long moves() {
      return cursor.moves();
    }

    @Override
    public byte[] resumeWith(byte[] row) {
      return row;
    }
  }

  /** From the highest down. Each row is still read forward, from the sources that may have it. */
  final class Reverse implements RowWalk {
    /** About what two searches cost, counted in steps. */
    private static final int MOVES_PER_REWIND = 16;

    private final NavigableMap<byte[], List<CellCursor>> byNextRow =
        new TreeMap<>(Arrays::compareUnsigned);
    private final KeyRange range;
    private final ReadScope scope;
    private List<CellCursor> inRow;
    private StoredCell row;
    private byte[] lastRow;
    private MergedCursor cursor;
    private long moves;

    Reverse(List<CellCursor> sources, KeyRange range, ReadScope scope) {
      this.range = range;
      this.scope = scope;
      row = StoredCell.atEndOf(range);
      lastRow = range.end();
      inRow = new ArrayList<>();
      cursor = new MergedCursor(inRow, row);
      sources.forEach(this::rewind);
    }

    @Override
    public @Nullable StoredCell nextRow() {
      long rewinding = (long) MOVES_PER_REWIND * inRow.size();
      scope.noteMoves(rewinding);
      moves += cursor.moves() + rewinding;
      inRow.forEach(this::rewind);
      Map.Entry<byte[], List<CellCursor>> next = byNextRow.pollLastEntry();
      if (next == null) {
        return null;
      }
      lastRow = inRow.isEmpty() ? lastRow : row.copyRow();
      row = StoredCell.beforeRow(next.getKey());
      inRow = next.getValue();
      cursor = new MergedCursor(inRow, row);
      return row;
    }

    @Override
    public void seekWanted(KeyMatcher keys) {
      byte[] end = requireNonNullElse(keys.endBelow(row.copyRow()), range.start());
      if (Arrays.compareUnsigned(end, range.start()) <= 0) {
        inRow.clear();
        byNextRow.clear();
        return;
      }
      endBefore(end);
    }

    private void endBefore(byte[] end) {
      Map<byte[], List<CellCursor>> passed = byNextRow.tailMap(end);
      passed.values().forEach(inRow::addAll);
      passed.clear();
      row = StoredCell.beforeRow(end);
    }

    @Override
    public void skipTo(StoredCell beforeRow) {
      endBefore(Arrays.copyOf(beforeRow.copyRow(), beforeRow.rowTo() - beforeRow.rowFrom() + 1));
      if (nextRow() == null) { // the other walk had a key that is no row's
        cursor = new MergedCursor(List.of(), row);
      }
    }

    private void rewind(CellCursor source) {
      byte[] below = source.rewindBelow(row);
      if (below != null && range.contains(below)) {
        byNextRow.computeIfAbsent(below, _ -> new ArrayList<>()).add(source);
      }
    }

    @Override
    public MergedCursor cursor() {
      return cursor;
    }

    @Override
    public long moves() {
      return moves;
    }

    @Override
    public byte[] resumeWith(byte[] present) {
      return lastRow;
    }
  }
}
