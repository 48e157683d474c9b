package io.refloat.shard.edit;

import io.refloat.shard.cells.ByteReader;
import io.refloat.shard.model.CorruptDataException;
import java.nio.ByteBuffer;

/**
 * Walks edits that lie back to back, checking each one's checksum. This is all that splitting a log
 * by shard needs to know of them.
 *
 * <pre>
 * edit = size of body, CRC32C of body, body
 * body = format, row, epoch, counter, ...
 * </pre>
 */
public final class EditScanner {
  static final int FORMAT = 1;

  private final ByteReader edits;
  private int start;
  private long epoch;
  private long counter;

  /** Walks the remaining bytes of an array-backed buffer, whose position it leaves alone. */
  public EditScanner(ByteBuffer edits) {
    this.edits = ByteReader.of(edits);
  }

  /** Moves to the next edit, if there is one. A damaged one is a {@link CorruptDataException}. */
  public boolean next() {
    if (edits.remaining() == 0) {
      return false;
    }
    start = edits.position();
    int size = edits.readVarInt();
    int checksum = edits.readInt();
    int body = edits.skip(size);
    if (ByteReader.checksum(edits.array(), body, body + size) != checksum) {
      throw new CorruptDataException("an edit fails its checksum");
    }
    var header = new ByteReader(edits.array(), body, body + size);
    int format = header.readByte();
    if (format != FORMAT) {
      throw new CorruptDataException("an edit has the unknown format " + format);
    }
    header.skip(header.readVarInt());
    epoch = header.readVarLong();
    counter = header.readVarLong();
    return true;
  }

  public long epoch() {
    return epoch;
  }

  public long counter() {
    return counter;
  }

  /** The edit is the {@link #length} bytes from {@link #offset} in this array. */
  public byte[] array() {
    return edits.array();
  }

  public int offset() {
    return start;
  }

  public int length() {
    return edits.position() - start;
  }
}
