package io.refloat.coordinator;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.protocol.ActiveCoordinator;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.admin.ClusterStatus;
import io.refloat.protocol.admin.GetStatusRequest;
import io.refloat.simulation.SimulatedNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnlistedCoordinatorTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void callersFindAnUnlistedCoordinatorThroughAListedStandby(int listed) {
    SimulatedCluster.run(
        1,
        listed,
        4,
        cluster -> {
          cluster.coordinators.forEach(it -> cluster.silence(it.node()));
          cluster.coordinators.add(cluster.launchUnlistedCoordinator());
          Coordinator spare = cluster.coordinators.getLast().coordinator();
          cluster.await("the spare takes over", () -> spare.status().active());
          long generation = spare.status().generation();

          cluster.simulation.links().heal();
          cluster.restartCoordinator(0);
          cluster.restartServer(0);
          cluster.sleep(ofSeconds(30));

          assertThat(cluster.liveServers()).isEqualTo(4);
          assertThat(statusFor(newClient(cluster)).getGeneration()).isEqualTo(generation);
        });
  }

  @Test
  void serversAndAnIdleClientOutliveEveryCoordinatorThatTheyWereGiven() {
    SimulatedCluster.run(
        1,
        2,
        4,
        cluster -> {
          ActiveCoordinator idle = newClient(cluster);
          statusFor(idle);

          for (int round = 0; round < 4; round++) {
            SimulatedCluster.Member added = cluster.launchUnlistedCoordinator("new-" + round);
            cluster.sleep(ofSeconds(15));
            cluster.silence(cluster.coordinators.set(round % 2, added).node());
            cluster.sleep(ofSeconds(15));
          }

          assertThat(statusFor(idle).getOfflineShards()).isZero();
          assertThat(cluster.liveServers()).isEqualTo(4);
          assertThat(cluster.recoveries()).isEmpty();
        });
  }

  private static ActiveCoordinator newClient(SimulatedCluster cluster) {
    SimulatedNode node = cluster.simulation.node("client");
    return new ActiveCoordinator(cluster.addresses, node.network(), node);
  }

  private static ClusterStatus statusFor(ActiveCoordinator client) {
    return client
        .call(AdminGrpc.getGetStatusMethod(), GetStatusRequest.getDefaultInstance(), ofSeconds(10))
        .join();
  }

  /**
   * Of two listed ones the active one stays silent, so its callers are never told to look again.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aListedCoordinatorTakesOverFromOneThatNobodyCanFind(int listed) {
    SimulatedCluster.run(
        1,
        listed,
        4,
        cluster -> {
          int back = (cluster.coordinators.indexOf(cluster.active()) + 1) % listed;
          if (listed > 1) {
            cluster.silence(cluster.active().node());
          }
          cluster.coordinators.get(back).node().kill();
          Coordinator spare = cluster.launchUnlistedCoordinator().coordinator();
          cluster.await("the spare takes over", () -> spare.status().active());
          cluster.servers.forEach(it -> cluster.simulation.links().ignore(it.node.host(), "spare"));

          cluster.restartCoordinator(back);
          Coordinator returned = cluster.coordinators.get(back).coordinator();
          assertThat(cluster.await("it gives way", () -> returned.status().active()))
              .isLessThan(ofSeconds(15));

          long generation = returned.status().generation();
          cluster.restartServer(0);
          cluster.sleep(ofSeconds(30));
          assertThat(cluster.status().getGeneration()).isEqualTo(generation);
          assertThat(cluster.liveServers()).isEqualTo(4);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aReplacedMachineThatBootsAgainDoesNotStayActive(int listed) {
    SimulatedCluster.run(
        1,
        listed,
        4,
        cluster -> {
          int replaced = cluster.coordinators.indexOf(cluster.active());
          Coordinator old = cluster.launchNamesakeOf(replaced).coordinator();
          cluster.await("it takes over", () -> old.status().active());

          assertThat(cluster.await("it gives way", () -> !old.status().active()))
              .isLessThan(ofSeconds(10));
          long generation = cluster.status().getGeneration();
          cluster.sleep(ofSeconds(30));

          assertThat(cluster.status().getGeneration()).isEqualTo(generation);
          assertThat(cluster.liveServers()).isEqualTo(4);
        });
  }
}
