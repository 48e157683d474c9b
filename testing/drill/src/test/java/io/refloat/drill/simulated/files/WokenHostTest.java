package io.refloat.drill.simulated.files;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import io.refloat.drill.clients.DrillClients;
import io.refloat.simulation.SimulatedNode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A machine is stopped with its client for 45 s, while no coordinator could evict its server. */
class WokenHostTest {
  private static final String ALL_ASKED = "refloat_time_all_machines_waits_total";

  @TempDir Path scratch;

  @Test
  void itsTimestampsAreTrueAtOnce() {
    wakeWithNoNetworkFor(Duration.ZERO, false);
  }

  /** The write must wait for another rack's file node in any case, and that one's clock ran on. */
  @Test
  void soTheyAreIfItsNetworkIsBackOnlyLater() {
    wakeWithNoNetworkFor(Duration.ofSeconds(10), false);
  }

  /** The rack's other machine agrees at once, and is just as wrong. */
  @Test
  void soTheyAreIfTheHostHoldsTheWholeRack() {
    wakeWithNoNetworkFor(Duration.ofSeconds(10), true);
  }

  private static void cutOff(RackedCluster cluster, List<StorageHost> guests) {
    for (StorageHost other : cluster.all()) {
      for (StorageHost guest : guests.contains(other) ? List.<StorageHost>of() : guests) {
        cluster.simulation.links().cut(guest.name, other.name);
        cluster.simulation.links().cut(other.name, guest.name);
      }
    }
  }

  private void wakeWithNoNetworkFor(Duration cut, boolean holdsTheRack) {
    RackedCluster.run(
        1,
        scratch,
        UnaryOperator.identity(),
        cluster -> {
          String host = cluster.servers.getLast().name;
          ByteString row = ByteString.copyFromUtf8("r");
          cluster.client.admin().run(OperationRequest.moveShard("t", row, host));
          SimulatedNode program = cluster.simulation.node(host);
          Table table =
              RefloatClient.connect(
                      RackedCluster.COORDINATORS, DrillClients.OPTIONS, program.network(), program)
                  .table("t");
          table.write(RowChange.of(row).put("f", "q", "before"));
          assertThat(cluster.servers.getLast().process().metrics().value(ALL_ASKED)).isZero();
          for (StorageHost coordinator : cluster.coordinators) {
            coordinator.kill();
          }
          List<StorageHost> guests =
              holdsTheRack ? cluster.rack(cluster.servers.getLast().rack) : cluster.machine(host);
          List<SimulatedNode> stopped =
              Stream.concat(guests.stream().map(StorageHost::process), Stream.of(program)).toList();
          SimulatedNode driver = cluster.simulation.driver();

          stopped.forEach(SimulatedNode::suspend);
          cluster.sleep(45_000);
          if (cut.isPositive()) {
            cutOff(cluster, guests);
            driver.after(cut, cluster.simulation.links()::heal);
          }
          stopped.forEach(SimulatedNode::resume);
          long sent = driver.wallMicros();
          table.write(RowChange.of(row).put("f", "q", "after"));

          long stamp = table.get("r").orElseThrow().cells().getFirst().timestampMicros();
          assertThat((sent - stamp) / 1_000).as("milliseconds behind").isLessThan(5_000);
        });
  }
}
