package io.refloat.drill.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.backup.BackupLocation;
import io.refloat.backup.BackupRepository;
import io.refloat.client.Admin;
import io.refloat.client.BulkLoad;
import io.refloat.client.OperationRequest;
import io.refloat.client.RowChange;
import io.refloat.client.Scan;
import io.refloat.client.Table;
import io.refloat.coordinator.CoordinatorSettings;
import io.refloat.drill.disaster.NumberedRows;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.admin.Operation;
import io.refloat.simulation.SimulatedNode;
import io.refloat.storage.memory.Faults;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Kills the coordinator just before, and just after, each entry of its log in turn. Unlike the
 * crash harness, this has real servers, and the threads that copy.
 */
class TransferCrashTest {
  private static final Duration MOMENT = Duration.ofMillis(1);

  @TempDir Path where;
  private final NumberedRows rows = new NumberedRows(20, 100);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBackupAndItsRestoreComplete(boolean isDurable) {
    crashEverywhere(
        isDurable,
        (cluster, name) -> {
          Admin admin = cluster.client.admin();
          rows.change(cluster.client.table("t"), IntStream.range(0, rows.count()));
          admin.run(OperationRequest.createBackup("t", name, where.resolve(name).toString()));
          admin.run(OperationRequest.restoreBackup(name, where.resolve(name).toString(), name));
          cluster.coordinatorFaults = Faults.NONE;
          assertThat(rows.faultsOf(cluster.client.table(name), rows.acknowledged(), rows.sent()))
              .isEmpty();
          admin.run(OperationRequest.dropTable(name).purging());
        });
  }

  @Test
  void aScheduleMakesOneBackupInPagesWhichCanBeRestored() {
    crashEverywhere(
        true,
        it -> it.withManifestBytes(1),
        (cluster, name) -> {
          Admin admin = cluster.client.admin();
          String place = where.resolve(name).toString();
          Duration day = Duration.ofDays(1);
          rows.change(cluster.client.table("t"), IntStream.range(0, rows.count()));
          admin.run(OperationRequest.setBackupSchedule(name, List.of("t"), day, day, place));
          admin.run(OperationRequest.restoreBackup(onlyBackup(cluster, place), place, name));
          admin.run(OperationRequest.removeBackupSchedule(name));
          cluster.coordinatorFaults = Faults.NONE;
          assertThat(rows.faultsOf(cluster.client.table(name), rows.acknowledged(), rows.sent()))
              .isEmpty();
          admin.run(OperationRequest.dropTable(name).purging());
        });
  }

  private static String onlyBackup(PlainCluster cluster, String where) {
    try (BackupRepository place = new BackupLocation(where).open()) {
      cluster.await(
          "it is made", () -> cluster.status().getBackupSchedules(0).getBackedUpMicros() != 0);
      assertThat(place.list()).hasSize(1);
      return place.list().getFirst().id().name();
    } catch (IOException | InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBulkLoadCompletes(boolean isDurable) {
    crashEverywhere(
        isDurable,
        (cluster, name) -> {
          Table table = cluster.client.table("t");
          table.write(RowChange.of("1").deleteRow());
          try (BulkLoad load = cluster.client.beginBulkLoad("t")) {
            load.put("1", "a", "q", name).put("f", "a", "q", name).commit();
            assertThat(cluster.client.admin().await(load.id()).getState())
                .isEqualTo(Operation.State.COMPLETED);
          }
          cluster.coordinatorFaults = Faults.NONE;
          assertThat(table.scan(Scan.all()).stream())
              .extracting(it -> it.cells().getFirst().value().toStringUtf8())
              .containsExactly(name, name);
        });
  }

  private static void crashEverywhere(boolean isDurable, BiConsumer<PlainCluster, String> work) {
    crashEverywhere(isDurable, it -> it, work);
  }

  /** Only the first coordinator has the shipped settings. */
  private static void crashEverywhere(
      boolean isDurable,
      UnaryOperator<CoordinatorSettings> settings,
      BiConsumer<PlainCluster, String> work) {
    PlainCluster.run(
        cluster -> {
          Admin admin = cluster.client.admin();
          admin.run(
              OperationRequest.createTable(
                  "t", NumberedRows.FAMILIES, OperationRequest.evenHexSplits(2)));
          var entriesLeft = new AtomicInteger();
          int entry = 0;
          while (entriesLeft.get() <= 0) {
            entriesLeft.set(++entry);
            cluster.coordinatorFaults =
                (call, _) ->
                    call == Faults.Call.APPEND && entriesLeft.decrementAndGet() == 0
                        ? crash(cluster, isDurable, settings)
                        : Faults.Fate.PROMPT;
            work.accept(cluster, "n" + entry);
            assertThat(admin.check().getViolationsList()).isEmpty();
            assertThat(admin.snapshots()).isEmpty();
          }
          assertThat(entry).isGreaterThan(8);
          admin.run(OperationRequest.dropTable("t").purging());
          cluster.sleep(TrialRun.UNTIL_SWEPT);
          assertThat(cluster.storage.list(StorageLayout.SORTED_FILES, "", 1)).isEmpty();
        });
  }

  private static Faults.Fate crash(
      PlainCluster cluster, boolean isDurable, UnaryOperator<CoordinatorSettings> settings) {
    SimulatedNode driver = cluster.simulation.driver();
    driver.after(
        MOMENT,
        () ->
            driver.start(
                "restart",
                () -> {
                  cluster.kill("coordinator");
                  cluster.startCoordinator(
                      cluster.storage, it -> settings.apply(it).withSnapshotEvery(3));
                }));
    return isDurable
        ? new Faults.Fate.Succeed(Duration.ZERO, MOMENT.multipliedBy(9))
        : new Faults.Fate.Refuse();
  }
}
