package io.refloat.drill.simulated;

import static io.refloat.environment.ClusterVersion.NEWEST;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.grpc.MethodDescriptor;
import io.refloat.client.RefloatClient;
import io.refloat.environment.ClusterVersion;
import io.refloat.knownbug.KnownBug;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.admin.LocateReply;
import io.refloat.protocol.admin.ServerStatus;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Of two coordinators, the first is replaced by a third, and no server or client is restarted. */
class ReplacedCoordinatorTest {
  private static final Address FIRST = new Address("first", 1);
  private static final Address SECOND = new Address("second", 1);
  private static final Address THIRD = new Address("third", 1);
  private static final List<Address> OLD_LIST = List.of(FIRST, SECOND);
  private static final List<Address> NEW_LIST = List.of(THIRD, SECOND);

  @Test
  @KnownBug(id = "OR5", failsWith = "no server has reported to it")
  void aNewClientIsServedOnceTheSecondHasDied() {
    BareCluster.run(
        (cluster, simulation) -> {
          SimulatedNode second = replaceTheFirst(cluster, NEWEST);
          second.kill();
          simulation.driver().sleep(ofSeconds(30));

          assertThat(cluster.connect("new", NEW_LIST).admin().tables()).hasSize(1);
        });
  }

  @Test
  @KnownBug(id = "OR4", failsWith = "[live servers]")
  void serversFollowTheThirdBeforeAnUpgradeIsFinalized() {
    BareCluster.run(
        (cluster, simulation) -> {
          var version = new ClusterVersion(10);
          SimulatedNode second = replaceTheFirst(cluster, version);
          cluster.startServer("new-server", NEW_LIST);
          restart(second, cluster, simulation, version);
          simulation.driver().sleep(ofSeconds(70));

          assertThat(cluster.connect("new", NEW_LIST).admin().status().getServersList())
              .filteredOn(it -> it.getState() == ServerStatus.State.LIVE)
              .extracting(ServerStatus::getName)
              .as("live servers")
              .contains("server");
        });
  }

  @Test
  @KnownBug(id = "OR3", failsWith = "[the read of a client that cannot learn]")
  void aClientThatCannotLearnIsServedWhileTheSecondStandsBy() {
    BareCluster.run(
        (cluster, simulation) -> {
          restart(replaceTheFirst(cluster, NEWEST), cluster, simulation, NEWEST);
          SimulatedNode node = simulation.node("old-client");
          RefloatClient client = cluster.connect(node, new Unlearning(node.network()), OLD_LIST);

          assertThatCode(() -> client.table("t").get("r"))
              .as("the read of a client that cannot learn")
              .doesNotThrowAnyException();
        });
  }

  /** Returns the second, which is then active. */
  private static SimulatedNode replaceTheFirst(BareCluster cluster, ClusterVersion version)
      throws Exception {
    SimulatedNode second = cluster.startCoordinator(SECOND, version);
    SimulatedNode first = cluster.startCoordinator(FIRST, version);
    cluster.startServer("server", OLD_LIST);
    BareCluster.create(cluster.connect("operator", OLD_LIST), "t", List.of());
    cluster.startCoordinator(THIRD, version);
    first.kill();
    return second;
  }

  private static void restart(
      SimulatedNode second, BareCluster cluster, Simulation simulation, ClusterVersion version)
      throws Exception {
    second.kill();
    simulation.driver().sleep(ofSeconds(10));
    cluster.startCoordinator(SECOND, version);
  }

  /** Passes over the addresses that coordinators name, as the client of release 0.0.10 does. */
  private static final class Unlearning extends ForwardingNetwork {
    Unlearning(Network network) {
      super(network);
    }

    @Override
    @SuppressWarnings("unchecked")
    public <Q, R> CompletableFuture<R> call(
        Address to, MethodDescriptor<Q, R> method, Q request, Duration timeout) {
      return network
          .call(to, method, request, timeout)
          .thenApply(
              reply ->
                  reply instanceof LocateReply located
                      ? (R) located.toBuilder().clearKnownCoordinators().build()
                      : reply);
    }
  }
}
