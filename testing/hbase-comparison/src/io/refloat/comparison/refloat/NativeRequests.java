package io.refloat.comparison.refloat;

import static io.refloat.shaded.com.google.protobuf.ByteString.copyFrom;

import io.refloat.client.Cells;
import io.refloat.client.Row;
import io.refloat.client.RowChange;
import io.refloat.client.Scan;
import io.refloat.client.Table;
import io.refloat.comparison.requests.RequestTarget;
import io.refloat.comparison.requests.RequestWorkload;
import io.refloat.shaded.com.google.protobuf.ByteString;
import java.util.stream.IntStream;

/** {@link RequestWorkload} through Refloat's own client. */
record NativeRequests(Table table) implements RequestTarget {
  private static final ByteString QUALIFIER = ByteString.copyFromUtf8("q");

  @Override
  public void put(int first, int count) {
    table.writeAll(
        IntStream.range(first, first + count)
            .mapToObj(
                row ->
                    RowChange.of(key(row))
                        .put("f", QUALIFIER, copyFrom(RequestWorkload.value(row))))
            .toList());
  }

  @Override
  public byte[] get(int row) {
    return table.get(key(row), Cells.NEWEST).orElseThrow().cells().get(0).value().toByteArray();
  }

  @Override
  public int scan(int row, int limit) {
    int rows = 0;
    for (Row found : table.scan(Scan.range(key(row), ByteString.EMPTY).limit(limit))) {
      RequestWorkload.check(found.key().toByteArray(), found.cells().get(0).value().toByteArray());
      rows++;
    }
    return rows;
  }

  private static ByteString key(int row) {
    return copyFrom(RequestWorkload.key(row));
  }
}
