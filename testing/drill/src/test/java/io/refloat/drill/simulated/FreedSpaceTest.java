package io.refloat.drill.simulated;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static io.refloat.client.OperationRequest.compactTable;
import static io.refloat.client.OperationRequest.deletePrefix;
import static io.refloat.client.OperationRequest.deleteRange;
import static io.refloat.client.OperationRequest.evenHexSplits;
import static io.refloat.client.OperationRequest.flushTable;
import static io.refloat.client.OperationRequest.splitShard;
import static io.refloat.client.OperationRequest.truncateTable;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.refloat.client.BulkLoad;
import io.refloat.client.RowChange;
import io.refloat.client.Scan;
import io.refloat.client.Table;
import io.refloat.protocol.StorageLayout;
import io.refloat.simulation.Simulation;
import io.refloat.storage.SharedStorage;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What is deleted gives its space back with no compaction by hand. */
class FreedSpaceTest {
  private static final int ROW_BYTES = 20_000;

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

  @ParameterizedTest
  @ValueSource(strings = {"purged", "deleted", "overwritten"})
  void anIdleChildOfASplitLetsGoOfRowsThatItsSiblingHasLost(String how) {
    PlainCluster.run(
        cluster -> {
          Table table = createFlushed(cluster, 400);
          for (int row : List.of(20, 200, 300)) {
            cluster.client.admin().run(splitShard("t", copyFromUtf8(key(row))));
          }
          switch (how) {
            case "purged" ->
                cluster
                    .client
                    .admin()
                    .run(deleteRange("t", copyFromUtf8(key(20)), ByteString.EMPTY).purging());
            case "deleted" ->
                table.writeAll(
                    IntStream.range(20, 400)
                        .mapToObj(i -> RowChange.of(key(i)).deleteRow())
                        .toList());
            default ->
                table.writeAll(IntStream.range(20, 400).mapToObj(i -> noise(key(i), 1)).toList());
          }
          cluster.client.admin().run(flushTable("t"));

          assertFreed(cluster.simulation, cluster.storage);
          assertThat(table.scan(Scan.all()).stream()).hasSize(how.equals("overwritten") ? 400 : 20);
        });
  }

  @Test
  void theChildrenOfAnEvenSplitGoOnSharingTheirFileUntilOneRewritesItsHalf() {
    PlainCluster.run(
        cluster -> {
          createFlushed(cluster, 400);
          cluster.sleep(Duration.ofSeconds(5));
          var whole = cluster.storage.list(StorageLayout.SORTED_FILES, "", 100);
          cluster.client.admin().run(splitShard("t", copyFromUtf8(key(200))));
          cluster.sleep(Duration.ofSeconds(90));
          assertThat(cluster.storage.list(StorageLayout.SORTED_FILES, "", 100)).isEqualTo(whole);

          cluster
              .client
              .admin()
              .run(deleteRange("t", copyFromUtf8(key(0)), copyFromUtf8(key(10))).purging());
          cluster.restartAll(cluster.storage);
          cluster.sleep(Duration.ofSeconds(90));

          assertThat(SimulatedStore.bytesIn(cluster.storage, StorageLayout.SORTED_FILES))
              .as("bytes in files")
              .isLessThan(400L * ROW_BYTES);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tooFewFilesForAMergeBySizeStillShedWhatIsOverwritten(boolean byLoads) {
    PlainCluster.run(
        cluster -> {
          Table table = cluster.create("t", 1);
          for (int round = 0; round < 3; round++) {
            if (byLoads) {
              try (BulkLoad load = cluster.client.beginBulkLoad("t")) {
                IntStream.range(0, 30)
                    .forEach(
                        i ->
                            load.put(
                                copyFromUtf8(key(i)), "f", ByteString.EMPTY, noise(ROW_BYTES)));
                load.commit();
              }
            } else {
              table.writeAll(
                  IntStream.range(0, 30).mapToObj(i -> noise(key(i), ROW_BYTES)).toList());
              cluster.client.admin().run(flushTable("t"));
            }
          }

          assertFreed(cluster.simulation, cluster.storage);
        });
  }

  private Table createFlushed(PlainCluster cluster, int rows) {
    Table table = cluster.create("t", 1);
    IntStream.range(0, rows).forEach(i -> table.write(noise(key(i), ROW_BYTES)));
    cluster.client.admin().run(compactTable("t"));
    return table;
  }

  private static String key(int row) {
    return "%03d".formatted(row);
  }

  private static void assertFreed(Simulation simulation, SharedStorage storage)
      throws InterruptedException {
    simulation.driver().sleep(Duration.ofSeconds(90));
    assertThat(SimulatedStore.bytesIn(storage, StorageLayout.SORTED_FILES))
        .as("bytes in files")
        .isLessThan(1_000_000);
  }

  private RowChange noise(String row, int bytes) {
    return RowChange.of(row).put("f", ByteString.EMPTY, noise(bytes));
  }

  private ByteString noise(int bytes) {
    var value = new byte[bytes];
    random.nextBytes(value);
    return ByteString.copyFrom(value);
  }
}
