package io.refloat.drill.simulated;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.refloat.client.OperationRequest;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import io.refloat.simulation.SimulatedNode;
import io.refloat.storage.memory.Faults;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A move, split or merge hands over a shard's last edits, and writes no file while keys pause. */
class HandoverTest {
  private static final ByteString ROW = ByteString.copyFromUtf8("1");
  private static final Duration FILE_TAKES = ofMillis(300);

  private volatile boolean isOver;
  private long count;
  private Duration longest = Duration.ZERO;

  @ParameterizedTest
  @ValueSource(strings = {"move", "split", "merge"})
  void keysDoNotWaitForAFile(String kind) {
    PlainCluster.run(
        cluster -> {
          operateUnderLoad(cluster, kind, 0);

          assertThat(longest).isLessThan(ofMillis(50));
          assertThat(cluster.client.admin().check().getViolationsList()).isEmpty();
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"move", "split", "merge"})
  void editsThatOnlyTheCoordinatorHasOutliveAPowerCut(String kind) {
    PlainCluster.run(
        cluster -> {
          Table table = operateUnderLoad(cluster, kind, 0);
          cluster.sleep(
              ofSeconds(2)); // the old owner trims its log, and the new one has not flushed
          cluster.restartAll(cluster.storage);

          assertThat(table.increment(ROW, "f", ByteString.EMPTY, 0)).isEqualTo(count);
        });
  }

  @Test
  void aShardWithTooManyEditsFlushesThem() {
    PlainCluster.run(
        cluster -> {
          operateUnderLoad(cluster, "move", 32 << 10);

          assertThat(longest).isGreaterThan(FILE_TAKES);
        });
  }

  private Table operateUnderLoad(PlainCluster cluster, String kind, int valueBytes)
      throws InterruptedException {
    Table table = cluster.create("t", 2);
    table.increment(ROW, "f", ByteString.EMPTY, 0);
    cluster.serverFaults =
        (call, _) ->
            new Faults.Fate.Succeed(
                call == Faults.Call.COMMIT_FILE ? FILE_TAKES : ofMillis(1), Duration.ZERO);
    SimulatedNode driver = cluster.simulation.driver();
    Thread writer = driver.start("writer", () -> write(table, driver, valueBytes));
    cluster.sleep(ofMillis(50));
    cluster.client.admin().run(requestFor(kind, cluster));
    cluster.sleep(ofMillis(50));
    isOver = true;
    writer.join();
    return table;
  }

  private static OperationRequest requestFor(String kind, PlainCluster cluster) {
    String other = cluster.ownerOf("t").getName().equals("server-1") ? "server-2" : "server-1";
    return switch (kind) {
      case "move" -> OperationRequest.moveShard("t", ROW, other);
      case "split" -> OperationRequest.splitShard("t", ByteString.copyFromUtf8("4"));
      default -> OperationRequest.mergeShards("t", ROW);
    };
  }

  private void write(Table table, SimulatedNode clock, int valueBytes) {
    while (!isOver) {
      long start = clock.nanos();
      assertThat(table.increment(ROW, "f", ByteString.EMPTY, 1)).isEqualTo(++count);
      table.write(
          RowChange.of(ByteString.copyFromUtf8("5"))
              .put("f", ROW, ByteString.copyFrom(new byte[valueBytes])));
      longest = Collections.max(List.of(longest, clock.since(start)));
    }
  }
}
