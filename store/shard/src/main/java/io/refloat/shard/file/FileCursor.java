package io.refloat.shard.file;

import io.refloat.shard.cells.BlockCursor;
import io.refloat.shard.cells.CellCursor;
import io.refloat.shard.cells.CellDemand;
import io.refloat.shard.cells.CellType;
import io.refloat.shard.cells.ChunkedValues;
import io.refloat.shard.cells.Sequence;
import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.columns.ColumnBlockCursor;
import io.refloat.shard.model.CorruptDataException;
import io.refloat.shard.model.KeyRange;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Goes through the cells of a file that lie in its reference's range. */
final class FileCursor implements CellCursor {
  /** It is never moved. */
  private static final BlockCursor NO_BLOCK = new RowBlockCursor(new RowBlockBuilder().finish());

  /**
   * Decoded columns are counted in steps of this, so that a get seldom touches the meter for them.
   */
  private static final int MOST_UNCOUNTED_BYTES = 32 << 10;

  private final SortedFile file;
  private final Function<BlockHandle, byte[]> indexes;
  private final Function<BlockHandle, byte[]> blocks;
  private final ChunkedValues values;
  private final ReadScope scope;
  private long countedBytes;
  private @Nullable StoredCell end;
  private CellDemand demand = CellDemand.ALL;

  /** Whether the block may reach past the range, so that each of its cells must be checked. */
  private boolean nearsEndOfRange;

  /** From the root down, the entries that lead to {@link #cells}. */
  private final List<RowBlockCursor> path = new ArrayList<>(3);

  private BlockCursor cells = NO_BLOCK;
  private @Nullable BlockHandle block;

  FileCursor(
      SortedFile file,
      Function<BlockHandle, byte[]> indexes,
      Function<BlockHandle, byte[]> blocks,
      ChunkedValues values,
      ReadScope scope) {
    this.scope = scope;
    this.file = file;
    this.indexes = indexes;
    this.blocks = blocks;
    this.values = values;
  }

  /** It then fetches no block that lies wholly after that row, and may end early instead. */
  FileCursor onlyFor(StoredCell beforeRow) {
    end = beforeRow.afterScopeOf(CellType.DELETE_ROW);
    return this;
  }

  @Override
  public void narrowTo(CellDemand narrower) {
    demand = narrower;
  }

  @Override
  public @Nullable StoredCell seek(StoredCell wanted) {
    countDecoded();
    KeyRange range = file.ref().range();
    if (!wanted.isBeforeEndOf(range) || !demand.mayNeed(file.bounds())) {
      return null;
    }
    StoredCell key = wanted;
    int level = 0;
    if (path.isEmpty()) {
      key =
          range.contains(wanted.array(), wanted.rowFrom(), wanted.rowTo())
              ? wanted
              : StoredCell.beforeRow(range.start());
      path.add(new RowBlockCursor(indexes.apply(file.firstIndex())));
    } else {
      while (level < path.size() && path.get(level).current().compareTo(key) >= 0) {
        level++;
      }
    }
    if (level < path.size() && !enterBlock(level, key)) {
      return null;
    }

    // The key may lie between a block's last cell and the key of its entry.
    StoredCell cell = cells.seek(key);
    return ifInRange(cell != null ? cell : firstOfNextBlock());
  }

  @Override
  public @Nullable StoredCell next() {
    countDecoded();
    StoredCell cell = demand.fromMicros() == 0 ? cells.next() : cells.nextFrom(demand.fromMicros());
    return ifInRange(cell != null ? cell : firstOfNextBlock());
  }

  /**
   * At the start of a block it gives the key of the index's entry before, and so reads no other.
   */
  @Override
  public byte @Nullable [] rewindBelow(StoredCell beforeRow) {
    countDecoded();
    path.clear();
    KeyRange range = file.ref().range();
    StoredCell key = beforeRow.isBeforeEndOf(range) ? beforeRow : StoredCell.atEndOf(range);
    StoredCell below = lastKeyBefore(key);
    return below != null && range.contains(below.array(), below.rowFrom(), below.rowTo())
        ? below.copyRow()
        : null;
  }

  private @Nullable StoredCell lastKeyBefore(StoredCell key) {
    StoredCell below = null;
    var index = new RowBlockCursor(indexes.apply(file.firstIndex()));
    for (int level = 0; level < IndexEntry.MOST_LEVELS; level++) {
      StoredCell passed = index.lastBefore(key);
      below = passed != null ? passed : below;
      StoredCell found = index.seek(key);
      if (found == null) {
        return below;
      }
      IndexEntry entry = IndexEntry.of(found);
      if (entry instanceof IndexEntry.Block) {
        open(entry.extent());
        passed = cells.lastBefore(key);
        return passed != null ? passed : below;
      }
      index = new RowBlockCursor(indexes.apply(entry.extent()));
    }
    throw new CorruptDataException("an index leads to no block");
  }

  @Override
  public Sequence newest() {
    return file.newest();
  }

  private @Nullable StoredCell firstOfNextBlock() {
    return !isLast(path.getLast().current()) && enterBlock(path.size() - 1, null)
        ? cells.next()
        : null;
  }

  /**
   * Moves the index at a level on to {@code key}, or else by one entry, and goes to the first block
   * from there on that is in demand. False if there is none.
   */
  private boolean enterBlock(int level, @Nullable StoredCell key) {
    while (path.size() > level + 1) {
      path.removeLast();
    }
    for (StoredCell target = key; !path.isEmpty(); ) {
      StoredCell found = target == null ? path.getLast().next() : path.getLast().seek(target);
      if (found == null) {
        path.removeLast();
        target = null;
      } else if (!demand.isOfAll() && !demand.mayNeed(IndexEntry.boundsOf(found))) {
        if (isLast(found)) {
          return false;
        }
        target = null;
      } else if (descendTo(found)) {
        return true;
      }
    }
    return false;
  }

  /** Says whether the entry was that of a block of cells. */
  private boolean descendTo(StoredCell found) {
    IndexEntry entry = IndexEntry.of(found);
    if (entry instanceof IndexEntry.Block) {
      open(entry.extent());
      nearsEndOfRange = !found.isBeforeEndOf(file.ref().range());
      return true;
    }
    if (path.size() == IndexEntry.MOST_LEVELS) {
      throw new CorruptDataException("an index leads to no block");
    }
    path.add(new RowBlockCursor(indexes.apply(entry.extent())));
    return false;
  }

  /**
   * Before a move, where a lack of memory is like that for a block. The next block reuses the
   * charge.
   */
  private void countDecoded() {
    if (cells instanceof ColumnBlockCursor columns
        && columns.decodedBytes() > countedBytes + MOST_UNCOUNTED_BYTES) {
      scope.adjustCursors(columns.decodedBytes() - countedBytes);
      countedBytes = columns.decodedBytes();
    }
  }

  /** A scan in reverse enters a block twice for each row, and must not decode it each time. */
  private void open(BlockHandle wanted) {
    if (cells instanceof ColumnBlockCursor columns && wanted.equals(block)) {
      columns.restart();
    } else {
      cells = CellBlockBuilder.cursorOf(blocks.apply(wanted), values);
      block = wanted;
    }
  }

  /** Whether nothing after an entry's cells can be wanted. */
  private boolean isLast(StoredCell entry) {
    return end != null ? entry.compareTo(end) >= 0 : !entry.isBeforeEndOf(file.ref().range());
  }

  private @Nullable StoredCell ifInRange(@Nullable StoredCell cell) {
    return cell != null && (!nearsEndOfRange || cell.isBeforeEndOf(file.ref().range()))
        ? cell
        : null;
  }
}
