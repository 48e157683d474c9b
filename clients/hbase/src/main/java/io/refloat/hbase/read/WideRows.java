package io.refloat.hbase.read;

import com.google.common.collect.Comparators;
import io.refloat.client.Cell;
import io.refloat.client.Row;
import io.refloat.client.Table;
import io.refloat.protocol.RowTransport;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.client.RowTooBigException;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.util.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * Passes on the pieces of a wide row as they come, if that is the order in which HBase would read
 * them. Otherwise it holds them until the row is whole.
 */
final class WideRows {
  private final Table pinned;
  private final Scan scan;
  private final @Nullable FilterWalk walk;
  private List<Cell> held = new ArrayList<>();
  private long heldBytes;

  WideRows(Table pinned, Scan scan, @Nullable FilterWalk walk) {
    this.pinned = pinned;
    this.scan = scan;
    this.walk = walk;
  }

  /** The row's cells that may be used now, which are not always those of this piece. */
  Row release(Row piece, boolean endsRow) throws IOException {
    if (held.isEmpty() && (endsRow || comeInOrder())) {
      return piece;
    }
    held.addAll(piece.cells());
    heldBytes +=
        piece.cells().stream().mapToLong(it -> it.qualifier().size() + it.value().size()).sum();
    if (heldBytes > HConstants.TABLE_MAX_ROWSIZE_DEFAULT) {
      throw new RowTooBigException(
          "row '%s' is too large to hold, and its families are not stored in the order in which HBase reads them: scan one family at a time"
              .formatted(Bytes.toStringBinary(piece.key().toByteArray())));
    }
    if (!endsRow) {
      return new Row(piece.key(), List.of());
    }
    var whole = new Row(piece.key(), held);
    held = new ArrayList<>();
    heldBytes = 0;
    return whole;
  }

  /** Servers send families in the order of their ids, which is that of their creation. */
  private boolean comeInOrder() throws IOException {
    if (scan.numFamilies() == 1) {
      return true;
    }
    Map<String, Integer> ids = pinned.pin().map(RowTransport.Pin::familyIds).orElse(Map.of());
    List<String> families =
        ids.keySet().stream()
            .filter(it -> !scan.hasFamilies() || scan.getFamilyMap().containsKey(Bytes.toBytes(it)))
            .sorted(Comparator.comparing(ids::get))
            .toList();
    for (String family : families) {
      if (walk != null && walk.defers(Bytes.toBytes(family))) {
        return false;
      }
    }
    return !families.isEmpty() && Comparators.isInOrder(families, Comparator.naturalOrder());
  }
}
