package io.refloat.drill.simulated;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static io.refloat.client.OperationRequest.deletePrefix;
import static io.refloat.client.OperationRequest.evenHexSplits;
import static io.refloat.client.OperationRequest.flushTable;
import static io.refloat.client.OperationRequest.truncateTable;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import io.refloat.protocol.StorageLayout;
import io.refloat.simulation.Simulation;
import io.refloat.storage.SharedStorage;
import java.time.Duration;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What is deleted gives its space back with no compaction by hand. */
class FreedSpaceTest {
  private final Random random = new Random(1);

  @Test
  void aPurgingRangeDeleteFreesMostOfAShard() {
    PlainCluster.run(
        cluster -> {
          Table table = cluster.create("t", 1);
          IntStream.range(0, 100).forEach(i -> table.write(noise("a" + i, 100_000)));
          table.write(noise("b", 100_000));
          cluster.client.admin().run(flushTable("t"));

          cluster.client.admin().run(deletePrefix("t", copyFromUtf8("a")).purging());
          assertFreed(cluster.simulation, cluster.storage);
        });
  }

  @Test
  void aPurgingTruncationFreesHundredsOfShards() {
    PlainCluster.run(
        cluster -> {
          Table table = cluster.create("t", 600);
          table.writeAll(
              evenHexSplits(600).stream().map(key -> noise(key.toStringUtf8(), 10_000)).toList());

          cluster.client.admin().run(truncateTable("t").purging());
          assertFreed(cluster.simulation, cluster.storage);
        });
  }

  @Test
  void deletingTheFewLargeRowsAmongManySmallOnesFreesThem() {
    PlainCluster.run(
        cluster -> {
          Table table = cluster.create("t", 1);
          IntStream.range(0, 20).forEach(i -> table.write(noise("large" + i, 500_000)));
          table.writeAll(IntStream.range(0, 2_000).mapToObj(i -> noise("small" + i, 10)).toList());
          cluster.client.admin().run(flushTable("t"));

          IntStream.range(0, 20).forEach(i -> table.write(RowChange.of("large" + i).deleteRow()));
          cluster.client.admin().run(flushTable("t"));
          assertFreed(cluster.simulation, cluster.storage);
        });
  }

  private static void assertFreed(Simulation simulation, SharedStorage storage)
      throws InterruptedException {
    simulation.driver().sleep(Duration.ofSeconds(90));
    assertThat(SimulatedStore.bytesIn(storage, StorageLayout.SORTED_FILES))
        .as("bytes in files")
        .isLessThan(1_000_000);
  }

  private RowChange noise(String row, int bytes) {
    var value = new byte[bytes];
    random.nextBytes(value);
    return RowChange.of(row).put("f", ByteString.EMPTY, ByteString.copyFrom(value));
  }
}
