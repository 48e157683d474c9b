package io.refloat.comparison.hbase;

import static io.refloat.comparison.hbase.SampleTable.FAMILY;
import static io.refloat.comparison.hbase.SampleTable.QUALIFIER;
import static io.refloat.comparison.hbase.SampleTable.TABLE;

import io.refloat.comparison.requests.RequestTarget;
import io.refloat.comparison.requests.RequestWorkload;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.Scan;

/** {@link RequestWorkload} through HBase's API. HBase's default durability does not sync. */
public record HBaseRequests(Connection connection) implements RequestTarget {
  /** Creates the workload's table. */
  public static HBaseRequests onNewTable(Connection connection, int regions) throws Exception {
    SampleTable.create(connection, regions);
    return new HBaseRequests(connection);
  }

  @Override
  public void put(int first, int count) throws IOException {
    List<Put> puts =
        IntStream.range(first, first + count)
            .mapToObj(
                row ->
                    new Put(RequestWorkload.key(row))
                        .addColumn(FAMILY, QUALIFIER, RequestWorkload.value(row)))
            .toList();
    SampleTable.put(connection.getTable(TABLE), puts);
  }

  @Override
  public byte[] get(int row) throws IOException {
    return connection.getTable(TABLE).get(new Get(RequestWorkload.key(row))).value();
  }

  @Override
  public int scan(int row, int limit) throws IOException {
    Scan scan = new Scan().withStartRow(RequestWorkload.key(row)).setLimit(limit).setCaching(limit);
    int rows = 0;
    try (ResultScanner scanner = connection.getTable(TABLE).getScanner(scan)) {
      for (Result result : scanner) {
        RequestWorkload.check(result.getRow(), result.value());
        rows++;
      }
    }
    return rows;
  }
}
