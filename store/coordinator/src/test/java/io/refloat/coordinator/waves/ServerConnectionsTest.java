package io.refloat.coordinator.waves;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.environment.ClusterVersion;
import io.refloat.environment.Timeouts;
import io.refloat.protocol.Address;
import io.refloat.protocol.NodeVersions;
import io.refloat.protocol.Routes;
import io.refloat.protocol.version.VersionsGrpc;
import io.refloat.protocol.wave.WavesGrpc;
import io.refloat.protocol.waves.WaveService;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ServerConnectionsTest {
  private static final int SERVERS = 24;

  private final Set<Address> called = new HashSet<>();
  private final Set<Address> reachedByRelay = new HashSet<>();

  @Test
  void aStandbySoonCallsEveryServer() {
    run(true);
    assertThat(called).hasSize(SERVERS);
  }

  @Test
  void theActiveCoordinatorHasTheRelaysCallTheirNeighbours() {
    run(false);
    assertThat(called).isEmpty();
    assertThat(reachedByRelay).hasSize(SERVERS);
  }

  private void run(boolean isStandby) {
    Simulation.run(
        1,
        simulation -> {
          var racks = new TreeMap<String, List<Address>>();
          for (int i = 0; i < SERVERS; i++) {
            Address server = listen(simulation.node("s" + i));
            racks.computeIfAbsent("r" + i % 3, _ -> new ArrayList<>()).add(server);
          }
          SimulatedNode node = simulation.node("c");
          node.network().version().learn(ClusterVersion.NEWEST);
          try (var _ =
              new ServerConnections(
                  node.network(), node, Timeouts.DEFAULT, 6, () -> racks, () -> isStandby)) {
            simulation.driver().sleep(Timeouts.DEFAULT.giveUp());
          }
        });
  }

  private Address listen(SimulatedNode server) {
    var address = new Address(server.host(), 1);
    var waves = new Routes();
    WaveService.addTo(waves, server.network(), server, Timeouts.DEFAULT);
    Routes routes =
        new Routes()
            .add(
                VersionsGrpc.getGetVersionMethod(),
                _ -> {
                  called.add(address);
                  return completedFuture(NodeVersions.of(server.network().version()));
                })
            .add(
                WavesGrpc.getPassMethod(),
                wave -> {
                  if (wave.getSharedCount() == 0) {
                    reachedByRelay.add(address);
                  }
                  return waves.answer(WavesGrpc.getPassMethod(), wave);
                });
    server.network().listen(address, routes);
    return address;
  }
}
