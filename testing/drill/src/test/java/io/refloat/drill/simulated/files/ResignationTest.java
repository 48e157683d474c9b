package io.refloat.drill.simulated.files;

import static io.refloat.drill.simulated.files.RepairScenario.SECOND;
import static io.refloat.drill.simulated.files.StoreOnOldDisksTest.holdersOf;
import static io.refloat.drill.simulated.files.StoreOnOldDisksTest.restartCoordinators;
import static io.refloat.drill.simulated.files.StoreOnOldDisksTest.segmentInUse;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.drill.clients.DrillClients;
import io.refloat.environment.ClusterVersion;
import io.refloat.environment.Timeouts;
import io.refloat.simulation.Simulation;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The only coordinator loses its servers while storage still waits for the start of its log. The
 * cluster's version allows no twin.
 */
class ResignationTest {
  @TempDir Path scratch;

  @Test
  void aCoordinatorThatResignsSavesAStateThatCannotBeReadBack() {
    Simulation.run(
        1,
        simulation -> {
          try (var store =
              new StoreOnFileService(
                  simulation,
                  Timeouts.DEFAULT,
                  100_000,
                  scratch,
                  12,
                  SECOND.multipliedBy(90),
                  ClusterVersion.OLDEST_RUNNING)) {
            store.start();
            store.kill("coordinator-2");
            store
                .connect(DrillClients.OPTIONS)
                .admin()
                .run(OperationRequest.createTable("t", List.of(Family.named("f")), List.of()));
            for (FileNodeHost node : holdersOf(store, segmentInUse(store, "procedures/log/"))) {
              node.kill();
            }
            simulation.driver().sleep(SECOND.multipliedBy(5));

            List<StorageHost> servers =
                IntStream.rangeClosed(1, StoreOnFileService.RACKS)
                    .mapToObj(number -> store.host("server-" + number))
                    .toList();
            for (StorageHost server : servers) {
              server.kill();
            }
            simulation.driver().sleep(SECOND.multipliedBy(20));
            servers.forEach(StorageHost::start);
            simulation.driver().sleep(SECOND.multipliedBy(120));
            restartCoordinators(store);

            assertThat(store.connect(DrillClients.OPTIONS).admin().tables()).hasSize(1);
          }
        });
  }
}
