package io.refloat.drill.simulated.files;

import static io.refloat.drill.simulated.files.RepairScenario.SECOND;
import static io.refloat.drill.simulated.files.StoreOnOldDisksTest.holdersOf;
import static io.refloat.drill.simulated.files.StoreOnOldDisksTest.restartCoordinators;
import static io.refloat.drill.simulated.files.StoreOnOldDisksTest.segmentInUse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.client.ClientOptions;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatException;
import io.refloat.drill.clients.DrillClients;
import io.refloat.environment.Timeouts;
import io.refloat.simulation.Simulation;
import io.refloat.storage.SharedStorage;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every coordinator dies, and the three file nodes of a log's open segment go for good. */
class LostProcedureLogTest {
  @TempDir Path scratch;

  @ParameterizedTest
  @CsvSource({"6, log", "6, twin", "12, log", "12, twin"})
  void anotherTakesOverWithinAMinuteAndLeavesTheLossBehind(int fileNodes, String folder) {
    Simulation.run(
        fileNodes,
        simulation -> {
          try (var store =
              new StoreOnFileService(
                  simulation,
                  Timeouts.DEFAULT,
                  100_000,
                  scratch,
                  fileNodes,
                  SECOND.multipliedBy(60))) {
            store.start();
            var options = ClientOptions.DEFAULT.withTimeout(SECOND.multipliedBy(60));
            store
                .connect(options)
                .admin()
                .run(OperationRequest.createTable("t", List.of(Family.named("f")), List.of()));
            simulation.driver().sleep(SECOND.multipliedBy(12));
            String prefix = "procedures/" + folder + "/";
            for (FileNodeHost node : holdersOf(store, segmentInUse(store, prefix))) {
              node.kill();
            }
            restartCoordinators(store);
            assertThat(store.connect(options).admin().tables()).hasSize(1);

            simulation.driver().sleep(SECOND.multipliedBy(150));
            try (SharedStorage storage = store.storage()) {
              assertThat(storage.listLost("", 1000))
                  .noneMatch(it -> it.path().name().startsWith("procedures/"));
            }
            restartCoordinators(store);
            assertThat(store.connect(options).admin().tables()).hasSize(1);
          }
        });
  }

  /** No copy has been running all along, so none is believed alone while another may return. */
  @Test
  void aPowerCutThatLeavesOneCopyOfEachLogWaitsOnlyUntilTheDisksAreReplaced() {
    Simulation.run(
        1,
        simulation -> {
          try (var store =
              new StoreOnFileService(
                  simulation, Timeouts.DEFAULT, 100_000, scratch, 5, SECOND.multipliedBy(60))) {
            store.start();
            store
                .connect(DrillClients.OPTIONS)
                .admin()
                .run(OperationRequest.createTable("t", List.of(Family.named("f")), List.of()));
            List<FileNodeHost> destroyed = twoOfEachLogsThree(store);
            for (StorageHost host : store.hosts()) {
              host.kill();
            }
            store.hosts().stream()
                .filter(it -> !destroyed.contains(it))
                .forEach(StorageHost::start);
            assertThatThrownBy(() -> store.connect(DrillClients.OPTIONS).admin().tables())
                .isInstanceOf(RefloatException.class);

            for (FileNodeHost node : destroyed) {
              node.files().wipe();
              node.start();
            }

            assertThat(store.connect(DrillClients.OPTIONS).admin().tables()).hasSize(1);
          }
        });
  }

  static List<FileNodeHost> twoOfEachLogsThree(StoreOnFileService store) {
    List<FileNodeHost> log = holdersOf(store, segmentInUse(store, "procedures/log/"));
    List<FileNodeHost> twin = holdersOf(store, segmentInUse(store, "procedures/twin/"));
    return List.of(
        log.stream().filter(twin::contains).findFirst().orElseThrow(),
        log.stream().filter(it -> !twin.contains(it)).findFirst().orElseThrow(),
        twin.stream().filter(it -> !log.contains(it)).findFirst().orElseThrow());
  }
}
