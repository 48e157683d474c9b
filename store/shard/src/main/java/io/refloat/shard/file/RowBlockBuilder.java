package io.refloat.shard.file;

import io.refloat.shard.cells.ByteReader;
import io.refloat.shard.cells.ByteWriter;
import io.refloat.shard.cells.StoredCell;

/**
 * Lays sorted cells out as a block. A row's key is stored once, whole, so that cells can be read
 * where they lie; LZ4 takes care of shared prefixes.
 *
 * <pre>
 * block = cell..., positions of some cells..., count of those
 * cell  = tag, row or its position, family + 1, qualifier, timestamp, epoch, counter,
 *         limits version if not 0, length of the value if it is chunked, value or its places
 * </pre>
 *
 * <p>An index's key that stands for the end of a row has nothing between its row and its value.
 */
final class RowBlockBuilder {
  static final int NEW_ROW = 4;
  static final int AFTER_ROW = 16;
  static final int CHUNKED = 32;

  private static final int CELLS_PER_MARK = 16;

  /** A search misses the processor's cache at each large cell that it passes, so those get more. */
  private static final int BYTES_PER_MARK = 640;

  private final ByteWriter out = new ByteWriter(256);
  private final ByteWriter marks = new ByteWriter(64);
  private final StoredCell last = new StoredCell();
  private int cells;
  private int rowPosition;
  private int markedCell;
  private int markedPosition;

  /** Adds a cell with the key of {@code cell}, and says whether it begins a row in this block. */
  boolean add(StoredCell cell, ByteReader value) {
    return add(cell, cell.isAfterRow() ? AFTER_ROW : 0, value);
  }

  /** The same for a cell whose value has been stored at {@code places}. */
  boolean addChunked(StoredCell cell, ByteReader places) {
    return add(cell, CHUNKED, places);
  }

  private boolean add(StoredCell cell, int form, ByteReader value) {
    if (cells == 0
        || cells - markedCell == CELLS_PER_MARK
        || out.size() - markedPosition >= BYTES_PER_MARK) {
      markedCell = cells;
      markedPosition = out.size();
      marks.writeInt(out.size());
    }
    boolean newRow = cells == 0 || !cell.hasRowOf(last);
    int hasLimitsVersion = cell.limitsVersion() == 0 ? 0 : StoredCell.HAS_LIMITS_VERSION;
    int picked = cell.isPicked() ? StoredCell.PICKED : 0;
    out.writeByte(cell.kind().code() | (newRow ? NEW_ROW : 0) | hasLimitsVersion | picked | form);
    if (newRow) {
      rowPosition = out.size();
      out.writeSized(cell.array(), cell.rowFrom(), cell.rowTo());
    } else {
      out.writeVarLong(rowPosition);
    }
    if (form != AFTER_ROW) {
      writeColumn(cell);
    }
    if (form == CHUNKED) {
      out.writeVarLong(cell.valueBytes());
    }
    out.writeSized(value.array(), value.position(), value.position() + value.remaining());
    last.moveTo(cell);
    cells++;
    return newRow;
  }

  private void writeColumn(StoredCell cell) {
    out.writeVarLong(cell.family() + 1L);
    cell.writeQualifier(out);
    out.writeLong(cell.timestamp());
    out.writeVarLong(cell.epoch());
    out.writeVarLong(cell.counter());
    if (cell.limitsVersion() != 0) {
      out.writeVarLong(cell.limitsVersion());
    }
  }

  int cells() {
    return cells;
  }

  int size() {
    return out.size();
  }

  StoredCell last() {
    return last;
  }

  /** Returns the block, and begins another. */
  byte[] finish() {
    out.write(marks.array(), 0, marks.size());
    out.writeInt(marks.size() / Integer.BYTES);
    byte[] block = out.toArray();
    out.clear();
    marks.clear();
    cells = 0;
    return block;
  }
}
