package io.refloat.drill.simulated;

import static io.refloat.client.OperationRequest.compactTable;
import static io.refloat.client.OperationRequest.createBackup;
import static io.refloat.client.OperationRequest.createTable;
import static io.refloat.client.OperationRequest.evenHexSplits;
import static io.refloat.client.OperationRequest.restoreBackup;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.refloat.backup.BackupLocation;
import io.refloat.backup.BackupRepository;
import io.refloat.client.Admin;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import io.refloat.client.TableInfo;
import io.refloat.coordinator.balancing.BalancerSettings;
import io.refloat.drill.disaster.NumberedRows;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.admin.Operation;
import io.refloat.storage.memory.Faults;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real coordinators and servers in virtual time, with backups in a real folder. */
class BackupTest {
  private static final int SHARDS = 12;
  private static final int SLOW = 1 << 10;

  /** With the same one, a second cluster and its client would have the ids of the first. */
  private static final int ANOTHER_SEED = 2;

  @TempDir Path where;
  private final NumberedRows rows = new NumberedRows(2_000, 1_000);

  @Test
  void aBackupThatFailsWhileItsFolderIsAwayFreesItsNameOnceThatIsBack(@TempDir Path other) {
    PlainCluster.run(
        cluster -> {
          fill(cluster);
          long id = admin(cluster).submit(backUp("b").withCopyRate(SLOW));
          cluster.sleep(Duration.ofSeconds(10));
          Path away = Files.move(where, other.resolve("away"));
          Files.createDirectory(where);
          admin(cluster).cancel(id);
          admin(cluster).await(id);
          cluster.sleep(Duration.ofSeconds(30));

          Files.move(where, other.resolve("mount-point"));
          Files.move(away, where);
          cluster.sleep(Duration.ofSeconds(30));

          try (BackupRepository repository = new BackupLocation(where.toString()).open()) {
            assertThat(repository.list()).isEmpty();
          }
        });
  }

  @Test
  void aYoungerClusterRestoresItAndItsLaterEditsWin() {
    PlainCluster.run(
        cluster -> {
          Table table = fill(cluster);
          for (int i = 0; i < 3; i++) {
            cluster.restartAll(cluster.storage);
            changeAll(table);
          }
          admin(cluster).run(OperationRequest.splitShard("t", ByteString.copyFromUtf8("77")));
          admin(cluster).run(backUp("b"));
        });
    PlainCluster.run(
        ANOTHER_SEED,
        BalancerSettings.DEFAULT,
        cluster -> {
          admin(cluster).run(restore("b"));
          assertRestored(cluster);
          assertThat(admin(cluster).shards("r")).hasSize(SHARDS + 1);
          assertThat(admin(cluster).table("r").families()).isEqualTo(NumberedRows.FAMILIES);

          changeAll(cluster.client.table("r"));
          assertRestored(cluster);
          admin(cluster).run(compactTable("r"));
          cluster.restartAll(cluster.storage);
          assertRestored(cluster);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void bothOutliveCrashesOfCoordinatorsAndServers(int seed) {
    var random = new Random(seed);
    PlainCluster.run(
        cluster -> {
          fill(cluster);
          for (OperationRequest request : List.of(backUp("b"), restore("b"))) {
            long id = admin(cluster).submit(request.withCopyRate(16 * SLOW));
            int crashes = 0;
            for (; !Admin.hasEnded(admin(cluster).operation(id)); crashes++) {
              cluster.sleep(Duration.ofMillis(random.nextInt(1 << Math.min(crashes, 14))));
              crashOne(cluster, random);
            }
            assertThat(admin(cluster).operation(id).getState())
                .isEqualTo(Operation.State.COMPLETED);
            assertThat(crashes).isGreaterThan(5);
          }
          assertRestored(cluster);
          assertThat(admin(cluster).snapshots()).isEmpty();
        });
  }

  private static void crashOne(PlainCluster cluster, Random random) {
    if (random.nextBoolean()) {
      cluster.kill("coordinator");
      cluster.startCoordinator(cluster.storage, it -> it.withSnapshotEvery(3));
    } else {
      String server = "server-" + random.nextInt(1, 4);
      cluster.kill(server);
      cluster.startServer(server, cluster.storage);
    }
  }

  @Test
  void theSweepSparesASlowRestoreAndCompactionsSpareASlowBackup() {
    PlainCluster.run(
        cluster -> {
          Table table = fill(cluster);
          int[] then = rows.acknowledged();
          long id = admin(cluster).submit(backUp("b").withCopyRate(SLOW));
          cluster.sleep(Duration.ofSeconds(5));
          for (int i = 0; i < 12; i++) {
            changeAll(table);
            admin(cluster)
                .run(OperationRequest.moveShard("t", ByteString.EMPTY, otherServer(cluster)));
          }
          assertThat(admin(cluster).await(id).getState()).isEqualTo(Operation.State.COMPLETED);

          long start = cluster.simulation.driver().nanos();
          admin(cluster).run(restore("b").withCopyRate(SLOW));
          assertThat(cluster.simulation.driver().since(start)).isGreaterThan(Duration.ofMinutes(6));
          assertThat(rows.faultsOf(cluster.client.table("r"), then, then)).isEmpty();
        });
  }

  private static String otherServer(PlainCluster cluster) {
    return cluster.ownerOf("t").getName().equals("server-1") ? "server-2" : "server-1";
  }

  @Test
  void aSecondBackupCopiesOnlyWhatHasChanged() {
    PlainCluster.run(
        cluster -> {
          Table table = fill(cluster);
          admin(cluster).run(backUp("first"));
          rows.change(table, IntStream.of(1));
          admin(cluster).run(backUp("second"));

          assertThat(storedFiles()).hasSize(SHARDS + 1);
          admin(cluster).run(restore("second"));
          assertRestored(cluster);
        });
  }

  @Test
  void aDamagedBackupRestoresNothingAndLeavesNoFile() {
    PlainCluster.run(
        cluster -> {
          fill(cluster);
          admin(cluster).run(backUp("b"));
          byte[] bytes = Files.readAllBytes(storedFiles().getLast());
          bytes[bytes.length / 2] ^= 1;
          Files.write(storedFiles().getLast(), bytes);
        });
    PlainCluster.run(
        ANOTHER_SEED,
        BalancerSettings.DEFAULT,
        cluster -> {
          assertThatThrownBy(() -> admin(cluster).run(restore("b")))
              .hasMessageContaining("is damaged");
          assertThat(admin(cluster).tables()).extracting(TableInfo::name).isEmpty();
          cluster.sleep(Duration.ofMinutes(6));
          assertThat(cluster.storage.list(StorageLayout.SORTED_FILES, "", 1)).isEmpty();
        });
  }

  @Test
  void aCancelFreesTheNameAndAFailureSparesItsNamesake() {
    PlainCluster.run(
        cluster -> {
          fill(cluster);
          long id = admin(cluster).submit(backUp("b").withCopyRate(SLOW));
          cluster.await(
              "it copies",
              () -> admin(cluster).operation(id).getDescription().contains("% copied"));
          assertThatThrownBy(() -> admin(cluster).run(restore("b")))
              .hasMessageContaining("unfinished");
          assertThat(admin(cluster).cancel(id)).isTrue();
          cluster.sleep(Duration.ofSeconds(1));
          assertThat(admin(cluster).snapshots()).isEmpty();

          admin(cluster).run(backUp("b"));
          assertThatThrownBy(() -> admin(cluster).run(backUp("b")))
              .hasMessageContaining("already exists");
          try (BackupRepository repository = new BackupLocation(where.toString()).open()) {
            assertThat(repository.prune()).isPositive();
          }
          admin(cluster).run(restore("b"));
          assertRestored(cluster);
          assertThatThrownBy(() -> admin(cluster).run(restore("b")))
              .hasMessageContaining("already exists");
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 5})
  void aBackupThatIsRolledBackLeavesNothingListedThoughItsCoordinatorDies(int afterMillis) {
    PlainCluster.run(
        cluster -> {
          fill(cluster);
          long id = admin(cluster).submit(backUp("b").withCopyRate(SLOW));
          cluster.sleep(Duration.ofSeconds(10));
          assertThat(admin(cluster).cancel(id)).isTrue();
          cluster.sleep(Duration.ofMillis(afterMillis));
          cluster.kill("coordinator");
          cluster.startCoordinator(cluster.storage);

          assertThat(admin(cluster).await(id).getState()).isEqualTo(Operation.State.ROLLED_BACK);
          try (BackupRepository repository = new BackupLocation(where.toString()).open()) {
            assertThat(repository.list()).isEmpty();
          }
        });
  }

  @Test
  void twoServersThatFailSlowlyDoNotKeepAFileFromTheThird() {
    PlainCluster.run(
        cluster -> {
          cluster.create("t", 1).write(RowChange.of("row").put("f", "q", "v"));
          admin(cluster).run(backUp("b"));
          for (String name : List.of("server-1", "server-2")) {
            cluster
                .storageOf(name)
                .inject(
                    (call, path) -> {
                      if (call != Faults.Call.COMMIT_FILE
                          || !path.startsWith(StorageLayout.SORTED_FILES)) {
                        return Faults.Fate.PROMPT;
                      }
                      cluster.sleep(Duration.ofSeconds(3));
                      return new Faults.Fate.Refuse();
                    });
          }

          admin(cluster).run(restore("b").withDeadline(Duration.ofSeconds(30)));

          assertThat(cluster.client.table("r").get("row")).isPresent();
        });
  }

  @Test
  void onlyAFewBackupsToOnePlaceRunAtOnce() {
    PlainCluster.run(
        cluster -> {
          var ids = new ArrayList<Long>();
          for (int i = 0; i < 12; i++) {
            cluster.create("t" + i, 1).write(RowChange.of("row").put("f", "q", "v"));
            admin(cluster).run(OperationRequest.flushTable("t" + i));
          }
          var slow = new Faults.Fate.Succeed(Duration.ofSeconds(4), Duration.ZERO);
          cluster.serverFaults = Faults.on(Faults.Call.OPEN_FILE, StorageLayout.SORTED_FILES, slow);
          for (int i = 0; i < 12; i++) {
            ids.add(admin(cluster).submit(createBackup("t" + i, "b" + i, where.toString())));
          }
          cluster.sleep(Duration.ofSeconds(2));

          assertThat(where.resolve("backups").toFile().list()).hasSize(4);
          assertThat(ids)
              .allMatch(id -> admin(cluster).await(id).getState() == Operation.State.COMPLETED);
        });
  }

  @Test
  void anAlterThatWaitsForABackupHoldsUpNoSplit() {
    PlainCluster.run(
        cluster -> {
          fill(cluster);
          admin(cluster).submit(backUp("b").withCopyRate(SLOW));
          cluster.sleep(Duration.ofSeconds(5));
          admin(cluster)
              .submit(OperationRequest.alterTable("t", List.of(Family.named("more")), List.of()));
          long split =
              admin(cluster)
                  .submit(OperationRequest.splitShard("t", ByteString.copyFromUtf8("77")));
          cluster.sleep(Duration.ofSeconds(60));

          assertThat(admin(cluster).operation(split).getState())
              .as("the split")
              .isEqualTo(Operation.State.COMPLETED);
        });
  }

  @Test
  void aLongerLimitKeepsTheCellsThatHaveExpiredSinceTheBackup() {
    PlainCluster.run(
        cluster -> {
          var family = Family.named("f").withMaxAge(Duration.ofMinutes(1));
          admin(cluster).run(createTable("t", List.of(family), List.of()));
          cluster.client.table("t").write(RowChange.of("row").put("f", "q", "v"));
          admin(cluster).run(backUp("b"));
          cluster.sleep(Duration.ofMinutes(2));

          admin(cluster).run(restore("b"));
          admin(cluster)
              .run(restoreBackup("b", where.toString(), "longer").withMaxAge(Duration.ofDays(1)));
          assertThat(cluster.client.table("r").get("row")).isEmpty();
          assertThat(cluster.client.table("longer").get("row")).isPresent();
        });
  }

  private Table fill(PlainCluster cluster) {
    admin(cluster).run(createTable("t", NumberedRows.FAMILIES, evenHexSplits(SHARDS)));
    changeAll(cluster.client.table("t"));
    return cluster.client.table("t");
  }

  private void changeAll(Table table) {
    rows.change(table, IntStream.range(0, rows.count()));
  }

  private void assertRestored(PlainCluster cluster) {
    assertThat(rows.faultsOf(cluster.client.table("r"), rows.acknowledged(), rows.sent()))
        .isEmpty();
  }

  private List<Path> storedFiles() throws IOException {
    try (Stream<Path> all = Files.walk(where.resolve("files"))) {
      return all.filter(Files::isRegularFile).sorted().toList();
    }
  }

  private OperationRequest backUp(String name) {
    return createBackup("t", name, where.toString());
  }

  private OperationRequest restore(String name) {
    return restoreBackup(name, where.toString(), "r").withDeadline(Duration.ofMinutes(20));
  }

  private static Admin admin(PlainCluster cluster) {
    return cluster.client.admin();
  }
}
