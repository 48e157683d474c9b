package io.refloat.drill.simulated.files;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.refloat.client.ClientOptions;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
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
  @TempDir Path scratch;

  @Test
  void itsTimestampsAreTrueAtOnce() {
    wakeWithNoNetworkFor(Duration.ZERO);
  }

  /** The write must wait for another rack's file node in any case, and that one's clock ran on. */
  @Test
  void soTheyAreIfItsNetworkIsBackOnlyLater() {
    wakeWithNoNetworkFor(Duration.ofSeconds(10));
  }

  private void wakeWithNoNetworkFor(Duration cut) {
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
                      RackedCluster.COORDINATORS, ClientOptions.DEFAULT, program.network(), program)
                  .table("t");
          table.write(RowChange.of(row).put("f", "q", "before"));
          for (StorageHost coordinator : cluster.coordinators) {
            coordinator.kill();
          }
          List<SimulatedNode> stopped =
              Stream.concat(
                      cluster.machine(host).stream().map(StorageHost::process), Stream.of(program))
                  .toList();
          SimulatedNode driver = cluster.simulation.driver();

          stopped.forEach(SimulatedNode::suspend);
          cluster.sleep(45_000);
          if (cut.isPositive()) {
            cluster.simulation.links().isolate(host);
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
