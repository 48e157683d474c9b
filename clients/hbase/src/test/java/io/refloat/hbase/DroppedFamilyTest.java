package io.refloat.hbase;

import static io.refloat.hbase.HBaseApiCluster.F;
import static io.refloat.hbase.HBaseApiCluster.G;
import static io.refloat.hbase.HBaseApiCluster.Q;
import static io.refloat.hbase.HBaseApiCluster.key;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.knownbug.KnownBug;
import java.io.IOException;
import java.util.stream.IntStream;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.Table;
import org.junit.jupiter.api.Test;

class DroppedFamilyTest {
  private static final int ROWS = 2_000;

  private final HBaseApiCluster cluster = HBaseApiCluster.shared();

  @Test
  @KnownBug(id = "HB15", failsWith = "NoSuchColumnFamilyException")
  void aScanThatNamesNoFamilyOutlastsTheDropOfOne() throws IOException {
    Table table = cluster.newTable(1);
    table.put(IntStream.range(0, ROWS).mapToObj(i -> new Put(key(i)).addColumn(F, Q, Q)).toList());

    try (ResultScanner scanner = table.getScanner(new Scan().setCaching(10))) {
      assertThat(scanner.next().getRow()).isEqualTo(key(0));
      cluster.connection.getAdmin().deleteColumnFamily(table.getName(), G);

      assertThat(scanner.next(ROWS).length).isEqualTo(ROWS - 1);
    }
  }
}
