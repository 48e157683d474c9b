package io.refloat.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.coordinator.SimulatedCluster.Member;
import io.refloat.coordinator.world.SimulatedServer;
import io.refloat.simulation.SimulatedNode;
import io.refloat.storage.memory.Faults;
import io.refloat.storage.memory.Faults.Call;
import io.refloat.storage.memory.Faults.Fate;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A coordinator that hardly runs, but is never silent for long, gives way to one that runs. */
class SlowCoordinatorTest {
  private static final Duration BETWEEN_PAUSES = Duration.ofMillis(20);

  @ParameterizedTest
  @ValueSource(ints = {300, 1_000, 1_400, 2_500})
  void aCoordinatorThatAloneIsSlowIsReplacedAndHoldsUpNoRecovery(int pauseMillis) {
    SimulatedCluster.run(
        1,
        2,
        4,
        cluster -> {
          Member slow = cluster.active();
          // A pause that it has survived makes the standby more patient with the next.
          pause(cluster, List.of(slow.node()), Duration.ofSeconds(1));
          Duration end = cluster.simulation.elapsed().plusSeconds(15);
          cluster.silence(cluster.servers.getFirst().node);
          while (cluster.simulation.elapsed().compareTo(end) < 0) {
            pause(cluster, List.of(slow.node()), Duration.ofMillis(pauseMillis));
          }

          assertThat(cluster.active()).isNotEqualTo(slow);
          assertThat(cluster.recoveries()).singleElement().matches(it -> it.getOpenedMicros() > 0);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void itStaysIfNoStandbyWouldDoBetter(int coordinators) {
    SimulatedCluster.run(
        1,
        coordinators,
        4,
        cluster -> {
          long generation = cluster.status().getGeneration();
          List<SimulatedNode> all = cluster.coordinators.stream().map(Member::node).toList();
          for (int pauses = 0; pauses < 100; pauses++) {
            pause(cluster, all, Duration.ofMillis(500));
          }
          cluster.sleep(Duration.ofSeconds(30));

          assertThat(cluster.status().getGeneration()).isEqualTo(generation);
          assertThat(cluster.recoveries()).isEmpty();
        });
  }

  /** Behind a slow link its appends are late, and so are its calls to all but its own machine. */
  @ParameterizedTest
  @CsvSource({"2, 1000, 1", "4, 1000, 1", "4, 700, 1", "2, 0, 0", "4, 0, 0"})
  void oneThatCannotCallHalfOfTheServersGivesWayIfItsOwnLogIsSlowToo(
      int servers, int appendMillis, int takeovers) {
    SimulatedCluster.run(
        1,
        2,
        servers,
        cluster -> {
          cluster.sleep(Duration.ofSeconds(1));
          long generation = cluster.status().getGeneration();
          slowDown(cluster, cluster.active(), appendMillis, servers / 2);

          cluster.sleep(Duration.ofSeconds(22));
          assertThat(cluster.status().getGeneration()).isEqualTo(generation + takeovers);
          cluster.sleep(Duration.ofMinutes(1));
          assertThat(cluster.status().getGeneration()).isEqualTo(generation + takeovers);
          if (takeovers > 0) {
            assertThat(cluster.recoveries()).isEmpty();
          }
          heal(cluster);
        });
  }

  /** Its successor would do no better, and would put off their eviction. */
  @ParameterizedTest
  @ValueSource(ints = {2, 4})
  void butNotIfTheirLogsAreAsSlow(int servers) {
    SimulatedCluster.run(
        1,
        2,
        servers,
        cluster -> {
          cluster.sleep(Duration.ofSeconds(1));
          long generation = cluster.status().getGeneration();
          cluster.servers.forEach(it -> it.logStalled = Duration.ofMillis(350));
          slowDown(cluster, cluster.active(), 700, servers / 2);

          cluster.sleep(Duration.ofMinutes(1));

          assertThat(cluster.status().getGeneration()).isEqualTo(generation);
          heal(cluster);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void ifEveryCoordinatorIsAsBadlyOffTheyChangeOnlyOnce(int coordinators) {
    SimulatedCluster.run(
        1,
        coordinators,
        4,
        cluster -> {
          cluster.sleep(Duration.ofSeconds(1));
          long generation = cluster.status().getGeneration();
          cluster.coordinators.forEach(it -> slowDown(cluster, it, 700, 2));

          cluster.sleep(Duration.ofMinutes(3));

          assertThat(cluster.status().getGeneration()).isLessThanOrEqualTo(generation + 1);
          heal(cluster);
        });
  }

  /** As on a starved machine, where a takeover would only add to the work. */
  @Test
  void whileEveryLogIsSlowItDoesNotGiveWayForABriefSilenceOfMostServers() {
    SimulatedCluster.run(
        1,
        2,
        4,
        cluster -> {
          long generation = cluster.status().getGeneration();
          cluster.servers.forEach(it -> it.logStalled = Duration.ofMillis(350));
          cluster.coordinators.forEach(it -> slowDown(cluster, it, 350, 0));
          cluster.sleep(Duration.ofSeconds(10));

          pause(
              cluster,
              cluster.servers.stream().skip(1).map(it -> it.node).toList(),
              Duration.ofSeconds(4));
          cluster.sleep(Duration.ofSeconds(10));
          assertThat(cluster.status().getGeneration()).isEqualTo(generation);
          heal(cluster);
        });
  }

  private static void slowDown(
      SimulatedCluster cluster, Member coordinator, int appendMillis, int serversOutOfReach) {
    var late = new Fate.Succeed(Duration.ofMillis(appendMillis), Duration.ZERO);
    coordinator.storage().inject(Faults.on(Call.APPEND, "", late));
    for (SimulatedServer far : cluster.servers.subList(0, serversOutOfReach)) {
      cluster.simulation.links().ignore(coordinator.node().host(), far.name);
    }
  }

  private static void heal(SimulatedCluster cluster) {
    cluster.coordinators.forEach(it -> it.storage().inject(Faults.NONE));
    cluster.simulation.links().heal();
  }

  private static void pause(SimulatedCluster cluster, List<SimulatedNode> nodes, Duration time)
      throws InterruptedException {
    nodes.forEach(SimulatedNode::pause);
    cluster.sleep(time);
    nodes.forEach(SimulatedNode::resume);
    cluster.sleep(BETWEEN_PAUSES);
  }
}
