package io.refloat.drill.simulated.files;

import static io.refloat.drill.simulated.files.RepairScenario.SECOND;
import static io.refloat.drill.simulated.files.StoreOnOldDisksTest.holdersOf;
import static io.refloat.drill.simulated.files.StoreOnOldDisksTest.restartCoordinators;
import static io.refloat.drill.simulated.files.StoreOnOldDisksTest.segmentInUse;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.drill.clients.DrillClients;
import io.refloat.environment.ClusterVersion;
import io.refloat.environment.Timeouts;
import io.refloat.simulation.Simulation;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * All file nodes of the coordinators' current segment go for good, before the standby has read it.
 * The cluster's version allows no twin.
 */
class BlindStandbyTest {
  @TempDir Path scratch;

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false"})
  void theActiveCoordinatorIsLeftToSaveItsState(boolean silently, boolean standbyRestarts) {
    Simulation.run(
        1,
        simulation -> {
          try (var store =
              new StoreOnFileService(
                  simulation,
                  Timeouts.DEFAULT,
                  100_000,
                  scratch,
                  8,
                  SECOND.multipliedBy(90),
                  ClusterVersion.OLDEST_RUNNING)) {
            store.start();
            store.kill("coordinator-2");
            RefloatClient client = store.connect(DrillClients.OPTIONS);
            client
                .admin()
                .run(OperationRequest.createTable("t", List.of(Family.named("f")), List.of()));
            store.restart("coordinator-2");
            simulation.driver().sleep(SECOND.multipliedBy(3));
            List<FileNodeHost> holders = holdersOf(store, segmentInUse(store, "procedures/log/"));

            holders.forEach(it -> simulation.links().cut(it.name, "coordinator-2"));
            client
                .admin()
                .run(OperationRequest.createTable("u", List.of(Family.named("f")), List.of()));
            for (FileNodeHost node : holders) {
              if (silently) {
                node.process().pause();
              } else {
                node.kill();
              }
            }
            if (!silently) {
              simulation.links().heal();
            }
            if (standbyRestarts) {
              store.kill("coordinator-2");
              store.restart("coordinator-2");
            }
            simulation.driver().sleep(SECOND.multipliedBy(120));
            restartCoordinators(store);

            assertThat(store.connect(DrillClients.OPTIONS).admin().tables()).hasSize(2);
          }
        });
  }
}
