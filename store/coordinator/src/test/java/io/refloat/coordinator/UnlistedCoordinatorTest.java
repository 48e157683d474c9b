package io.refloat.coordinator;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnlistedCoordinatorTest {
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
