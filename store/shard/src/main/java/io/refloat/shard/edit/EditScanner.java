package io.refloat.shard.edit;

import io.refloat.shard.cells.ByteReader;
import io.refloat.shard.expiry.Horizons;
import io.refloat.shard.model.CorruptDataException;
import io.refloat.shard.model.KeyRange;
import java.nio.ByteBuffer;
import java.util.function.IntConsumer;
import java.util.zip.CRC32C;

/**
 * Walks edits that lie back to back, checking each one's checksum. This is all that splitting a log
 * by shard needs to know of them.
 */
public final class EditScanner {
  private final ByteReader edits;

  // Used again for each edit: only the optimising compiler would see that they need no memory.
  private final ByteReader body;
  private final CRC32C crc = new CRC32C();

  private int start;
  private int bodyFrom;
  private int rowFrom;
  private int rowTo;
  private int receiptFrom;
  private long epoch;
  private long counter;
  private boolean isHorizon;

  /** Walks the remaining bytes of an array-backed buffer, whose position it leaves alone. */
  public EditScanner(ByteBuffer edits) {
    this.edits = ByteReader.of(edits);
    this.body = ByteReader.of(edits);
  }

  /** The length of as many of the first edits as fit in {@code bytes}, and of one at least. */
  public static int wholeEditsWithin(ByteBuffer edits, long bytes) {
    if (edits.remaining() <= bytes) {
      return edits.remaining();
    }
    ByteReader in = ByteReader.of(edits);
    int length = 0;
    while (true) {
      int size = in.readVarInt();
      in.readInt(); // the checksum
      in.skip(size);
      int withNext = edits.remaining() - in.remaining();
      if (withNext > bytes) {
        return length == 0 ? withNext : length;
      }
      length = withNext;
    }
  }

  /** Moves to the next edit, if there is one. A damaged one is a {@link CorruptDataException}. */
  public boolean next() {
    return next(true);
  }

  /** The same for an edit that this process has just made. */
  public boolean nextUnchecked() {
    return next(false);
  }

  private boolean next(boolean checks) {
    if (edits.remaining() == 0) {
      return false;
    }
    start = edits.position();
    int size = edits.readVarInt();
    int checksum = edits.readInt();
    bodyFrom = edits.skip(size);
    if (checks && checksumOfBody(size) != checksum) {
      throw new CorruptDataException("an edit fails its checksum");
    }
    body.moveTo(bodyFrom, bodyFrom + size);
    int format = body.readByte();
    isHorizon = format == EditFormat.HORIZON_FORMAT;
    if (format != EditFormat.FORMAT && !isHorizon) {
      throw new CorruptDataException("an edit has the unknown format " + format);
    }
    rowFrom = body.skip(body.readVarInt());
    rowTo = body.position();
    epoch = body.readVarLong();
    counter = body.readVarLong();
    receiptFrom = body.position();
    return true;
  }

  private int checksumOfBody(int size) {
    crc.reset();
    crc.update(array(), bodyFrom, size);
    return (int) crc.getValue();
  }

  public long epoch() {
    return epoch;
  }

  public long counter() {
    return counter;
  }

  /** Whether the shard made it by itself. It then has no cells, and is about every row. */
  public boolean isOfTheShard() {
    body.moveTo(receiptFrom, edits.position());
    return isHorizon || EditFormat.isReservation(body);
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

  /** The first eight bytes of the row. Unsigned, they sort as rows do, or tie. */
  public long rowHead() {
    return ByteReader.head(array(), rowFrom, rowTo);
  }

  public boolean isIn(KeyRange range) {
    return range.contains(array(), rowFrom, rowTo);
  }

  /** Gives the position in {@link #array} of each of the edit's cells, and returns the rest. */
  public HistoryEntry read(IntConsumer cells) {
    body.moveTo(receiptFrom, edits.position());
    if (isHorizon) {
      return new HorizonEdit(Horizons.readFrom(body));
    }
    EditHeader receipt = EditFormat.readReceipt(body);
    while (body.remaining() > 0) {
      int position = body.position();
      EditFormat.skipCell(body, bodyFrom);
      cells.accept(position);
    }
    return receipt;
  }
}
