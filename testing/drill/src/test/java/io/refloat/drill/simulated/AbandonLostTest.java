package io.refloat.drill.simulated;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.client.Admin;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatException;
import io.refloat.client.RowChange;
import io.refloat.client.Scan;
import io.refloat.client.Table;
import io.refloat.knownbug.KnownBug;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.admin.LostFile;
import io.refloat.protocol.admin.ServerLocation;
import io.refloat.storage.StoragePath;
import io.refloat.storage.memory.Faults;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Storage loses one part of a shard, and an operator goes on without it. The shard has one row in
 * each of its parts, and all but the lost ones must survive.
 */
class AbandonLostTest {
  private static final List<String> ROWS = List.of("1-old-file", "2-new-file", "3-run", "4-tail");

  @Test
  void withoutItsNewestFileAShardStillReplaysTheLogThatFollowsOnIt() {
    PlainCluster.run(
        cluster -> {
          ServerLocation owner = fill(cluster);
          StoragePath file = cluster.storage.list(StorageLayout.SORTED_FILES, "", 9).getLast();
          cluster.kill(owner.getName());
          cluster.storage.delete(file);
          cluster.sleep(Duration.ofSeconds(10));
          // It takes the shard's lock, and waits for it to open.
          cluster.client.admin().submit(OperationRequest.splitShard("t", copyFromUtf8("3")));

          LostFile lost = abandonAll(cluster, LostFile.Kind.SORTED_FILE).getFirst();

          assertThat(lost.getPath()).isEqualTo(file.name());
          assertThat(lost.getKeysList())
              .singleElement()
              .satisfies(
                  keys -> {
                    assertThat(keys.getTable()).isEqualTo("t");
                    assertThat(keys.getRange().getEnd().toStringUtf8()).isEqualTo("80000000");
                  });
          assertSurvivors(cluster, "1-old-file", "3-run", "4-tail");
        });
  }

  @Test
  void aShardThatIsOpenIsReopenedWithoutTheFileAndKeepsWhatItHadInMemory() {
    PlainCluster.run(
        cluster -> {
          fill(cluster);
          cluster.storage.delete(
              cluster.storage.list(StorageLayout.SORTED_FILES, "", 9).getFirst());

          abandonAll(cluster, LostFile.Kind.SORTED_FILE);

          assertThat(cluster.status().getRecoveriesList()).isEmpty();
          assertSurvivors(cluster, "2-new-file", "3-run", "4-tail");
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLostLogCostsOnlyTheWritesSinceItWasLastSplitAhead(boolean wholeLog) {
    PlainCluster.run(
        cluster -> {
          ServerLocation owner = fill(cluster);
          var log = new StoragePath(StorageLayout.serverLog(owner.getIncarnation()));
          cluster.kill(owner.getName());
          if (wholeLog) {
            cluster.storage.delete(log);
          } else {
            cluster.storage.loseEnd(log, cluster.storage.fenceLog(log).first());
          }
          cluster.sleep(Duration.ofSeconds(10));

          abandonAll(cluster, LostFile.Kind.LOG);

          assertSurvivors(cluster, "1-old-file", "2-new-file", "3-run");
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostRunsDoNotCostTheWritesThatTheLogStillHas(boolean anHeirHasOpenedThem) {
    PlainCluster.run(
        cluster -> {
          ServerLocation owner = fill(cluster);
          cluster.kill(owner.getName());
          if (anHeirHasOpenedThem) {
            cluster.client.table("t").get("4-tail");
          }
          cluster
              .storage
              .list(StorageLayout.aheadFolder(owner.getIncarnation()), "", 99)
              .forEach(cluster.storage::delete);
          cluster.sleep(Duration.ofSeconds(10));

          abandonAll(cluster, LostFile.Kind.RUNS);

          assertSurvivors(cluster, "1-old-file", "2-new-file", "4-tail");
        });
  }

  @Test
  @KnownBug(id = "N35", failsWith = "servers that were declared dead")
  void anHeirThatHasOpenedLostRunsIsNotEvictedForThem() {
    PlainCluster.run(
        cluster -> {
          ServerLocation owner = fill(cluster);
          var noise = new byte[2 << 20];
          cluster.simulation.random().nextBytes(noise);
          cluster
              .client
              .table("t")
              .write(
                  RowChange.of("5-run").put("f", "q", Base64.getEncoder().encodeToString(noise)));
          cluster.sleep(Duration.ofSeconds(15));
          cluster.client.table("t").write(RowChange.of("4-tail").put("f", "q", "x"));
          cluster.kill(owner.getName());
          cluster.await(
              "it is recovered",
              () ->
                  cluster.status().getRecoveriesList().stream()
                      .anyMatch(it -> it.getOpenedMicros() > 0));
          // A reader that has a file open would go on seeing its bytes.
          cluster.serverFaults =
              Faults.on(
                  Faults.Call.READ_FILE,
                  StorageLayout.aheadFolder(owner.getIncarnation()),
                  new Faults.Fate.Refuse());
          cluster.client.table("t").write(RowChange.of("6-own").put("f", "q", "x"));
          cluster
              .storage
              .list(StorageLayout.aheadFolder(owner.getIncarnation()), "", 99)
              .forEach(cluster.storage::delete);
          cluster.sleep(Duration.ofSeconds(10));

          abandonAll(cluster, LostFile.Kind.RUNS);
          assertThat(cluster.client.table("t").get("4-tail")).isPresent();
          assertThat(cluster.status().getRecoveriesCount())
              .as("servers that were declared dead")
              .isOne();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nothingIsGivenUpOnADiskThatReturnsDuringTheSalvage(boolean ofRuns) {
    PlainCluster.run(
        cluster -> {
          ServerLocation owner = fill(cluster);
          cluster.kill(owner.getName());
          List<StoragePath> away =
              ofRuns
                  ? cluster.storage.list(StorageLayout.aheadFolder(owner.getIncarnation()), "", 99)
                  : List.of(new StoragePath(StorageLayout.serverLog(owner.getIncarnation())));
          away.forEach(cluster.storage::loseUntilSalvaged);
          cluster.sleep(Duration.ofSeconds(20));

          abandonAll(cluster, ofRuns ? LostFile.Kind.RUNS : LostFile.Kind.LOG);
          assertSurvivors(cluster, ROWS.toArray(String[]::new));
        });
  }

  /** The last of the files has the manifest. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aLostFileOfRunsDoesNotCostTheRunsInOtherFiles(int lost) {
    PlainCluster.run(
        cluster -> {
          Table table = cluster.create("t", 1);
          var rows = new ArrayList<>(List.of("a", "b", "c"));
          for (String row : rows) {
            table.write(RowChange.of(row).put("f", "q", "x".repeat(1 << 20)));
            cluster.sleep(Duration.ofSeconds(15));
          }
          table.write(RowChange.of("tail").put("f", "q", "x"));
          ServerLocation owner = cluster.ownerOf("t");
          cluster.kill(owner.getName());
          List<StoragePath> files =
              cluster.storage.list(StorageLayout.aheadFolder(owner.getIncarnation()), "", 99);
          assertThat(files).hasSize(rows.size());
          cluster.storage.delete(files.get(lost));
          rows.remove(lost);
          rows.add("tail");
          cluster.sleep(Duration.ofSeconds(10));

          abandonAll(cluster, LostFile.Kind.RUNS);

          for (int round = 0; round < 2; round++) {
            assertThat(table.scan(Scan.prefix("")).stream().map(row -> row.key().toStringUtf8()))
                .isEqualTo(rows);
            assertThat(cluster.client.admin().losses(true).getFirstList()).isEmpty();
            cluster.restartAll(cluster.storage);
          }
        });
  }

  /** Only the first 10,000 are listed, and an order names no more than that. */
  @Test
  void whatIsGivenUpAndWaitsForAnotherLostFileIsListedAfterThat() {
    PlainCluster.run(
        cluster -> {
          cluster.kill(fill(cluster).getName());
          cluster.storage.list(StorageLayout.SORTED_FILES, "", 9).forEach(cluster.storage::delete);
          cluster.sleep(Duration.ofSeconds(10));
          Admin admin = cluster.client.admin();
          List<String> lost =
              admin.losses(true).getFirstList().stream().map(LostFile::getPath).toList();
          assertThat(lost).hasSize(2);

          admin.submit(OperationRequest.abandonLost(lost.subList(0, 1)));
          cluster.sleep(Duration.ofSeconds(10));

          assertThat(admin.losses(true).getFirstList())
              .map(LostFile::getPath)
              .isEqualTo(lost.reversed());
          admin.run(OperationRequest.abandonLost(lost.subList(1, 2)));
          assertSurvivors(cluster, "3-run", "4-tail");
        });
  }

  @Test
  void whatIsNotLostCannotBeGivenUp() {
    PlainCluster.run(
        cluster -> {
          fill(cluster);
          List<String> all =
              cluster.storage.list("", "", 99).stream().map(StoragePath::name).toList();

          assertThatThrownBy(() -> cluster.client.admin().run(OperationRequest.abandonLost(all)))
              .isInstanceOf(RefloatException.class)
              .hasMessageContaining("none of that is both lost and needed");

          assertSurvivors(cluster, ROWS.toArray(String[]::new));
        });
  }

  /** Returns the server of the shard that has the rows. */
  private static ServerLocation fill(PlainCluster cluster) throws InterruptedException {
    Table table = cluster.create("t", 2);
    for (String row : ROWS) {
      table.write(RowChange.of(row).put("f", "q", "x".repeat(row.endsWith("run") ? 2 << 20 : 1)));
      if (row.endsWith("file")) {
        cluster.client.admin().run(OperationRequest.flushTable("t"));
      }
      cluster.sleep(Duration.ofMillis(row.endsWith("run") ? 20_000 : 500));
    }
    return cluster.ownerOf("t");
  }

  private static List<LostFile> abandonAll(PlainCluster cluster, LostFile.Kind kind) {
    Admin admin = cluster.client.admin();
    List<LostFile> lost = admin.losses(true).getFirstList();
    assertThat(lost).isNotEmpty().allMatch(file -> file.getKind() == kind);
    assertThat(admin.check().getViolationsList()).isNotEmpty();
    admin.run(OperationRequest.abandonLost(lost.stream().map(LostFile::getPath).toList()));
    return lost;
  }

  /** Also after a restart of everything, with nothing left over. */
  private static void assertSurvivors(PlainCluster cluster, String... rows)
      throws InterruptedException {
    for (int round = 0; round < 2; round++) {
      Table table = cluster.client.table("t");
      assertThat(ROWS.stream().filter(row -> table.get(row).isPresent())).containsExactly(rows);
      table.write(RowChange.of("5-later").put("f", "q", "x"));
      cluster.await("all is done", () -> cluster.status().getRunningOperations() == 0);
      assertThat(cluster.client.admin().check().getViolationsList()).isEmpty();
      cluster.restartAll(cluster.storage);
    }
  }
}
