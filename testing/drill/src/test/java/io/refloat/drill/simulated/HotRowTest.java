package io.refloat.drill.simulated;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.refloat.client.Cells;
import io.refloat.client.Row;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Like gets that arrive together share a read, and no others do. */
class HotRowTest {
  private static final ByteString HOT = ByteString.copyFromUtf8("hot");

  @Test
  void aHundredGetsOfOneRowCostOneReadAndNeverMissAWrite() {
    PlainCluster.run(
        cluster -> {
          Table table = cluster.create("t", 1);
          for (int round = 0; round < 3; round++) {
            table.write(RowChange.of(HOT).put("f", "q", "v" + round));
            table.get("hot");
            double before = examined(cluster);

            List<Optional<Row>> rows = table.getAll(nCopies(100, HOT), Cells.NEWEST);

            assertThat(rows).map(HotRowTest::valueOf).isEqualTo(nCopies(100, "v" + round));
            assertThat(examined(cluster) - before).isBetween(1.0, 10.0);
          }
        });
  }

  @Test
  void getsThatSelectOtherCellsHaveAnswersOfTheirOwn() {
    PlainCluster.run(
        cluster -> {
          Table table = cluster.create("t", 1);
          table.write(RowChange.of(HOT).put("f", "0", "0").put("f", "1", "1"));

          var answers = new ArrayList<CompletableFuture<Optional<Row>>>();
          for (int i = 0; i < 100; i++) {
            answers.add(
                table.getAsync(HOT, Cells.NEWEST.column("f", ByteString.copyFromUtf8("" + i % 2))));
          }

          for (int i = 0; i < 100; i++) {
            assertThat(valueOf(answers.get(i).join())).isEqualTo("" + i % 2);
          }
        });
  }

  private static String valueOf(Optional<Row> row) {
    return row.orElseThrow().cells().getFirst().value().toStringUtf8();
  }

  private static double examined(PlainCluster cluster) throws InterruptedException {
    cluster.sleep(Duration.ofMillis(100));
    return cluster.metricsOf(cluster.ownerOf("t").getName()).value("refloat_cells_examined_total");
  }
}
