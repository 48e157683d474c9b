package io.refloat.client;

import com.google.protobuf.ByteString;
import io.refloat.protocol.data.RowPosition;
import io.refloat.protocol.data.ScanReply;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A row that has been fetched in part.
 *
 * @param last the latest of its cells to come, if any has
 * @param begunColumns how many have come, whole or in part
 * @param pieces empty if they are returned as they come
 */
record CutRow(
    ByteString key,
    RowPosition after,
    @Nullable Cell last,
    int begunColumns,
    List<Row> pieces,
    long bytes) {
  static CutRow of(@Nullable CutRow before, Row piece, ScanReply reply, boolean keepsPieces) {
    Cell last = before == null ? null : before.last;
    int columns = before == null ? 0 : before.begunColumns;
    for (Cell cell : piece.cells()) {
      if (last == null
          || !last.qualifier().equals(cell.qualifier())
          || !last.family().equals(cell.family())) {
        columns++;
      }
      last = cell;
    }
    if (!keepsPieces) {
      return new CutRow(piece.key(), reply.getCut(), last, columns, List.of(), 0);
    }
    var pieces = new ArrayList<Row>(before == null ? List.of() : before.pieces);
    long bytes = before == null ? 0 : before.bytes;
    if (!piece.cells().isEmpty()) {
      pieces.add(piece);
      bytes += reply.getSerializedSize();
    }
    return new CutRow(piece.key(), reply.getCut(), last, columns, pieces, bytes);
  }

  /** For reading it again. */
  static CutRow atStartOf(ByteString key) {
    return new CutRow(key, RowPosition.getDefaultInstance(), null, 0, List.of(), 0);
  }

  boolean isAtItsStart() {
    return after.equals(RowPosition.getDefaultInstance());
  }

  /** How many have come whole. One that is cut is counted with the piece that ends it. */
  int columns() {
    return begunColumns - (after.hasTimestampMicros() && !after.getNoneReturned() ? 1 : 0);
  }

  /** The same, but its rest is read as it is then. */
  CutRow atAnyInstant() {
    return new CutRow(
        key,
        after.toBuilder().clearEpoch().clearCounter().build(),
        last,
        begunColumns,
        pieces,
        bytes);
  }

  Row whole() {
    return new Row(key, pieces.stream().flatMap(it -> it.cells().stream()).toList());
  }
}
