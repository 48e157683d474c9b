package io.refloat.drill.simulated;

import static io.refloat.client.OperationRequest.createBackup;
import static io.refloat.client.OperationRequest.restoreBackup;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.refloat.client.Admin;
import io.refloat.client.OperationRequest;
import io.refloat.client.RowChange;
import io.refloat.client.Scan;
import io.refloat.client.Table;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.admin.Operation;
import io.refloat.storage.StorageException;
import io.refloat.storage.StoragePath;
import io.refloat.storage.memory.Faults;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What backups and restores may take of a cluster's memory, disks and time. */
class BackupLimitsTest {
  @TempDir Path where;

  @Test
  void twoFailuresFarApartDoNotEndASlowBackup() {
    PlainCluster.run(
        cluster -> {
          Admin admin = fill(cluster, "t", 1, 24, 1 << 20);
          admin.run(OperationRequest.compactTable("t"));
          long id = admin.submit(backUp().withCopyRate(16 << 10));
          var failures = new AtomicInteger();
          for (int minutes : List.of(1, 15)) {
            cluster.sleep(Duration.ofMinutes(minutes));
            cluster.serverFaults =
                (call, name) -> {
                  if (call == Faults.Call.READ_FILE
                      && name.startsWith(StorageLayout.SORTED_FILES)) {
                    cluster.serverFaults = Faults.NONE;
                    failures.incrementAndGet();
                    throw new StorageException(
                        StorageException.Reason.UNAVAILABLE, "no copy answers");
                  }
                  return Faults.Fate.PROMPT;
                };
          }

          assertThat(admin.await(id).getState()).isEqualTo(Operation.State.COMPLETED);
          assertThat(failures).hasValue(2);
        });
  }

  @Test
  void copiesThatHangInSeveralPlacesHoldUpNoOtherPlace() {
    PlainCluster.run(
        cluster -> {
          Admin admin = fill(cluster, "t", 24, 240, 100);
          admin.run(backUp());
          var hung = new AtomicInteger();
          cluster.serverFaults =
              (call, name) -> {
                if (call == Faults.Call.OPEN_FILE && name.startsWith(StorageLayout.SORTED_FILES)) {
                  hung.incrementAndGet();
                  cluster.sleep(Duration.ofMinutes(3));
                }
                return Faults.Fate.PROMPT;
              };
          for (String place : List.of("p", "q", "r")) {
            var _ = admin.submit(createBackup("t", "b", where.resolve(place).toString()));
          }
          cluster.sleep(Duration.ofSeconds(2));
          assertThat(hung).hasValueGreaterThanOrEqualTo(3 * 4);
          cluster.serverFaults = (_, _) -> Faults.Fate.PROMPT;

          long start = cluster.simulation.driver().nanos();
          admin.run(restore());
          assertThat(cluster.simulation.driver().since(start)).isLessThan(Duration.ofSeconds(20));
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"p q", ". ."})
  void slowBackupsOfLargeFilesShareTheirLanes(String places) {
    PlainCluster.run(
        cluster -> {
          List.of("server-2", "server-3").forEach(cluster::kill);
          cluster.await("one server is left", () -> cluster.liveServers().size() == 1);
          Admin admin = fill(cluster, "t", 1, 10, 100);
          admin.run(backUp());
          fill(cluster, "large", 4, 48, 1 << 20).run(OperationRequest.compactTable("large"));
          var crawl = new Faults.Fate.Succeed(Duration.ofSeconds(4), Duration.ZERO);
          cluster.serverFaults =
              (call, name) ->
                  call == Faults.Call.READ_FILE
                          && cluster.storage.openFile(new StoragePath(name)).length() > 1 << 20
                      ? crawl
                      : Faults.Fate.PROMPT;
          var slow = new LinkedHashMap<Long, OperationRequest>();
          for (String place : places.split(" ", -1)) {
            String name = "slow" + slow.size();
            String folder = where.resolve(place).normalize().toString();
            slow.put(
                admin.submit(createBackup("large", name, folder)),
                restoreBackup(name, folder, name));
          }
          cluster.sleep(Duration.ofSeconds(10));
          long start = cluster.simulation.driver().nanos();

          admin.run(restore());

          assertThat(cluster.simulation.driver().since(start)).isLessThan(Duration.ofSeconds(20));
          cluster.serverFaults = Faults.NONE;
          slow.forEach(
              (id, itsRestore) -> {
                assertThat(admin.await(id).getState()).isEqualTo(Operation.State.COMPLETED);
                admin.run(itsRestore);
              });
          assertThat(cluster.client.table("slow0").scan(Scan.all()).stream().count()).isEqualTo(48);
        });
  }

  @Test
  void aBackupThatIsGivenAgainIsRefusedAndHoldsUpNothing() {
    PlainCluster.run(
        cluster -> {
          Admin admin = fill(cluster, "t", 3, 90, 100_000);
          long first = admin.submit(backUp().withCopyRate(16 << 10));
          cluster.sleep(Duration.ofSeconds(2));

          assertThatThrownBy(() -> admin.submit(backUp())).hasMessageContaining("already");
          admin.run(OperationRequest.createSnapshot("t", "s"));
          assertThat(admin.cancel(first)).isTrue();
        });
  }

  @Test
  void aBackupWaitsForItsSnapshotsManifestAsItDoesForAFile() {
    PlainCluster.run(
        cluster -> {
          Admin admin = fill(cluster, "t", 3, 90, 100_000);
          List<Long> ahead =
              Stream.of("w", "x", "y", "z")
                  .map(it -> createBackup("t", it, where.toString()).withCopyRate(16 << 10))
                  .map(admin::submit)
                  .toList();
          long queued = admin.submit(backUp());
          cluster.sleep(Duration.ofSeconds(3));

          cluster.coordinatorFaults =
              Faults.on(
                  Faults.Call.READ_FILE,
                  StorageLayout.SNAPSHOT_MANIFESTS,
                  new Faults.Fate.Refuse());
          ahead.forEach(admin::cancel);
          cluster.sleep(Duration.ofSeconds(5));
          cluster.coordinatorFaults = Faults.NONE;

          assertThat(admin.await(queued).getState()).isEqualTo(Operation.State.COMPLETED);
        });
  }

  @Test
  void twoRestoresAreNotPromisedTheSameRoom() {
    PlainCluster.run(
        cluster -> {
          Admin admin = fill(cluster, "t", 24, 120, 100_000);
          admin.run(backUp());
          cluster.storage.setCapacity(100 << 20);
          cluster.storage.leaveFree(40 << 20);

          List<Long> both =
              Stream.of("r1", "r2")
                  .map(it -> restoreBackup("b", where.toString(), it).withCopyRate(1 << 20))
                  .map(admin::submit)
                  .toList();

          assertThat(both.stream().map(it -> admin.await(it).toString()))
              .satisfiesExactlyInAnyOrder(
                  it -> assertThat(it).contains("COMPLETED"),
                  it -> assertThat(it).contains("storage has room for"));
        });
  }

  @Test
  void norByASuccessorThatCannotReadTheManifestOfTheFirstAtOnce() {
    PlainCluster.run(
        cluster -> {
          Admin admin = fill(cluster, "t", 24, 120, 100_000);
          admin.run(backUp());
          Path manifest;
          try (Stream<Path> all = Files.walk(where)) {
            manifest =
                all.filter(it -> it.toString().contains("manifest") && Files.isRegularFile(it))
                    .findAny()
                    .orElseThrow();
          }
          String other = where.resolve("other").toString();
          admin.run(createBackup("t", "b", other));
          cluster.sleep(Duration.ofSeconds(30));
          cluster.storage.setCapacity(100 << 20);
          cluster.storage.leaveFree(40 << 20);
          long first = admin.submit(restore().withCopyRate(64 << 10));
          cluster.sleep(Duration.ofSeconds(1));
          cluster.kill(PlainCluster.COORDINATOR.host());
          Path aside = Files.move(manifest, where.resolve("aside"));
          Files.createDirectory(manifest);
          cluster.startCoordinator(cluster.storage);

          assertThatThrownBy(() -> admin.run(restoreBackup("b", other, "r2")))
              .hasMessageContaining("beside the restores that are running");

          Files.move(aside, manifest, StandardCopyOption.REPLACE_EXISTING);
          assertThat(admin.await(first).getState()).isEqualTo(Operation.State.COMPLETED);
        });
  }

  @Test
  void aServerCopiesFewFilesAtOnceHoweverManyOperationsAskIt() {
    PlainCluster.run(
        cluster -> {
          Admin admin = fill(cluster, "t", 24, 240, 100);
          List<String> places =
              IntStream.range(0, 12).mapToObj(it -> where.resolve("p" + it).toString()).toList();
          places.forEach(place -> admin.run(createBackup("t", "b", place)));
          var now = new AtomicInteger();
          var most = new AtomicInteger();
          cluster.serverFaults =
              (call, name) -> {
                if (call == Faults.Call.COMMIT_FILE
                    && name.startsWith(StorageLayout.SORTED_FILES)) {
                  most.accumulateAndGet(now.incrementAndGet(), Math::max);
                  cluster.sleep(Duration.ofSeconds(1));
                  now.decrementAndGet();
                }
                return Faults.Fate.PROMPT;
              };

          List<Long> restores =
              places.stream()
                  .map(it -> admin.submit(restoreBackup("b", it, "r" + places.indexOf(it))))
                  .toList();

          assertThat(restores)
              .allMatch(id -> admin.await(id).getState() == Operation.State.COMPLETED);
          assertThat(most.get()).isBetween(3 * 4, 3 * 8);
        });
  }

  @Test
  void aSlowBackupDoesNotSetARestoresPaceAndEndsOnceItIsCancelled() {
    PlainCluster.run(
        cluster -> {
          Admin admin = fill(cluster, "t", 3, 90, 100_000);
          admin.run(backUp());
          Path other = where.resolve("other");
          long slow =
              admin.submit(createBackup("t", "slow", other.toString()).withCopyRate(16 << 10));
          cluster.sleep(Duration.ofSeconds(2));

          long start = cluster.simulation.driver().nanos();
          admin.run(restore());
          assertThat(cluster.simulation.driver().since(start)).isLessThan(Duration.ofSeconds(3));

          assertThat(admin.cancel(slow)).isTrue();
          cluster.sleep(Duration.ofMinutes(5));
          assertThat(other.resolve("files").toFile().listFiles())
              .allSatisfy(folder -> assertThat(folder).isEmptyDirectory());
        });
  }

  @Test
  void aRestoreThatCannotFitIsRefusedBeforeItCopiesAnything() {
    PlainCluster.run(
        cluster -> {
          Admin admin = fill(cluster, "t", 24, 120, 100_000);
          admin.run(backUp());
          cluster.storage.setCapacity(100 << 20);
          cluster.storage.leaveFree(30 << 20);
          var copied = new AtomicInteger();
          cluster.serverFaults =
              (call, name) -> {
                if (call == Faults.Call.COMMIT_FILE
                    && name.startsWith(StorageLayout.SORTED_FILES)) {
                  copied.incrementAndGet();
                }
                return Faults.Fate.PROMPT;
              };

          assertThatThrownBy(() -> admin.run(restore())).hasMessageContaining("room");
          assertThat(copied).hasValue(0);
        });
  }

  @Test
  void aRestoreStopsWhenStorageFillsUpAndGivesItsFilesBackAtOnce() {
    PlainCluster.run(
        cluster -> {
          Admin admin = fill(cluster, "t", 24, 240, 1_000);
          admin.run(backUp());
          var before = cluster.storage.list(StorageLayout.SORTED_FILES, "", 1_000);
          long id = admin.submit(restore().withCopyRate(2 << 10));
          cluster.await(
              "it copies", () -> admin.operation(id).getDescription().contains("% copied"));

          cluster.storage.setCapacity(100 << 20);
          cluster.storage.leaveFree(20 << 20);

          assertThat(admin.await(id).toString()).contains("ROLLED_BACK", "storage is full");
          cluster.sleep(Duration.ofSeconds(10));
          assertThat(cluster.storage.list(StorageLayout.SORTED_FILES, "", 1_000)).isEqualTo(before);
        });
  }

  @Test
  void aRestoreThatLeavesDisksShortCostsNoOtherTableItsUndo() {
    PlainCluster.run(
        cluster -> {
          Admin admin = fill(cluster, "t", 24, 120, 100_000);
          admin.run(backUp());
          fill(cluster, "dropped", 1, 60, 100_000);
          long drop = admin.run(OperationRequest.dropTable("dropped")).getId();
          cluster.sleep(Duration.ofSeconds(30));
          cluster.storage.setCapacity(100 << 20);
          cluster.storage.leaveFree(52 << 20); // disks are short below 50

          long restore = admin.submit(restore().withCopyRate(64 << 10));
          Operation ended = admin.await(restore);
          cluster.sleep(Duration.ofMinutes(2));

          assertThat(admin.undoOf(drop)).as("the undo").isPresent();
          assertThat(ended.getState()).isEqualTo(Operation.State.COMPLETED);
          assertThat(cluster.storage.space().isShort()).isTrue();
          admin.run(OperationRequest.undropTable("dropped"));
          assertThat(cluster.client.table("dropped").scan(Scan.all()).stream()).hasSize(60);
        });
  }

  private static Admin fill(PlainCluster cluster, String name, int shards, int rows, int bytes) {
    Table table = cluster.create(name, shards);
    var random = new Random(1);
    var value = new byte[bytes];
    for (long row = 0; row < rows; row++) {
      random.nextBytes(value);
      table.write(
          RowChange.of("%08x".formatted((row << 32) / rows))
              .put("f", ByteString.EMPTY, ByteString.copyFrom(value)));
    }
    return cluster.client.admin();
  }

  private OperationRequest backUp() {
    return createBackup("t", "b", where.toString());
  }

  private OperationRequest restore() {
    return restoreBackup("b", where.toString(), "r");
  }
}
