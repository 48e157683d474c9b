package io.refloat.drill.simulated;

import static io.refloat.client.OperationRequest.abandonLost;
import static io.refloat.client.OperationRequest.cloneTable;
import static io.refloat.client.OperationRequest.compactTable;
import static io.refloat.client.OperationRequest.createSnapshot;
import static io.refloat.client.OperationRequest.deleteSnapshot;
import static io.refloat.client.OperationRequest.dropTable;
import static io.refloat.client.OperationRequest.restoreSnapshot;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.client.Admin;
import io.refloat.client.BulkLoad;
import io.refloat.client.ClientOptions;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.RefloatException.Code;
import io.refloat.client.RowChange;
import io.refloat.client.Scan;
import io.refloat.drill.stage.Session;
import io.refloat.environment.ClusterVersion;
import io.refloat.protocol.Limits;
import io.refloat.protocol.StorageLayout;
import io.refloat.simulation.SimulatedNode;
import io.refloat.storage.StoragePath;
import io.refloat.storage.memory.Faults;
import io.refloat.storage.memory.Faults.Call;
import io.refloat.storage.memory.Faults.Fate;
import io.refloat.storage.memory.MemoryStorage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What may be deleted, and what must not, once snapshots are manifests in storage. */
class SnapshotManifestsTest extends SnapshotTestCase {
  private static final Duration UNTIL_STORED = Duration.ofSeconds(3);
  private static final Duration UNTIL_SWEPT = Duration.ofMinutes(7);
  private static final String MANIFESTS = StorageLayout.SNAPSHOT_MANIFESTS;

  @Test
  void aFileGoesWithTheLastSnapshotOrTableThatHasIt() {
    run(
        it -> {
          store(it, "a");
          store(it, "b");
          List<StoragePath> first = it.files();
          it.run(cloneTable("a", "u"));
          it.run(dropTable("t").purging());
          it.run(deleteSnapshot("a"));
          it.run(dropTable("u").purging());
          it.cluster().sleep(UNTIL_SWEPT);
          assertThat(it.files()).isEqualTo(first);

          it.run(cloneTable("b", "v"));
          it.run(deleteSnapshot("b"));
          it.cluster().sleep(UNTIL_STORED);
          assertThat(manifests(it)).isEmpty();
          assertThat(it.files()).isEqualTo(first);
          assertThat(it.rows("v")).isEqualTo(ROWS);

          it.run(dropTable("v").purging());
          it.cluster().sleep(UNTIL_STORED);
          assertThat(it.files()).isEmpty();
        });
  }

  @Test
  void twoSnapshotsThatGoTogetherLetGoOfTheirTablesFilesOnlyOnce() {
    run(
        it -> {
          store(it, "a");
          store(it, "b");
          List<StoragePath> first = it.files();
          it.cluster().coordinatorFaults = Faults.on(Call.READ_FILE, MANIFESTS, new Fate.Refuse());
          it.run(deleteSnapshot("a"));
          it.run(deleteSnapshot("b"));
          it.cluster().coordinatorFaults = Faults.NONE;

          it.cluster().await("both have gone", () -> manifests(it).isEmpty());
          assertThat(it.files()).isEqualTo(first);
        });
  }

  @Test
  void aSnapshotThatIsStoredAmidASearchKeepsItsFiles() {
    run(
        it -> {
          StoragePath old = store(it, "a");
          var slow = new Fate.Succeed(Duration.ofSeconds(20), Duration.ZERO);
          it.cluster().coordinatorFaults = Faults.on(Call.READ_FILE, old.name(), slow);
          it.run(deleteSnapshot("a"));
          it.cluster().sleep(UNTIL_STORED);
          store(it, "b");
          it.run(dropTable("t").purging());
          it.cluster().await("the search has ended", () -> !manifests(it).contains(old));

          it.run(cloneTable("b", "u"));
          assertThat(it.rows("u")).isEqualTo(ROWS);
        });
  }

  @Test
  void whileAManifestCannotBeReadNoFileOfAnySnapshotIsDeleted() {
    run(
        it -> {
          StoragePath unreadable = store(it, "a");
          store(it, "b");
          List<StoragePath> first = it.files();
          it.run(dropTable("t").purging());
          it.cluster().coordinatorFaults =
              Faults.on(Call.READ_FILE, unreadable.name(), new Fate.Refuse());
          it.run(deleteSnapshot("b"));
          it.cluster().sleep(UNTIL_SWEPT);
          assertThat(it.files()).isEqualTo(first);

          it.cluster().coordinatorFaults = Faults.NONE;
          it.cluster().await("b's manifest has gone", () -> manifests(it).size() == 1);
          it.run(restoreSnapshot("a"));
          assertThat(it.rows("t")).isEqualTo(ROWS);
        });
  }

  @Test
  void aLostManifestIsNamedAndOnlyItsOwnRowsAreGivenUp() {
    run(
        it -> {
          restartWithAManifestForEachShard(it);
          store(it, "s");
          it.run(compactTable("t"));
          List<StoragePath> before = it.files();
          StoragePath lost = manifests(it).getFirst();
          it.cluster().storage.delete(lost);
          it.cluster().sleep(UNTIL_SWEPT);
          assertThat(it.files()).isEqualTo(before);
          assertThat(it.admin().losses(true).getFirst(0).getKeys(0).getTable())
              .isEqualTo("snapshot s");
          it.assertRefused(restoreSnapshot("s").purging(), Code.ROLLED_BACK, lost.name());
          assertThat(it.rows("t")).isEqualTo(ROWS);

          it.run(abandonLost(List.of(lost.name())));
          it.assertRefused(cloneTable("s", "u"), Code.INVALID, "has lost files");
          it.run(cloneTable("s", "u").acceptingDamage());
          assertThat(it.rows("u")).isEqualTo(ROWS.subList(3, 5));
          it.run(deleteSnapshot("s"));
          it.cluster().await("the other has gone", () -> manifests(it).isEmpty());
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theSweepFindsTheFilesOfADeletedSnapshotWhoseManifestIsLost(boolean isMissing) {
    run(
        it -> {
          StoragePath lost = store(it, "s");
          it.run(dropTable("t").purging());
          if (isMissing) {
            it.cluster().storage.delete(lost);
          } else {
            it.cluster().storage.loseCopies(lost, false);
          }
          it.run(deleteSnapshot("s"));

          it.cluster().sleep(isMissing ? UNTIL_SWEPT : Duration.ofMinutes(11));
          assertThat(it.files()).isEmpty();
          assertThat(manifests(it)).isEmpty();
        });
  }

  @Test
  void aLostFileThatOnlyAManifestNamesIsFoundAndCanBeGivenUp() {
    run(
        it -> {
          store(it, "s");
          StoragePath file = it.files().getFirst();
          it.run(compactTable("t"));
          it.cluster().storage.delete(file);
          assertThat(it.admin().losses(true).getFirst(0).getKeys(0).getTable())
              .isEqualTo("snapshot s");
          it.assertRefused(restoreSnapshot("s").purging(), Code.ROLLED_BACK, file.name());
          it.cluster().sleep(UNTIL_STORED);

          it.run(abandonLost(List.of(file.name())));
          it.cluster().restartAll(it.cluster().storage);
          it.assertRefused(restoreSnapshot("s"), Code.INVALID, "has lost files");
          it.run(cloneTable("s", "u").acceptingDamage());
          assertThat(it.rows("u")).isIn(ROWS.subList(0, 3), ROWS.subList(3, 5));
          it.cluster().await("no shard needs the file", () -> it.admin().check().getFound() == 0);
        });
  }

  @Test
  void manifestsWhoseCommitsOnlySeemedToFailAreSwept() {
    run(
        it -> {
          it.cluster().coordinatorFaults =
              Faults.on(Call.COMMIT_FILE, MANIFESTS, new Fate.LoseReply());
          it.run(createSnapshot("t", "s"));
          it.cluster().await("there are some", () -> manifests(it).size() > 2);
          it.cluster().coordinatorFaults = Faults.NONE;

          it.cluster().sleep(UNTIL_SWEPT);
          assertThat(manifests(it)).hasSize(1);
          it.run(restoreSnapshot("s"));
          assertThat(it.rows("t")).isEqualTo(ROWS);
        });
  }

  @Test
  void aRestoreGoesOnLoadingAfterATakeover() {
    run(
        it -> {
          restartWithAManifestForEachShard(it);
          StoragePath first = store(it, "s");
          it.put("t", "2");
          it.run(compactTable("t"));
          it.cluster().coordinatorFaults =
              Faults.on(Call.READ_FILE, first.name(), new Fate.Refuse());
          long restore = it.admin().submit(restoreSnapshot("s"));
          it.cluster().sleep(UNTIL_STORED);
          assertThat(it.rows("t")).as("it serves meanwhile").contains("2");

          restartWithAManifestForEachShard(it);
          it.cluster().coordinatorFaults = Faults.NONE;
          it.admin().await(restore);
          assertThat(it.rows("t")).isEqualTo(ROWS);
        });
  }

  @Test
  void aShardWhoseListOfFilesExceedsARecordOfTheLogComesBack() {
    run(
        it -> {
          try (BulkLoad load = it.cluster().client.beginBulkLoad("t")) {
            var written = new ArrayList<Long>();
            for (int i = 0; i < 3_700; i++) {
              load.put(longKey(i), "f", "q", "v");
              written.addAll(load.writeFiles());
            }
            it.delayFiles(Duration.ofSeconds(10)); // so that no compaction is quicker
            load.commit(written);
          }
          it.run(dropTable("t"));
          it.cluster().sleep(UNTIL_STORED);

          it.run(OperationRequest.undropTable("t"));

          assertThat(List.of("1", longKey(0), longKey(3_699)))
              .allMatch(row -> it.table("t").get(row).isPresent());
        });
  }

  @Test
  void theSnapshotsOfAnOlderVersionMoveIntoStorageOnceTheUpgradeIsFinal() {
    PlainCluster.run(
        cluster -> {
          var other = new MemoryStorage(cluster.simulation.node("older-storage"));
          cluster.liveServers().forEach(cluster::kill);
          cluster.kill(PlainCluster.COORDINATOR.host());
          cluster.startCoordinator(other, it -> it.withFirstVersion(new ClusterVersion(10)));
          cluster.startServer("other-server", other);
          SimulatedNode node = cluster.simulation.node("operator");
          var client =
              RefloatClient.connect(
                  List.of(PlainCluster.COORDINATOR), ClientOptions.DEFAULT, node.network(), node);
          Admin admin = client.admin();
          admin.run(OperationRequest.createTable("t", List.of(Family.named("f")), List.of()));
          client.table("t").write(RowChange.of("r").put("f", "q", "v"));
          admin.run(createSnapshot("t", "s"));
          admin.run(dropTable("t"));
          cluster.sleep(UNTIL_STORED);
          assertThat(other.list(MANIFESTS, "", 9)).isEmpty();

          admin.finalizeUpgrade();
          cluster.await("both are stored", () -> other.list(MANIFESTS, "", 9).size() == 2);
          admin.run(deleteSnapshot("s"));
          cluster.sleep(UNTIL_SWEPT);
          admin.run(OperationRequest.undropTable("t"));
          assertThat(client.table("t").scan(Scan.all()).stream()).hasSize(1);
          assertThat(admin.check().getViolationsList()).isEmpty();
        });
  }

  private static String longKey(int number) {
    return "9%04d".formatted(number).repeat(Limits.MAX_ROW_KEY_BYTES / 5);
  }

  /** Takes a snapshot of "t", and returns the first of its manifests. */
  private static StoragePath store(Session it, String snapshot) throws InterruptedException {
    List<StoragePath> before = manifests(it);
    it.run(createSnapshot("t", snapshot));
    it.cluster().sleep(UNTIL_STORED);
    return manifests(it).stream().filter(path -> !before.contains(path)).findFirst().orElseThrow();
  }

  private static List<StoragePath> manifests(Session it) {
    return it.cluster().storage.list(MANIFESTS, "", 1_000);
  }

  private static void restartWithAManifestForEachShard(Session it) {
    it.cluster().kill(PlainCluster.COORDINATOR.host());
    it.cluster().startCoordinator(it.cluster().storage, settings -> settings.withManifestBytes(1));
  }
}
