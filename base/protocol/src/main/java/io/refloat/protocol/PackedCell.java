package io.refloat.protocol;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * A movable view of one cell of a bulk load, as a client sorts it and sends it to a server: a fixed
 * header, and then its row, qualifier and value. Cells sort by row, family id, qualifier and
 * falling timestamp, with one that has no timestamp first in its column.
 */
public final class PackedCell implements Comparable<PackedCell> {
  /** The server is to pick one. */
  public static final long NO_TIMESTAMP = -1;

  private static final int QUALIFIER_LENGTH = 2;
  private static final int VALUE_LENGTH = 4;
  private static final int FAMILY = 8;
  private static final int TIMESTAMP = 12;
  private static final int HEADER_BYTES = 20;

  /** Is added to the family's id. */
  private static final int PICKED = Integer.MIN_VALUE;

  private ByteBuffer cells = ByteBuffer.allocate(0);
  private int start;
  private int rowEnd;
  private int qualifierEnd;
  private int end;

  /** How many bytes such a cell takes. */
  public static int size(ByteString row, ByteString qualifier, ByteString value) {
    return HEADER_BYTES + row.size() + qualifier.size() + value.size();
  }

  /** Appends a cell whose parts are within the {@link Limits}. */
  public static void write(
      ByteBuffer out,
      ByteString row,
      int family,
      ByteString qualifier,
      long timestamp,
      boolean picked,
      ByteString value) {
    out.putChar((char) row.size()).putChar((char) qualifier.size()).putInt(value.size());
    out.putInt(picked ? family | PICKED : family).putLong(timestamp);
    row.copyTo(out);
    qualifier.copyTo(out);
    value.copyTo(out);
  }

  /** Moves to a cell that this process has written. The buffer begins where its array does. */
  public PackedCell moveTo(ByteBuffer buffer, int offset) {
    cells = buffer;
    start = offset;
    rowEnd = rowStart() + buffer.getChar(offset);
    qualifierEnd = rowEnd + buffer.getChar(offset + QUALIFIER_LENGTH);
    end = qualifierEnd + buffer.getInt(offset + VALUE_LENGTH);
    return this;
  }

  public PackedCell moveTo(PackedCell other) {
    return moveTo(other.cells, other.start);
  }

  /** Moves to a cell that has been received, or throws an {@link IllegalArgumentException}. */
  public PackedCell moveToReceived(ByteBuffer buffer, int offset) {
    if (buffer.limit() - offset < HEADER_BYTES || !moveTo(buffer, offset).isValid()) {
      throw new IllegalArgumentException("a cell is cut short, or is past a limit");
    }
    return this;
  }

  private boolean isValid() {
    return rowEnd > rowStart()
        && rowEnd - rowStart() <= Limits.MAX_ROW_KEY_BYTES
        && qualifierEnd - rowEnd <= Limits.MAX_QUALIFIER_BYTES
        && end >= qualifierEnd
        && end - qualifierEnd <= Limits.MAX_VALUE_BYTES
        && end <= cells.limit()
        && timestamp() >= NO_TIMESTAMP;
  }

  /** In which the positions below count. The qualifier follows the row, and the value that. */
  public byte[] array() {
    return cells.array();
  }

  public int rowStart() {
    return start + HEADER_BYTES;
  }

  public int rowEnd() {
    return rowEnd;
  }

  public int qualifierEnd() {
    return qualifierEnd;
  }

  /** Where the next cell begins. */
  public int end() {
    return end;
  }

  public int bytes() {
    return end - start;
  }

  public int family() {
    return cells.getInt(start + FAMILY) & ~PICKED;
  }

  /** Whether its timestamp is to count as one that a server picked. */
  public boolean isPicked() {
    return (cells.getInt(start + FAMILY) & PICKED) != 0 || timestamp() == NO_TIMESTAMP;
  }

  public long timestamp() {
    return cells.getLong(start + TIMESTAMP);
  }

  public byte[] copyRow() {
    return Arrays.copyOfRange(array(), rowStart(), rowEnd);
  }

  /** Returns the buffer that it was appended to, which is a larger copy if {@code out} was full. */
  public ByteBuffer appendTo(ByteBuffer out) {
    return withRoom(out, bytes()).put(array(), start, bytes());
  }

  /** The buffer itself, or a larger copy. */
  public static ByteBuffer withRoom(ByteBuffer out, int bytes) {
    return out.remaining() >= bytes
        ? out
        : ByteBuffer.allocate(out.position() + Math.max(out.position(), bytes)).put(out.flip());
  }

  public int compareRow(byte[] row) {
    return Arrays.compareUnsigned(array(), rowStart(), rowEnd, row, 0, row.length);
  }

  /** Compares all but the timestamps. */
  public int compareColumn(PackedCell other) {
    int order =
        Arrays.compareUnsigned(
            array(), rowStart(), rowEnd, other.array(), other.rowStart(), other.rowEnd);
    if (order == 0) {
      order = Integer.compare(family(), other.family());
    }
    return order != 0
        ? order
        : Arrays.compareUnsigned(
            array(), rowEnd, qualifierEnd, other.array(), other.rowEnd, other.qualifierEnd);
  }

  @Override
  public int compareTo(PackedCell other) {
    int order = compareColumn(other);
    return order != 0 ? order : Long.compareUnsigned(other.timestamp(), timestamp());
  }
}
