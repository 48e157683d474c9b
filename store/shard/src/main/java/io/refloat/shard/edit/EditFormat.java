package io.refloat.shard.edit;

import io.refloat.shard.cells.ByteReader;
import io.refloat.shard.cells.ByteWriter;
import io.refloat.shard.cells.CellType;
import io.refloat.shard.cells.Sequence;
import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.dedup.OutcomeFormat;
import io.refloat.shard.expiry.Horizons;
import io.refloat.shard.model.ChangeId;
import io.refloat.shard.model.CorruptDataException;

/**
 * The layout of an edit. Each cell says how far back its edit's body begins, so that one position
 * names a whole cell and a memory table can index edits where they lie.
 *
 * <pre>
 * edit    = size of body, CRC32C of body, body
 * body    = format 1, row, epoch, counter, picked timestamp, receipt, cell...
 *         | format 2, empty row, epoch, counter, horizons
 * receipt = client, number, number - finished below, stamp, outcome
 * cell    = distance from the body, tag, family + 1, qualifier, timestamp if not the picked,
 *           limits version if not 0, value
 * </pre>
 */
public final class EditFormat {
  static final int FORMAT = 1;
  static final int HORIZON_FORMAT = 2;

  private static final int OWN_TIMESTAMP = 4;
  private static final int USUAL_OVERHEAD = 64;
  private static final int CELL_OVERHEAD = 24;

  private EditFormat() {}

  static byte[] encode(byte[] row, Sequence sequence, EditHeader receipt, NewCell[] cells) {
    var head = new ByteWriter(USUAL_OVERHEAD + row.length + CELL_OVERHEAD * cells.length);
    writeStart(head, FORMAT, row, sequence);
    writeReceipt(head, receipt);
    // The values are left out at first, so that each is copied once, into an array of the exact
    // size.
    var valuesAt = new int[cells.length];
    int valueBytes = 0;
    int index = 0;
    for (NewCell cell : cells) {
      writeCell(head, head.size() + valueBytes, cell, receipt.pickedTimestamp());
      valuesAt[index++] = head.size();
      valueBytes += cell.value().length;
    }
    return frame(head, valuesAt, cells, head.size() + valueBytes);
  }

  static byte[] encode(Sequence sequence, Horizons horizons) {
    var body = new ByteWriter(USUAL_OVERHEAD);
    writeStart(body, HORIZON_FORMAT, new byte[0], sequence);
    horizons.writeTo(body);
    return frame(body, new int[0], new NewCell[0], body.size());
  }

  private static void writeStart(ByteWriter out, int format, byte[] row, Sequence sequence) {
    out.writeByte(format);
    out.writeSized(row, 0, row.length);
    out.writeVarLong(sequence.epoch());
    out.writeVarLong(sequence.counter());
  }

  private static byte[] frame(ByteWriter head, int[] valuesAt, NewCell[] cells, int bodyBytes) {
    int bodyFrom = ByteWriter.varLongBytes(bodyBytes) + Integer.BYTES;
    var edit = new ByteWriter(bodyFrom + bodyBytes);
    edit.writeVarLong(bodyBytes);
    edit.writeInt(0);
    int copied = 0;
    int index = 0;
    for (NewCell cell : cells) {
      edit.write(head.array(), copied, valuesAt[index]);
      edit.write(cell.value(), 0, cell.value().length);
      copied = valuesAt[index++];
    }
    edit.write(head.array(), copied, head.size());
    int checksum = ByteReader.checksum(edit.array(), bodyFrom, edit.size());
    edit.setInt(bodyFrom - Integer.BYTES, checksum);
    return edit.array();
  }

  private static void writeReceipt(ByteWriter out, EditHeader receipt) {
    ChangeId id = receipt.id();
    out.writeLong(receipt.pickedTimestamp());
    out.writeLong(id.client());
    out.writeVarLong(id.number());
    out.writeSigned(id.number() - id.finishedBelow());
    out.writeVarLong(id.stamp());
    OutcomeFormat.write(out, receipt.outcome());
  }

  /** Reads no further than it must, since a split's children ask it of each other's edits. */
  static boolean isReservation(ByteReader receipt) {
    receipt.readLong();
    return receipt.readLong() == EditHeader.OF_THE_SHARD.client();
  }

  static EditHeader readReceipt(ByteReader in) {
    long pickedTimestamp = in.readLong();
    long client = in.readLong();
    long number = in.readVarLong();
    long finishedBelow = number - in.readSigned();
    var id = new ChangeId(client, number, in.readVarLong(), finishedBelow);
    return new EditHeader(id, OutcomeFormat.read(in), pickedTimestamp);
  }

  /** All but the bytes of its value. */
  private static void writeCell(ByteWriter out, int distance, NewCell cell, long pickedTimestamp) {
    boolean ownTimestamp = cell.timestamp() != pickedTimestamp;
    out.writeVarLong(distance);
    int hasLimitsVersion = cell.limitsVersion() == 0 ? 0 : StoredCell.HAS_LIMITS_VERSION;
    int flags = (ownTimestamp ? OWN_TIMESTAMP : 0) | (cell.picked() ? StoredCell.PICKED : 0);
    out.writeByte(cell.kind().code() | flags | hasLimitsVersion);
    out.writeVarLong(cell.family() + 1L);
    out.writeSized(cell.qualifier(), 0, cell.qualifier().length);
    if (ownTimestamp) {
      out.writeVarLong(cell.timestamp());
    }
    if (hasLimitsVersion != 0) {
      out.writeVarLong(cell.limitsVersion());
    }
    out.writeVarLong(cell.value().length);
  }

  /** Checks all that {@link #readCell} relies on. */
  static void skipCell(ByteReader in, int bodyFrom) {
    if (in.position() - bodyFrom != in.readVarInt()) {
      throw new CorruptDataException("a cell does not point to the start of its edit");
    }
    int tag = in.readByte();
    in.readVarInt();
    in.skip(in.readVarInt());
    if ((tag & OWN_TIMESTAMP) != 0) {
      in.readVarLong();
    }
    if ((tag & StoredCell.HAS_LIMITS_VERSION) != 0) {
      in.readVarInt();
    }
    in.skip(in.readVarInt());
  }

  /** Moves {@code view} to the cell at {@code position}. */
  public static void readCell(byte[] bytes, int position, StoredCell view) {
    var in = new ByteReader(bytes, position, bytes.length);
    var body = new ByteReader(bytes, position - in.readVarInt() + 1, position);
    view.readRow(body, body.readVarInt());
    long epoch = body.readVarLong();
    long counter = body.readVarLong();
    int tag = in.readByte();
    view.readColumn(CellType.inTag(tag), in.readVarInt() - 1, in, in.readVarInt());
    view.setVersion(
        (tag & OWN_TIMESTAMP) != 0 ? in.readVarLong() : body.readLong(), epoch, counter);
    view.readLimitsVersion(tag, in);
    view.readValue(in, in.readVarInt());
  }

  /** Like {@link #readCell}, but quicker, and only the row of {@code view} is valid afterwards. */
  public static void readRow(byte[] bytes, int position, StoredCell view) {
    var in = new ByteReader(bytes, position, bytes.length);
    int distance = in.readVarInt();
    in.moveTo(position - distance + 1, position);
    view.readRow(in, in.readVarInt());
  }

  /** Compares the cell at {@code position} with {@code key}, reading no more of it than it must. */
  public static int compare(byte[] bytes, int position, StoredCell key, StoredCell scratch) {
    readRow(bytes, position, scratch);
    int order = scratch.compareRows(key);
    if (order != 0) {
      return order;
    }
    readCell(bytes, position, scratch);
    return scratch.compareWithinRow(key);
  }
}
