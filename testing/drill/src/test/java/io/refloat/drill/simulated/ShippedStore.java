package io.refloat.drill.simulated;

import io.refloat.client.RefloatClient;
import io.refloat.coordinator.CoordinatorSettings;
import io.refloat.coordinator.balancing.BalancerSettings;
import io.refloat.drill.clients.DrillClients;
import io.refloat.environment.ClusterVersion;
import io.refloat.protocol.Address;
import io.refloat.server.ServerIdentity;
import io.refloat.server.ServerSettings;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.util.List;

/** Runs a script on three servers and a coordinator with the settings that go with a given heap. */
final class ShippedStore {
  interface Script {
    void run(SimulatedStore store, RefloatClient client) throws Exception;
  }

  private ShippedStore() {}

  static void run(long heapBytes, Script script) {
    run(heapBytes, ClusterVersion.NEWEST, script);
  }

  static void run(long heapBytes, ClusterVersion firstVersion, Script script) {
    Address any = PlainCluster.COORDINATOR;
    var server =
        ServerSettings.of(new ServerIdentity("any", "any", any), List.of(any)).withHeap(heapBytes);
    var coordinator = CoordinatorSettings.of("any", "any", any);
    Duration timeout = DrillClients.OPTIONS.timeout();
    var knobs =
        new Knobs(
            3,
            1,
            0,
            0,
            true,
            server.flush(),
            coordinator.snapshotEvery(),
            Duration.ofMillis(1),
            timeout,
            Duration.ZERO,
            Duration.ZERO,
            server.ahead(),
            coordinator.shortTailBytes(),
            server.timeouts());
    Simulation.run(
        1,
        simulation -> {
          var store =
              new SimulatedStore(
                  simulation, knobs, heapBytes, BalancerSettings.DEFAULT, firstVersion);
          simulation.driver().sleep(Duration.ofSeconds(5));
          script.run(store, store.connect(timeout));
        });
  }
}
