package io.refloat.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.coordinator.world.SimulatedServer;
import io.refloat.protocol.admin.Operation;
import io.refloat.protocol.admin.Recovery;
import io.refloat.storage.memory.Faults;
import io.refloat.storage.memory.Faults.Call;
import io.refloat.storage.memory.Faults.Fate;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Hazard 34: servers that heartbeat and log, but say that they cannot reach the catalog. */
class LostCatalogTest {
  private static final Duration OVERDUE = Duration.ofSeconds(5);
  private static final Duration LONG = Duration.ofMinutes(2);

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void upToHalfOfTheServersAreEvictedForIt(int cut) {
    SimulatedCluster.run(
        cut,
        1,
        4,
        cluster -> {
          report(cluster.servers.subList(0, cut), OVERDUE);
          Duration took =
              cluster.await("they are evicted", () -> cluster.recoveries().size() >= cut);
          report(cluster.servers, Duration.ZERO);
          assertThat(took).isBetween(Duration.ofSeconds(10), Duration.ofSeconds(12));
          assertThat(cluster.recoveries())
              .extracting(Recovery::getCause)
              .containsOnly("cannot reach the catalog");
        });
  }

  @Test
  void nobodyIsEvictedWhenMostHaveLostItAndFindItOneByOne() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          report(cluster.servers.subList(0, 3), OVERDUE);
          cluster.sleep(LONG);
          for (SimulatedServer server : cluster.servers) {
            server.catalogUnanswered = Duration.ZERO;
            cluster.sleep(Duration.ofSeconds(2));
          }
          assertThat(cluster.recoveries()).isEmpty();
        });
  }

  @Test
  void nobodyIsEvictedWhenTheCoordinatorHasLostItToo() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          cluster.active().storage().inject(Faults.on(Call.READ_GENERATION, "", new Fate.Refuse()));
          report(cluster.servers.subList(0, 1), OVERDUE);
          cluster.sleep(LONG);
          assertThat(cluster.recoveries()).isEmpty();
        });
  }

  @Test
  void theyAreGivenNoShardsEvenWhenTheyAreTooManyToEvict() {
    SimulatedCluster.run(
        1,
        1,
        5,
        cluster -> {
          SimulatedServer doomed = cluster.ownerOf("c");
          SimulatedServer sound = cluster.otherThan(doomed);
          SimulatedServer cut = cluster.otherThan(sound);
          report(cluster.servers, OVERDUE);
          report(List.of(doomed, sound), Duration.ZERO);
          cluster.sleep(Duration.ofSeconds(5));

          doomed.node.kill();
          cluster.awaitRecovered(1);
          assertThat(cluster.ownerOf("c")).isSameAs(sound);

          Operation move = cluster.awaitEnd(cluster.submit(Ask.move("t", "c", cut.name)));
          assertThat(move.getState()).isEqualTo(Operation.State.ROLLED_BACK);
          assertThat(cluster.ownerOf("c")).isSameAs(sound);
        });
  }

  private static void report(List<SimulatedServer> servers, Duration unanswered) {
    servers.forEach(server -> server.catalogUnanswered = unanswered);
  }
}
