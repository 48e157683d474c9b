package io.refloat.ycsb;

import com.google.protobuf.ByteString;
import io.refloat.client.Row;
import java.util.Comparator;
import java.util.List;

/**
 * YCSB checks the values that reads return, and nothing of a scan's. This checks what can be known
 * without a copy of the table. It cannot tell that a row in the middle is missing.
 */
final class ScanCheck {
  private static final Comparator<ByteString> ORDER =
      ByteString.unsignedLexicographicalComparator();

  private ScanCheck() {}

  /** YCSB starts every scan at a key that exists, and each value with its key and field. */
  static boolean passes(ByteString start, int most, List<Row> rows) {
    if (rows.isEmpty() || rows.size() > most || !rows.get(0).key().equals(start)) {
      return false;
    }
    for (int i = 1; i < rows.size(); i++) {
      if (ORDER.compare(rows.get(i - 1).key(), rows.get(i).key()) >= 0) {
        return false;
      }
    }
    return rows.stream().allMatch(ScanCheck::holdsItsOwnValues);
  }

  private static boolean holdsItsOwnValues(Row row) {
    ByteString key = row.key().concat(ByteString.copyFromUtf8(":"));
    return row.cells().stream()
        .allMatch(
            cell -> {
              ByteString mark = key.concat(cell.qualifier());
              return cell.value().startsWith(mark)
                  || (!cell.value().isEmpty() && mark.startsWith(cell.value()));
            });
  }
}
