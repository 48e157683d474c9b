package io.refloat.shard.file;

import io.refloat.shard.cells.BlockCursor;
import io.refloat.shard.cells.ByteReader;
import io.refloat.shard.cells.CellType;
import io.refloat.shard.cells.ChunkedValues;
import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.model.CorruptDataException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Goes forward through a block that {@link RowBlockBuilder} made. */
final class RowBlockCursor implements BlockCursor {
  /** Above what any client may write. */
  private static final int LARGEST_VALUE_BYTES = 32 << 20;

  private final byte[] block;
  private final @Nullable ChunkedValues values;
  private final int marks;
  private final int cellsEnd;
  private final StoredCell cell = new StoredCell();
  private int nextPosition;

  RowBlockCursor(byte[] block) {
    this(block, null);
  }

  /** A block that may have chunked cells. */
  RowBlockCursor(byte[] block, @Nullable ChunkedValues values) {
    this.values = values;
    this.block = block;
    marks = intAt(block.length - Integer.BYTES);
    if (marks < 0 || marks >= block.length / Integer.BYTES) {
      throw new CorruptDataException("a block has no room for its " + marks + " marks");
    }
    cellsEnd = block.length - (marks + 1) * Integer.BYTES;
  }

  /** The cell that the last move returned. */
  StoredCell current() {
    return cell;
  }

  @Override
  public @Nullable StoredCell seek(StoredCell key) {
    skipTowards(key);
    StoredCell found = next();
    while (found != null && found.compareTo(key) < 0) {
      found = next();
    }
    return found;
  }

  @Override
  public @Nullable StoredCell lastBefore(StoredCell key) {
    skipTowards(key);
    StoredCell passed = null;
    for (StoredCell at = next(); at != null && at.compareTo(key) < 0; at = next()) {
      passed = at.copy();
    }
    nextPosition = 0;
    return passed;
  }

  /** Goes to the last mark that is before {@code key}, if that is ahead. */
  private void skipTowards(StoredCell key) {
    int start = nextPosition;
    int low = 0;
    int high = marks;
    while (low < high) {
      int middle = (low + high) >>> 1;
      int position = intAt(cellsEnd + middle * Integer.BYTES);
      if (position <= start || isBefore(position, key)) {
        start = Math.max(start, position);
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    nextPosition = start;
  }

  /** Reads no more of that cell than its row, unless that is the key's. */
  private boolean isBefore(int position, StoredCell key) {
    var in = new ByteReader(block, position, cellsEnd);
    if ((in.readByte() & RowBlockBuilder.NEW_ROW) != 0) {
      int length = in.readVarInt();
      int from = in.skip(length);
      int order =
          Arrays.compareUnsigned(
              block, from, from + length, key.array(), key.rowFrom(), key.rowTo());
      if (order != 0) {
        return order < 0;
      }
    }
    return readAt(position).compareTo(key) < 0;
  }

  @Override
  public @Nullable StoredCell next() {
    return nextPosition < cellsEnd ? readAt(nextPosition) : null;
  }

  private StoredCell readAt(int position) {
    var in = new ByteReader(block, position, cellsEnd);
    int tag = in.readByte();
    if ((tag & RowBlockBuilder.NEW_ROW) != 0) {
      cell.readRow(in, in.readVarInt());
    } else {
      var row = new ByteReader(block, in.readVarInt(), cellsEnd);
      cell.readRow(row, row.readVarInt());
    }
    if ((tag & RowBlockBuilder.AFTER_ROW) != 0) {
      cell.readColumn(CellType.DELETE_ROW, StoredCell.AFTER_FAMILIES, in, 0);
      cell.setVersion(Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE);
    } else {
      cell.readColumn(CellType.inTag(tag), in.readVarInt() - 1, in, in.readVarInt());
      cell.setVersion(in.readLong(), in.readVarLong(), in.readVarLong());
    }
    cell.readLimitsVersion(tag, in);
    if ((tag & RowBlockBuilder.CHUNKED) != 0) {
      readChunked(in);
    } else {
      cell.readValue(in, in.readVarInt());
    }
    nextPosition = in.position();
    return cell;
  }

  private void readChunked(ByteReader in) {
    int bytes = in.readVarInt();
    if (values == null || bytes > LARGEST_VALUE_BYTES) {
      throw new CorruptDataException("a cell has chunks that it cannot have");
    }
    cell.readValue(in, in.readVarInt());
    // Each chunk takes at least a byte of the places.
    if (bytes / BlockReader.ORDINARY_BYTES > cell.valueBytes()) {
      throw new CorruptDataException("a value has too few chunks");
    }
    cell.setChunked(values, bytes);
  }

  private int intAt(int position) {
    if (position < 0) {
      throw new CorruptDataException("a block is cut short");
    }
    return new ByteReader(block, position, block.length).readInt();
  }
}
