package io.refloat.shard.file;

import io.refloat.shard.cells.ByteReader;
import io.refloat.shard.cells.CellType;
import io.refloat.shard.cells.StoredCell;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Sorted cells for the seeds of blocks and files. */
final class SampleCells {
  private static final int CELLS_IN_A_ROW = 3;

  /** The cell whose value is too large for a small block. */
  private static final int CHUNKED = 4;

  private SampleCells() {}

  static List<StoredCell> first(int count) {
    return IntStream.range(0, count).mapToObj(it -> numbered(it, 1)).toList();
  }

  /** The same with no values in the tombstones, which a file's writer takes for ranges of time. */
  static List<StoredCell> firstOfAFile(int count) {
    return IntStream.range(0, count).mapToObj(it -> numbered(it, it % 2 == 0 ? 1 : 0)).toList();
  }

  static StoredCell beforeRow(int row) {
    return StoredCell.beforeRow(new byte[] {(byte) row});
  }

  /** Touches all that a read would. */
  static void use(StoredCell cell) {
    var _ = List.of(cell.copyRow(), cell.copyQualifier(), cell.copyValue());
  }

  private static StoredCell numbered(int number, int valueBytes) {
    byte[] key = {(byte) (number / CELLS_IN_A_ROW), (byte) number};
    var in =
        new ByteReader(Arrays.copyOf(key, key.length + (number == CHUNKED ? 300 : valueBytes)));
    var cell = new StoredCell();
    cell.readRow(in, 1);
    cell.readColumn(number % 2 == 0 ? CellType.PUT : CellType.DELETE_COLUMN, 1, in, 1);
    cell.setVersion(number, 1, number + 1L);
    cell.readLimitsVersion(number % 4 == 2 ? StoredCell.PICKED : 0, in);
    cell.readValue(in, in.remaining());
    return cell;
  }
}
