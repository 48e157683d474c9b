package io.refloat.drill.simulated;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static io.refloat.client.OperationRequest.abandonLost;
import static io.refloat.client.OperationRequest.createSnapshot;
import static io.refloat.client.OperationRequest.deletePrefix;
import static io.refloat.client.OperationRequest.evenHexSplits;
import static io.refloat.client.OperationRequest.flushTable;
import static io.refloat.client.OperationRequest.holdTable;
import static io.refloat.client.OperationRequest.restoreSnapshot;
import static io.refloat.client.OperationRequest.truncateTable;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.refloat.client.Admin;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatException;
import io.refloat.client.RowChange;
import io.refloat.client.ShardInfo;
import io.refloat.client.Table;
import io.refloat.coordinator.balancing.BalancerSettings;
import io.refloat.protocol.StorageLayout;
import io.refloat.storage.StoragePath;
import io.refloat.storage.memory.Faults;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Trouble with one table, shard or disk must not hold up what does not need it. */
class HeldUpOperationsTest extends SnapshotTestCase {
  @Test
  void aRestoreLetsAHealthyShardServeWhileAnothersLogCannotBeFenced() {
    PlainCluster.run(
        cluster -> {
          Table table = cluster.create("t", 2);
          Admin admin = cluster.client.admin();
          admin.run(createSnapshot("t", "s"));
          table.write(RowChange.of("c").put("f", "q", "v"));
          cluster.serverFaults =
              (call, _) ->
                  new Faults.Fate.Succeed(
                      Duration.ofSeconds(call == Faults.Call.COMMIT_FILE ? 2 : 0), Duration.ZERO);
          cluster.coordinatorFaults = Faults.on(Faults.Call.FENCE, "", new Faults.Fate.Refuse());
          admin.submit(restoreSnapshot("s"));
          cluster.sleep(Duration.ofSeconds(1));
          cluster.kill(cluster.ownerOf("t").getName());
          cluster.sleep(Duration.ofSeconds(40));

          var _ = table.get("c");
        });
  }

  @Test
  void aLostFileOfATruncatedShardIsGivenUp() {
    run(
        it -> {
          it.run(flushTable("t"));
          StoragePath file = it.files().getFirst();
          it.cluster().storage.delete(file);
          it.run(truncateTable("t").purging());
          it.cluster().restartAll(it.cluster().storage);
          it.cluster().sleep(Duration.ofSeconds(10));

          if (it.admin().losses(true).getTotal() > 0) {
            long order = it.admin().submit(abandonLost(List.of(file.name())));
            it.cluster()
                .await("the file is given up", () -> Admin.hasEnded(it.admin().operation(order)));
          }
          assertThat(it.cluster().status().getOfflineShards()).isZero();
        });
  }

  @Test
  void aPurgingTruncationNeedsNoRoom() {
    run(
        it -> {
          var value = new byte[2 << 20];
          new Random(1).nextBytes(value);
          it.table("t")
              .write(RowChange.of("1").put("f", ByteString.EMPTY, ByteString.copyFrom(value)));
          it.cluster().sleep(Duration.ofSeconds(2));
          it.cluster().storage.setCapacity(it.cluster().storage.usedBytes());
          it.cluster().sleep(Duration.ofSeconds(2));

          long truncation = it.admin().submit(truncateTable("t").purging());
          it.cluster()
              .await("the truncation ends", () -> Admin.hasEnded(it.admin().operation(truncation)));
          assertThat(it.rows("t")).isEmpty();
          assertThat(it.admin().shards("t")).hasSize(2);
          it.cluster()
              .await("the log is freed", () -> it.cluster().storage.usedBytes() < value.length);
          it.cluster().storage.setCapacity(1L << 40);
          it.cluster().restartAll(it.cluster().storage);
          it.put("t", "new");
          assertThat(it.rows("t")).containsExactly("new");
        });
  }

  @Test
  void norOnDisksThatAreOnlyTooFullForItsFlush() {
    run(
        it -> {
          putLarge(it);
          it.cluster().storage.setCapacity(64 << 20);
          it.cluster().storage.leaveFree(9 << 20);
          it.cluster().sleep(Duration.ofSeconds(2));

          long id = it.admin().submit(truncateTable("t").purging());

          it.cluster().await("the truncation ends", () -> Admin.hasEnded(it.admin().operation(id)));
          assertThat(it.rows("t")).isEmpty();
        });
  }

  @Test
  void aPurgingTruncationMakesRoomThoughItsShardRemembersManyTokens() {
    purgeOnExhaustedDisks(true);
  }

  @Test
  void aPurgingTruncationOfAFlushedTableMakesRoom() {
    purgeOnExhaustedDisks(false);
  }

  private static void purgeOnExhaustedDisks(boolean withTokens) {
    run(
        it -> {
          for (int round = 0; round < 70; round++) {
            var batch = new ArrayList<RowChange>();
            for (int row = 0; row < 1_000; row++) {
              String key = "1-" + round + "-" + row;
              RowChange put = RowChange.of(key).put("f", "q", "v");
              batch.add(
                  withTokens ? put.withIdempotencyToken(copyFromUtf8("token-" + key), 0, 0) : put);
            }
            it.table("t").writeAll(batch);
          }
          it.run(flushTable("t"));
          it.cluster().sleep(Duration.ofSeconds(30));
          it.cluster().storage.setCapacity(1 << 30);
          it.cluster().storage.leaveFree(20 << 20);
          List<StoragePath> old = it.files();

          it.run(truncateTable("t").purging());
          it.cluster().sleep(Duration.ofSeconds(90));

          assertThat(it.rows("t")).isEmpty();
          assertThat(it.files()).as("files of the purged rows").doesNotContainAnyElementsOf(old);
        });
  }

  @Test
  void rangeDeletesThatHaveNoRoomForACompactionHoldUpNoDrop() {
    run(
        it -> {
          putLarge(it);
          it.run(flushTable("t"));
          it.cluster().sleep(Duration.ofSeconds(30));
          it.cluster().storage.setCapacity(1 << 30);
          it.cluster().storage.leaveFree(20 << 20);
          int deletes = 0;
          long last;
          do {
            assertThat(deletes).as("deletes before one waits").isLessThan(200);
            last =
                it.admin()
                    .submit(deletePrefix("t", copyFromUtf8("2-" + deletes++ + "x")).purging());
          } while (Admin.hasEnded(it.admin().await(last, Duration.ofSeconds(4))));

          long drop = it.admin().submit(OperationRequest.dropTable("t").purging());
          it.cluster().sleep(Duration.ofSeconds(70));

          assertThat(Admin.hasEnded(it.admin().operation(drop))).as("the drop has ended").isTrue();
          assertThat(it.admin().operation(last).getReason()).contains("storage is full");
        });
  }

  private static void putLarge(Session it) throws InterruptedException {
    var value = new byte[2 << 20];
    new Random(1).nextBytes(value);
    it.table("t").write(RowChange.of("1").put("f", ByteString.EMPTY, ByteString.copyFrom(value)));
    it.cluster().sleep(Duration.ofSeconds(2));
  }

  @Test
  void aHeldTableHoldsUpNoOtherByTheNameOfASnapshot() {
    PlainCluster.run(
        cluster -> {
          Admin admin = holdATable(cluster);
          cluster.create("other", 1);
          admin.submit(createSnapshot("held", "nightly"));
          // It may as well be refused.
          admin.submitAsync(createSnapshot("other", "nightly")).exceptionally(_ -> 0L).join();

          long flush = admin.submit(flushTable("other"));
          cluster.await("the other table is flushed", () -> Admin.hasEnded(admin.operation(flush)));
        });
  }

  @Test
  void oneTablesQueueLeavesRoomForTheCreationOfAnother() {
    PlainCluster.run(
        cluster -> {
          Admin admin = holdATable(cluster);
          try {
            for (int i = 0; i < 10_000; i++) {
              admin.submit(deletePrefix("held", copyFromUtf8(i + "k".repeat(4_000))));
            }
          } catch (RefloatException full) {
            // This table's own queue may have a limit.
          }

          cluster.create("other", 100);
          assertThat(admin.shards("other")).hasSize(100);
        });
  }

  @Test
  void aShardThatCannotOpenStopsNoOtherTablesBalancing() {
    var usual = BalancerSettings.DEFAULT;
    var quick =
        new BalancerSettings(
            Set.of(),
            Duration.ofSeconds(1),
            usual.splitBytes(),
            usual.splitRate(),
            usual.mergeAfter());
    PlainCluster.run(
        quick,
        cluster -> {
          Admin admin = cluster.client.admin();
          cluster.create("damaged", 1).write(RowChange.of("row").put("f", "q", "v"));
          admin.run(flushTable("damaged"));
          cluster.create("healthy", 30);
          String owner = cluster.ownerOf("damaged").getName();
          cluster.kill(owner);
          cluster.storage.delete(
              cluster.storage.list(StorageLayout.SORTED_FILES, "", 1).getFirst());
          cluster.sleep(Duration.ofSeconds(10));
          cluster.startServer(owner, cluster.storage);
          cluster.sleep(Duration.ofSeconds(100));

          cluster.simulation.await(
              "the restarted server has a shard",
              Duration.ofSeconds(1),
              () ->
                  admin.shards("healthy").stream()
                      .map(ShardInfo::server)
                      .anyMatch(server -> server != null && server.getName().equals(owner)));
        });
  }

  @Test
  void aTruncationOfManyBusyShardsPausesThemOnlyBriefly() {
    PlainCluster.run(
        cluster -> {
          Table table = cluster.create("t", 300);
          Admin admin = cluster.client.admin();
          List<RowChange> toEachShard =
              evenHexSplits(300).stream().map(key -> RowChange.of(key).put("f", "q", "v")).toList();
          cluster.serverFaults =
              Faults.on(
                  Faults.Call.COMMIT_FILE,
                  "",
                  new Faults.Fate.Succeed(Duration.ofSeconds(2), Duration.ZERO));
          table.writeAll(toEachShard);
          long truncation = admin.submit(truncateTable("t"));

          while (!Admin.hasEnded(admin.operation(truncation))) {
            Duration began = cluster.simulation.elapsed();
            table.writeAll(toEachShard);
            assertThat(cluster.simulation.elapsed().minus(began))
                .as("the longest wait")
                .isLessThan(Duration.ofSeconds(10));
            cluster.sleep(Duration.ofSeconds(1));
          }
          assertThat(admin.operation(truncation).getCommitted()).isTrue();
        });
  }

  private static Admin holdATable(PlainCluster cluster) {
    cluster.create("held", 1);
    cluster.client.admin().submit(holdTable("held"));
    return cluster.client.admin();
  }
}
