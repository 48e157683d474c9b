package io.refloat.shard.file;

import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.model.CorruptDataException;
import io.refloat.shard.model.KeyRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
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
      KeyRange range = file.ref().range();
      return new Extent(
          file,
          range.start().length == 0 ? 0 : offsetOf(range.start(), file, scope),
          range.end().length == 0 ? file.topIndex().offset() : offsetOf(range.end(), file, scope));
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

  /** Of the block in which the row would begin, or else of the end of the cells. */
  private static long offsetOf(byte[] row, SortedFile file, ReadScope scope) {
    StoredCell entry = findBlock(index -> index.seek(StoredCell.beforeRow(row)), file, scope);
    return (entry == null ? file.topIndex() : IndexEntry.of(entry).extent()).offset();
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
