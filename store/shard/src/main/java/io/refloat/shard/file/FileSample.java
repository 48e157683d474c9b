package io.refloat.shard.file;

import io.refloat.shard.cells.BlockCursor;
import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.model.CorruptDataException;
import io.refloat.shard.model.KeyRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Rows at even steps through the part of a file that a shard refers to. It takes a block for each.
 *
 * @param bytes roughly the size of that part
 */
public record FileSample(long bytes, List<byte[]> rows) {
  /** The part of a file that a shard refers to, between two offsets. */
  public record Extent(SortedFile file, long from, long to) {
    /** Reads only indexes. */
    public static Extent of(SortedFile file, ReadScope scope) {
      return of(file, file.ref().range(), row -> offsetOf(row, file, scope));
    }

    /** That of any rows, exact also where one block names many large values. Reads two blocks. */
    public static Extent withValues(SortedFile file, KeyRange range, ReadScope scope) {
      return of(file, range, row -> offsetOfValues(row, file, scope));
    }

    private static Extent of(SortedFile file, KeyRange range, ToLongFunction<byte[]> offsets) {
      return new Extent(
          file,
          range.start().length == 0 ? 0 : offsets.applyAsLong(range.start()),
          range.end().length == 0 ? file.topIndex().offset() : offsets.applyAsLong(range.end()));
    }

    public long bytes() {
      return to - from;
    }
  }

  /** Takes a row from each of so many equal steps, at the fraction {@code phase} of the step. */
  public static FileSample of(Extent extent, int steps, double phase, ReadScope scope) {
    SortedFile file = extent.file();
    var rows = new ArrayList<byte[]>();
    for (int step = 0; step < steps; step++) {
      scope.checkDeadline();
      long offset = extent.from() + (long) (extent.bytes() * (step + phase) / steps);
      StoredCell entry = findBlock(index -> firstEndingAfter(offset, index), file, scope);
      // The key of an entry need not be a row's.
      StoredCell cell =
          entry == null ? null : file.cursor(scope).seek(StoredCell.beforeRow(rowOf(entry)));
      if (cell != null) {
        rows.add(rowOf(cell));
      }
      scope.dropBlocks();
    }
    return new FileSample(extent.bytes(), rows);
  }

  /**
   * A copy of a cell of the block that lies at an offset, or whose large values do: the one at
   * {@code fraction} of all their bytes. Only its key may be used.
   */
  public static @Nullable StoredCell cellNear(
      long offset, double fraction, SortedFile file, ReadScope scope) {
    StoredCell entry = findBlock(index -> firstEndingAfter(offset, index), file, scope);
    if (entry == null) {
      return null;
    }
    byte[] block = file.uncachedBlock(IndexEntry.of(entry).extent(), scope);
    double left = 0;
    BlockCursor cells = keysIn(block);
    for (StoredCell cell = cells.next(); cell != null; cell = cells.next()) {
      left += fraction * (Long.BYTES + cell.columnBytes());
    }
    cells = keysIn(block);
    for (StoredCell cell = cells.next(); cell != null; cell = cells.next()) {
      left -= Long.BYTES + cell.columnBytes();
      if (left < 0) {
        StoredCell found = cell.copy();
        if (file.ref().loadEpoch() != 0) {
          found.setVersion(found.timestamp(), file.newest().epoch(), file.newest().counter());
        }
        return found;
      }
    }
    return null;
  }

  /** Of the block in which the row would begin, or else of the end of the cells. */
  private static long offsetOf(byte[] row, SortedFile file, ReadScope scope) {
    StoredCell entry = findBlock(index -> index.seek(StoredCell.beforeRow(row)), file, scope);
    return (entry == null ? file.topIndex() : IndexEntry.of(entry).extent()).offset();
  }

  /** The large values of a block's cells lie before it, in their order. */
  private static long offsetOfValues(byte[] row, SortedFile file, ReadScope scope) {
    StoredCell key = StoredCell.beforeRow(row);
    StoredCell entry = findBlock(index -> index.seek(key), file, scope);
    if (entry == null) {
      return file.topIndex().offset();
    }
    BlockHandle block = IndexEntry.of(entry).extent();
    BlockCursor cells = keysIn(file.uncachedBlock(block, scope));
    for (StoredCell cell = cells.seek(key); cell != null; cell = cells.next()) {
      if (cell.isChunked()) {
        return ValueChunks.extents(cell.value()).getFirst().offset();
      }
    }
    return block.offset();
  }

  private static BlockCursor keysIn(byte[] block) {
    return CellBlockBuilder.cursorOf(block, (_, _, _) -> {});
  }

  /** An index lies after all that it points to, so this serves at every level. */
  private static @Nullable StoredCell firstEndingAfter(long offset, RowBlockCursor index) {
    StoredCell entry = index.next();
    while (entry != null && IndexEntry.of(entry).extent().end() <= offset) {
      entry = index.next();
    }
    return entry;
  }

  /** Goes down the indexes by the entry that {@code choice} takes in each, to that of a block. */
  private static @Nullable StoredCell findBlock(
      Function<RowBlockCursor, @Nullable StoredCell> choice, SortedFile file, ReadScope scope) {
    Function<BlockHandle, byte[]> indexes = file.indexes(scope);
    BlockHandle index = file.topIndex();
    for (int level = 0; level < IndexEntry.MOST_LEVELS; level++) {
      StoredCell entry = choice.apply(new RowBlockCursor(indexes.apply(index)));
      if (entry == null || IndexEntry.of(entry) instanceof IndexEntry.Block) {
        return entry;
      }
      index = IndexEntry.of(entry).extent();
    }
    throw new CorruptDataException("an index leads to no block");
  }

  private static byte[] rowOf(StoredCell cell) {
    return Arrays.copyOfRange(cell.array(), cell.rowFrom(), cell.rowTo());
  }
}
