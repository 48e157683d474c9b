package io.refloat.shard.file;

import io.refloat.shard.cells.BlockCursor;
import io.refloat.shard.cells.ByteReader;
import io.refloat.shard.cells.CellBounds;
import io.refloat.shard.cells.ChunkedValues;
import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.columns.ColumnBlockBuilder;
import io.refloat.shard.columns.ColumnBlockCursor;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Collects a file's cells into blocks, says where each ends, and lays it out by rows or by columns.
 * Columns are tried for small cells that continue a series, and their blocks hold more cells.
 */
final class CellBlockBuilder {
  private static final int LONG_KEY_BYTES = 1 << 10;
  private static final int LONG_KEYS_PER_BLOCK = 16;

  /** A block by columns is then still far smaller than one by rows. */
  private static final int LONGER_BY_COLUMNS = 3;

  // What makes cells a series, on average.
  private static final int MOST_VALUE_BYTES = 16;
  private static final int MOST_QUALIFIER_BYTES = 32;
  private static final int FEWEST_CELLS_PER_SERIES = 4;

  /**
   * Rows seldom compress as well as this, so columns that are so much smaller need no comparison.
   */
  private static final int CLEAR_GAIN = 6;

  private final FileLayout layout;
  private final BlockPacker ofRows;
  private final BlockPacker ofColumns;
  private final RowBlockBuilder cells = new RowBlockBuilder();
  private CellBounds bounds = CellBounds.NONE;
  private int rows;
  private int series;
  private long valueBytes;
  private long qualifierBytes;
  private boolean hasChunks;

  CellBlockBuilder(FileLayout layout) {
    this.layout = layout;
    ofRows = new BlockPacker(layout);
    ofColumns = new BlockPacker(layout);
  }

  /** A cursor over a block that {@link #finish} made, once that is unpacked. */
  static BlockCursor cursorOf(byte[] block, ChunkedValues values) {
    return ColumnBlockCursor.canRead(block)
        ? new ColumnBlockCursor(block)
        : new RowBlockCursor(block, values);
  }

  /**
   * Says whether the cell begins a row in this block.
   *
   * @param places of its value's chunks, if it has any
   */
  boolean add(StoredCell cell, @Nullable ByteReader places) {
    series += isEmpty() || !cell.hasRowLike(cells.last(), Long.BYTES) ? 1 : 0;
    boolean beginsRow =
        places != null ? cells.addChunked(cell, places) : cells.add(cell, cell.value());
    rows += beginsRow ? 1 : 0;
    valueBytes += cell.valueBytes();
    qualifierBytes += cell.columnBytes() - cell.valueBytes();
    hasChunks |= places != null;
    bounds = bounds.plus(cell);
    return beginsRow;
  }

  boolean isEmpty() {
    return cells.cells() == 0;
  }

  StoredCell last() {
    return cells.last();
  }

  CellBounds bounds() {
    return bounds;
  }

  /**
   * A block runs on to the end of its row if it can, so that a get needs just one. The index may
   * have to repeat the key of its last cell, so long keys get larger blocks.
   */
  boolean endsBefore(StoredCell next) {
    if (cells.size() < layout.cellBlockBytes()) {
      return false;
    }
    int usual = layout.cellBlockBytes() * (suitsColumns() ? LONGER_BY_COLUMNS : 1);
    StoredCell last = cells.last();
    int keyBytes = last.rowTo() - last.rowFrom() + last.columnBytes() - last.valueBytes();
    return cells.size() >= (next.hasRowOf(last) ? 2 * usual : usual)
        && (keyBytes < LONG_KEY_BYTES || cells.size() >= LONG_KEYS_PER_BLOCK * keyBytes);
  }

  /** Returns the block as it is stored, and begins another. */
  ByteBuffer finish() {
    boolean suitsColumns = suitsColumns();
    int count = cells.cells();
    byte[] byRows = cells.finish();
    ByteBuffer stored =
        suitsColumns
            ? smallerOf(byRows, byColumns(byRows, count))
            : ofRows.pack(new ByteReader(byRows));
    bounds = CellBounds.NONE;
    rows = 0;
    series = 0;
    valueBytes = 0;
    qualifierBytes = 0;
    hasChunks = false;
    return stored;
  }

  private boolean suitsColumns() {
    long count = cells.cells();
    return !hasChunks
        && count <= ColumnBlockBuilder.MOST_CELLS
        && count >= (long) FEWEST_CELLS_PER_SERIES * series
        && valueBytes <= MOST_VALUE_BYTES * count
        && qualifierBytes <= MOST_QUALIFIER_BYTES * count;
  }

  private byte[] byColumns(byte[] byRows, int count) {
    var columns = new ColumnBlockBuilder(byRows, rows, count);
    var cursor = new RowBlockCursor(byRows);
    for (StoredCell cell = cursor.next(); cell != null; cell = cursor.next()) {
      columns.add(cell);
    }
    return columns.finish();
  }

  private ByteBuffer smallerOf(byte[] byRows, byte[] byColumns) {
    ByteBuffer columns = ofColumns.pack(new ByteReader(byColumns));
    if (columns.remaining() <= byRows.length / CLEAR_GAIN) {
      return columns;
    }
    ByteBuffer other = ofRows.pack(new ByteReader(byRows));
    return columns.remaining() < other.remaining() ? columns : other;
  }
}
