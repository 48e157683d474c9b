package io.refloat.drill.simulated.files;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import io.refloat.coordinator.Coordinator;
import io.refloat.coordinator.CoordinatorSettings;
import io.refloat.drill.clients.DrillClients;
import io.refloat.environment.Timeouts;
import io.refloat.protocol.Address;
import io.refloat.server.ServerIdentity;
import io.refloat.server.ServerSettings;
import io.refloat.server.StorageServer;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The whole store on the file service. An heir that cannot reach the catalog shows who needs it.
 */
class RecordedLocatorsTest {
  private static final Duration SECOND = Duration.ofSeconds(1);
  private static final Address COORDINATOR = new Address("coordinator", 1);
  private static final FileServiceKnobs KNOBS =
      new FileServiceKnobs(6, 6, 3, Duration.ofMillis(1), SECOND, SECOND, 1, Timeouts.DEFAULT);

  @TempDir Path scratch;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anHeirOpensAndReadsFilesWithoutTheCatalog(boolean everyCopyHasMoved) {
    Simulation.run(
        1,
        simulation -> {
          SimulatedNode driver = simulation.driver();
          var service = new SimulatedFileService(simulation, KNOBS, scratch);
          service.start();
          service.fileNodes.subList(3, 6).forEach(node -> simulation.links().isolate(node.name));
          driver.sleep(SECOND.multipliedBy(5));
          startCoordinator(service);
          SimulatedNode owner = startServer(service, "owner");
          Table table = tableOfThreeFiles(driver);
          SimulatedNode heir = startServer(service, "heir");
          simulation.links().heal();
          driver.sleep(SECOND.multipliedBy(5));
          if (everyCopyHasMoved) {
            for (FileNodeHost replaced : service.fileNodes.subList(0, 3)) {
              simulation.links().isolate(replaced.name);
              driver.sleep(SECOND.multipliedBy(15));
            }
            driver.sleep(Timeouts.DEFAULT.lastResort());
          }

          service.consensus.members().forEach(it -> simulation.links().cut(heir.host(), it.name));
          owner.kill();
          long start = driver.nanos();

          List.of("a", "b", "c").forEach(row -> assertThat(table.get(row)).isPresent());
          assertThat(driver.since(start)).isLessThan(SECOND);
          service.release();
        });
  }

  private static Table tableOfThreeFiles(SimulatedNode driver) {
    var client =
        RefloatClient.connect(List.of(COORDINATOR), DrillClients.OPTIONS, driver.network(), driver);
    client.admin().run(OperationRequest.createTable("t", List.of(Family.named("f")), List.of()));
    for (String row : List.of("a", "b", "c")) {
      client.table("t").write(RowChange.of(row).put("f", "q", "v"));
      client.admin().run(OperationRequest.flushTable("t"));
    }
    return client.table("t");
  }

  private static void startCoordinator(SimulatedFileService service) {
    SimulatedNode node = service.simulation.node(COORDINATOR.host());
    var settings = CoordinatorSettings.of(node.host(), "rack", COORDINATOR);
    node.start(
        "main", () -> Coordinator.start(settings, node, node.network(), service.connect(node)));
  }

  private static SimulatedNode startServer(SimulatedFileService service, String name) {
    SimulatedNode node = service.simulation.node(name);
    var settings =
        ServerSettings.of(
                new ServerIdentity(name, name, new Address(name, 1)), List.of(COORDINATOR))
            .withHeap(256 << 20);
    node.start(
        "main", () -> StorageServer.start(settings, node, node.network(), service.connect(node)));
    return node;
  }
}
