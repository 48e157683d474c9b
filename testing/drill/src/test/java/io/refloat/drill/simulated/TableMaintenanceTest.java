package io.refloat.drill.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.refloat.client.Admin;
import io.refloat.client.OperationRequest;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.admin.Operation;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** {@code table flush} and {@code table compact}, and the sizes by which an operator sees them. */
class TableMaintenanceTest {
  private static final int SHARDS = 16;

  @Test
  void aFlushPutsEveryShardInAFileAndStatusCountsEachByteOnce() {
    PlainCluster.run(
        cluster -> {
          Admin admin = cluster.client.admin();
          write(cluster.create("t", SHARDS), "a");
          cluster.await("the log is reported", () -> admin.status().getUnflushedBytes() > 0);

          admin.run(OperationRequest.flushTable("t"));
          long stored = admin.status().getStoredBytes();

          assertThat(admin.shardSizes("t")).hasSize(SHARDS).allMatch(it -> it.getFiles() == 1);
          assertThat(stored)
              .isEqualTo(SimulatedStore.bytesIn(cluster.storage, StorageLayout.SORTED_FILES));
          cluster.await("the log is released", () -> admin.status().getUnflushedBytes() == 0);

          admin.run(OperationRequest.splitShard("t", ByteString.copyFromUtf8("08")));
          assertThat(admin.status().getStoredBytes()).isEqualTo(stored);
          cluster.restartAll(cluster.storage);
          assertThat(cluster.client.admin().status().getStoredBytes()).isEqualTo(stored);
          assertThat(cluster.client.admin().status().getFiles()).isEqualTo(SHARDS + 1);
        });
  }

  @Test
  void aCompactionLeavesOneFileWithoutDeletedRowsThroughSplitsAndADeath() {
    PlainCluster.run(
        cluster -> {
          Admin admin = cluster.client.admin();
          Table table = cluster.create("t", SHARDS);
          for (String suffix : List.of("a", "b")) {
            write(table, suffix);
            admin.run(OperationRequest.flushTable("t"));
          }
          long before = admin.status().getStoredBytes();
          table.writeAll(keys("a").map(key -> RowChange.of(key).deleteRow()).toList());

          long id = admin.submit(OperationRequest.compactTable("t"));
          keys("8")
              .limit(6)
              .forEach(
                  key ->
                      admin.submit(OperationRequest.splitShard("t", ByteString.copyFromUtf8(key))));
          cluster.kill(cluster.ownerOf("t").getName());

          assertThat(admin.await(id).getState()).isEqualTo(Operation.State.COMPLETED);
          cluster.await("the splits end", () -> admin.operations(true).isEmpty());
          assertThat(admin.status().getMostFilesPerShard()).isOne();
          assertThat(admin.status().getStoredBytes()).isLessThan(before * 3 / 4);
          assertThat(keys("a")).allMatch(key -> table.get(key).isEmpty());
          assertThat(keys("b")).allMatch(key -> table.get(key).isPresent());
          assertThat(admin.check().getViolationsList()).isEmpty();
        });
  }

  private static Stream<String> keys(String suffix) {
    return IntStream.range(0, SHARDS).mapToObj(shard -> "%x%s000000".formatted(shard, suffix));
  }

  private static void write(Table table, String suffix) {
    var value = new byte[20_000];
    new SplittableRandom(1).nextBytes(value);
    ByteString qualifier = ByteString.copyFromUtf8("q");
    table.writeAll(
        keys(suffix)
            .map(key -> RowChange.of(key).put("f", qualifier, ByteString.copyFrom(value)))
            .toList());
  }
}
