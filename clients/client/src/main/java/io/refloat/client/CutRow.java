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
 * @param columns how many have come whole
 * @param pieces empty if they are returned as they come
 */
record CutRow(ByteString key, RowPosition after, int columns, List<Row> pieces, long bytes) {
  static CutRow of(@Nullable CutRow before, Row piece, ScanReply reply, boolean keepsPieces) {
    int begun =
        (int)
            piece.cells().stream()
                .map(it -> List.of(it.family(), it.qualifier()))
                .distinct()
                .count();
    // A column that is cut is counted with the piece that ends it.
    int columns =
        (before == null ? 0 : before.columns)
            + begun
            - (reply.getCut().hasTimestampMicros() ? 1 : 0);
    if (!keepsPieces) {
      return new CutRow(piece.key(), reply.getCut(), columns, List.of(), 0);
    }
    var pieces = new ArrayList<Row>(before == null ? List.of() : before.pieces);
    pieces.add(piece);
    long bytes = (before == null ? 0 : before.bytes) + reply.getSerializedSize();
    return new CutRow(piece.key(), reply.getCut(), columns, pieces, bytes);
  }

  Row whole() {
    return new Row(key, pieces.stream().flatMap(it -> it.cells().stream()).toList());
  }
}
