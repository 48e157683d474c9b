package io.refloat.shard.edit;

import io.refloat.fuzz.FuzzTarget;
import io.refloat.shard.cells.ByteWriter;
import io.refloat.shard.cells.CellType;
import io.refloat.shard.cells.Sequence;
import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.expiry.Horizon;
import io.refloat.shard.expiry.Horizons;
import io.refloat.shard.expiry.WriterLags;
import io.refloat.shard.model.ChangeId;
import io.refloat.shard.model.CorruptDataException;
import io.refloat.shard.model.KeyRange;
import io.refloat.shard.model.Outcome;
import io.refloat.shard.model.WriterLag;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** The input as an entry of a server's log, and as the body of one edit with a right checksum. */
public final class EditFuzz implements FuzzTarget {
  @Override
  public void decode(byte[] input) {
    scan(input);
    scan(framed(input));
  }

  /** The edit that has this body. */
  public static byte[] framed(byte[] input) {
    var framed = new ByteWriter(input.length + Long.BYTES);
    framed.writeVarLong(input.length);
    framed.writeInt(FuzzTarget.crc32c(input, 0, input.length));
    framed.write(input, 0, input.length);
    return framed.toArray();
  }

  private static void scan(byte[] entry) {
    var cell = new StoredCell();
    try {
      for (var edit = new EditScanner(ByteBuffer.wrap(entry)); edit.next(); ) {
        var _ = edit.rowHead();
        var _ = edit.isIn(KeyRange.ALL);
        edit.read(
            position -> {
              EditFormat.readRow(entry, position, cell);
              EditFormat.readCell(entry, position, cell);
              var _ = List.of(cell.copyRow(), cell.copyQualifier(), cell.copyValue());
            });
      }
    } catch (CorruptDataException _) {
      // The shard does not open.
    }
  }

  @Override
  public List<byte[]> seeds() {
    return bodies().stream().flatMap(it -> Stream.of(framed(it), it)).toList();
  }

  /** Those of the first edits of epoch 1, one of each kind. */
  public static List<byte[]> bodies() {
    byte[] text = {'a', 'b'};
    var receipt = new EditHeader(new ChangeId(1, 2, 3, 1), new Outcome.Applied(List.of(5L)), 7);
    NewCell[] cells = {
      NewCell.DELETE_ROW,
      NewCell.deleteFamily(1),
      NewCell.deleteColumn(1, text),
      new NewCell(CellType.PUT, 1, text, 7, false, 0, text),
      new NewCell(CellType.PUT, 2, text, 9, true, 3, text)
    };
    byte[] edit = EditFormat.encode(text, new Sequence(1, 1), receipt, cells);
    var horizon = new Horizon(1, new KeyRange(text, new byte[0]), new Sequence(1, 2), 8);
    byte[] second = new HorizonEdit(new Horizons(List.of(horizon))).encode(horizon.loggedAt());
    var lags = new WriterLags(List.of(new WriterLag(1, 2, horizon.rows(), 90, 20, -3)));
    byte[] third = new HorizonEdit(new Horizons(List.of(), lags)).encode(new Sequence(1, 3));
    return List.of(bodyOf(edit), bodyOf(second), bodyOf(third));
  }

  private static byte[] bodyOf(byte[] edit) {
    return Arrays.copyOfRange(edit, 1 + Integer.BYTES, edit.length);
  }
}
