package io.refloat.drill.simulated;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static io.refloat.client.OperationRequest.cloneTable;
import static io.refloat.client.OperationRequest.compactTable;
import static io.refloat.client.OperationRequest.deletePrefix;
import static io.refloat.client.OperationRequest.deleteRange;
import static io.refloat.client.OperationRequest.dropTable;
import static io.refloat.client.OperationRequest.flushTable;
import static io.refloat.client.OperationRequest.mergeShards;
import static io.refloat.client.OperationRequest.restoreSnapshot;
import static io.refloat.client.OperationRequest.splitShard;
import static io.refloat.client.OperationRequest.truncateTable;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.client.RefloatClient;
import io.refloat.client.RefloatException.Code;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import io.refloat.client.WriteResult;
import io.refloat.drill.clients.DrillClients;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import io.refloat.storage.StoragePath;
import io.refloat.storage.memory.Faults;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Truncates and range deletes, with real servers in virtual time. */
class RangeDeleteTest extends SnapshotTestCase {
  @Test
  void aRangeIsDeletedAndPutBackWithoutTouchingOtherRows() {
    run(
        it -> {
          String kept = it.runUndoably(deleteRange("t", copyFromUtf8("4"), copyFromUtf8("c")));
          assertThat(it.rows("t")).containsExactly("1", "c");
          it.put("t", "2");
          it.put("t", "5");
          it.run(mergeShards("t", copyFromUtf8("1")));
          it.run(splitShard("t", copyFromUtf8("6")));

          String replaced = it.runUndoably(restoreSnapshot(kept));
          it.run(restoreSnapshot(kept));
          assertThat(it.rows("t")).containsExactly("1", "2", "4", "7", "9", "c");
          it.run(compactTable("t"));
          assertThat(it.rows("t")).containsExactly("1", "2", "4", "7", "9", "c");
          it.run(cloneTable(replaced, "u"));
          assertThat(it.rows("u")).containsExactly("5");

          it.run(dropTable("t"));
          it.cluster().create("t", 1);
          it.assertRefused(restoreSnapshot(kept), Code.INVALID, "clone it instead");
        });
  }

  @Test
  void aPrefixIsCutOutOfTheMiddleOfAFile() {
    run(
        it -> {
          it.put("t", "4z");
          it.put("t", "5");
          it.run(deletePrefix("t", copyFromUtf8("4")));
          it.cluster().restartAll(it.cluster().storage);
          assertThat(it.table("t").get("4")).isEmpty();
          assertThat(it.rows("t")).containsExactly("1", "5", "7", "9", "c");
          it.run(compactTable("t"));
          assertThat(it.rows("t")).containsExactly("1", "5", "7", "9", "c");
        });
  }

  @Test
  void rangeDeletesInARowDoNotMultiplyReferences() {
    run(
        it -> {
          // As on real disks, a compaction takes longer than a range delete.
          var slow = new Faults.Fate.Succeed(Duration.ofMillis(200), Duration.ZERO);
          it.cluster().serverFaults =
              (_, _) ->
                  Thread.currentThread().getName().contains("compaction")
                      ? slow
                      : Faults.Fate.PROMPT;
          for (int host = 100; host < 160; host++) {
            it.put("t", "2/" + host);
          }
          for (int host = 100; host < 160; host++) {
            it.run(deleteRange("t", copyFromUtf8("2/" + host), copyFromUtf8("2/" + host + "/")));
            assertThat(it.admin().shardSizes("t").getFirst().getFiles()).isLessThan(300);
          }
          assertThat(it.rows("t")).isEqualTo(ROWS);
        });
  }

  @Test
  void aPurgingTruncateFreesTheFilesByItself() {
    run(
        it -> {
          it.run(flushTable("t"));
          List<StoragePath> before = it.files();
          it.run(truncateTable("t").purging());
          assertThat(it.rows("t")).isEmpty();
          assertThat(it.admin().shards("t")).hasSize(2);
          it.cluster().await("the files are gone", () -> Collections.disjoint(before, it.files()));
        });
  }

  @ParameterizedTest
  @CsvSource({"false, 1", "true, 1", "true, 200000"})
  void aRetryOfAWriteThatWasDeletedDoesNotBringItBack(boolean isHandedOver, int bytes) {
    run(
        it -> {
          Simulation simulation = it.cluster().simulation;
          SimulatedNode node = simulation.node("deaf");
          Table deaf =
              RefloatClient.connect(
                      List.of(PlainCluster.COORDINATOR), DrillClients.OPTIONS, node.network(), node)
                  .table("t");
          deaf.write(RowChange.of("3").put("f", "q", "v"));
          it.cluster().liveServers().forEach(server -> simulation.links().cut(server, "deaf"));
          if (isHandedOver) {
            it.delayFiles(Duration.ofSeconds(2));
            it.admin().submit(truncateTable("t").purging());
            it.cluster().sleep(Duration.ofMillis(100));
          }
          CompletableFuture<WriteResult> write =
              deaf.writeAsync(RowChange.of("2").put("f", "q", "v".repeat(bytes)));
          it.cluster().await("it is applied", () -> it.rows("t").contains("2"));
          simulation.links().isolate("deaf");

          it.run(truncateTable("t").purging());
          it.run(splitShard("t", copyFromUtf8("3")));
          assertThat(write).isNotDone();
          simulation.links().heal();

          assertThat(write.join().applied()).isTrue();
          assertThat(it.rows("t")).isEmpty();
        });
  }
}
