package io.refloat.protocol;

import com.google.protobuf.ByteString;
import io.refloat.fuzz.FuzzTarget;
import java.io.IOException;
import java.util.List;

/** The input as the rows of a scan's page. */
public final class PackedRowsFuzz implements FuzzTarget {
  @Override
  public void decode(byte[] input) {
    var cells = new PackedRows.Reader(ByteString.copyFrom(input));
    try {
      while (cells.next()) {
        if (cells.row().isEmpty()) {
          throw new AssertionError("a cell has no row");
        }
      }
    } catch (IOException _) {
      // The caller is told.
    }
  }

  @Override
  public List<byte[]> seeds() {
    var rows = new PackedRows.Writer(100);
    rows.add(new byte[] {1}, "f", new byte[] {2}, 3, new byte[] {4}, false);
    rows.add(null, "f", new byte[] {2}, 2, new byte[0], true);
    return List.of(rows.finish().toByteArray());
  }
}
