package io.refloat.hbase;

import static io.refloat.hbase.HBaseApiCluster.F;
import static io.refloat.hbase.HBaseApiCluster.Q;
import static io.refloat.hbase.HBaseApiCluster.key;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.knownbug.KnownBug;
import java.util.List;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Row;
import org.apache.hadoop.hbase.client.RowMutations;
import org.apache.hadoop.hbase.client.Table;
import org.junit.jupiter.api.Test;

class DeleteInBatchTest {
  private final Table table = HBaseApiCluster.shared().newTable(3);
  private final Delete delete = new Delete(key(1)).addFamily(F, 1_017);

  @Test
  void aDeleteHidesALaterPutOfItsBatchThatLiesBeneathIt() throws Exception {
    assertHidesThePut(delete);
  }

  @Test
  @KnownBug(id = "VL7", failsWith = "[the put is visible]")
  void soDoesOneInsideRowMutations() throws Exception {
    assertHidesThePut(RowMutations.of(List.of(delete)));
  }

  private void assertHidesThePut(Row first) throws Exception {
    table.batch(List.of(first, new Put(key(1)).addColumn(F, Q, 1_016, Q)), new Object[2]);

    assertThat(table.exists(new Get(key(1)))).as("the put is visible").isFalse();
  }
}
