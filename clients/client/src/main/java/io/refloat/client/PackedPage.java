package io.refloat.client;

import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import io.refloat.protocol.PackedRows;
import io.refloat.protocol.data.ScanReply;
import java.io.IOException;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.RandomAccess;
import java.util.function.Supplier;

/**
 * The rows of a page, which are decoded when they are first looked at. So that falls to the thread
 * that reads them, and not to the network's, which all callers share.
 */
final class PackedPage extends AbstractList<Row> implements RandomAccess {
  private final int size;
  private final Supplier<List<Row>> rows;

  private PackedPage(ByteString packed, int size) {
    this.size = size;
    rows = Suppliers.memoize(() -> decode(packed, size));
  }

  /** In whichever form the reply has them. */
  static List<Row> rowsOf(ScanReply reply) {
    if (reply.getPackedCount() > 0) {
      return new PackedPage(reply.getPackedRows(), reply.getPackedCount());
    }
    return reply.getRowsList().stream().map(Row::of).toList();
  }

  @Override
  public Row get(int index) {
    return rows.get().get(index);
  }

  @Override
  public int size() {
    return size;
  }

  private static List<Row> decode(ByteString packed, int size) {
    var rows = new ArrayList<Row>(Math.min(size, packed.size()));
    var cells = new ArrayList<Cell>();
    var at = new PackedRows.Reader(packed);
    try {
      for (boolean more = at.next(); more; cells.clear()) {
        ByteString key = at.row();
        do {
          cells.add(
              new Cell(
                  at.family(), at.qualifier(), at.timestampMicros(), at.value(), at.isPicked()));
          more = at.next();
        } while (more && !at.beginsRow());
        rows.add(new Row(key, cells.size() == 1 ? List.of(cells.get(0)) : List.copyOf(cells)));
      }
      if (rows.size() != size) {
        throw new IOException("it has " + rows.size() + " rows, and not " + size);
      }
    } catch (IOException e) {
      throw new RefloatException(
          RefloatException.Code.INTERNAL,
          RefloatException.Effect.NONE,
          "a page cannot be read: " + e.getMessage());
    }
    return rows;
  }
}
