package io.refloat.drill.simulated.files;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.refloat.client.Cells;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.RowChange;
import io.refloat.drill.clients.DrillClients;
import io.refloat.environment.Timeouts;
import io.refloat.knownbug.KnownBug;
import io.refloat.simulation.Simulation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Everything loses power, and starts again over slow links. */
class DistantNodesTest {
  @TempDir Path scratch;

  @Test
  void overRoundTripsOf400Millis() {
    assertBackWithinAMinute(400);
  }

  @Test
  void overRoundTripsOf900Millis() {
    assertBackWithinAMinute(900);
  }

  @Test
  @KnownBug(id = "N26", failsWith = "the outage")
  void overRoundTripsOf1600Millis() {
    assertBackWithinAMinute(1_600);
  }

  private void assertBackWithinAMinute(int roundTripMillis) {
    Simulation.run(
        1,
        simulation -> {
          try (var store = new StoreOnFileService(simulation, Timeouts.DEFAULT, 100_000, scratch)) {
            store.start();
            RefloatClient client = store.connect(DrillClients.OPTIONS);
            client
                .admin()
                .run(OperationRequest.createTable("t", List.of(Family.named("f")), List.of()));
            client.table("t").write(RowChange.of("row").put("f", "q", "x"));
            List<StorageHost> hosts = hostsOf(store);
            for (StorageHost host : hosts) {
              host.kill();
              simulation.links().delay(host.name, Duration.ofMillis(roundTripMillis / 4));
            }
            hosts.forEach(StorageHost::start);

            var read = client.table("t").getAsync(ByteString.copyFromUtf8("row"), Cells.NEWEST);
            simulation.await("the outage ends", Duration.ofMinutes(1), read::isDone);
            assertThat(read.join()).isPresent();
          }
        });
  }

  private static List<StorageHost> hostsOf(StoreOnFileService store) {
    var hosts = new ArrayList<StorageHost>(store.files().hosts());
    StoreOnFileService.COORDINATOR_RACKS.forEach(name -> hosts.add(store.host(name)));
    for (int number = 1; number <= StoreOnFileService.RACKS; number++) {
      hosts.add(store.host("server-" + number));
    }
    return hosts;
  }
}
