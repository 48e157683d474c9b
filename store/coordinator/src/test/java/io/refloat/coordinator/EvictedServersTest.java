package io.refloat.coordinator;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.coordinator.world.SimulatedServer;
import io.refloat.protocol.admin.ServerStatus;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A server that stood still until it was evicted may do so again, and is no heir until tested. */
class EvictedServersTest {
  private static final int SERVERS = 5;

  @ParameterizedTest
  @CsvSource({"1, 0, false", "1, 9, true", "3, 9, false", "3, 24, true"})
  void theMoreOftenItWasEvictedTheLaterItInherits(
      int evictions, int secondsBack, boolean inherits) {
    SimulatedCluster.run(
        1,
        1,
        SERVERS,
        cluster -> {
          for (int i = 0; i < evictions; i++) {
            standStillUntilEvicted(cluster);
          }
          cluster.sleep(ofSeconds(secondsBack));

          killAnother(cluster, evictions + 1);

          assertThat(shardsOfTheFirst(cluster) > 0).isEqualTo(inherits);
        });
  }

  @Test
  void aNewCoordinatorKnowsThatToo() {
    SimulatedCluster.run(
        1,
        2,
        SERVERS,
        cluster -> {
          standStillUntilEvicted(cluster);
          cluster.sleep(ofSeconds(2));

          cluster.active().node().kill();
          killAnother(cluster, 2);

          assertThat(shardsOfTheFirst(cluster)).isZero();
        });
  }

  @Test
  void itInheritsAtOnceIfNobodyElseIsLeft() {
    SimulatedCluster.run(
        1,
        1,
        SERVERS,
        cluster -> {
          standStillUntilEvicted(cluster);

          cluster.servers.subList(1, SERVERS).forEach(it -> it.node.kill());

          assertThat(cluster.awaitRecovered(SERVERS)).isLessThan(ofSeconds(5));
        });
  }

  @Test
  void soItDoesIfTheOthersDieInTheSameInstant() {
    SimulatedCluster.run(
        1,
        1,
        3,
        cluster -> {
          standStillUntilEvicted(cluster);

          cluster.servers.subList(1, 3).forEach(it -> it.node.kill());

          assertThat(cluster.awaitRecovered(3)).isLessThan(ofSeconds(1));
        });
  }

  @Test
  void machinesThatWereLostWithTheirWholeRackNeedNoTest() {
    SimulatedCluster.run(
        1,
        1,
        12,
        cluster -> {
          List<SimulatedServer> rack = Stream.of(0, 4, 8).map(cluster.servers::get).toList();
          rack.forEach(it -> it.node.pause());
          cluster.awaitRecovered(3);
          rack.forEach(it -> it.node.resume());
          cluster.await("they are back", () -> cluster.liveServers() == 12);
          cluster.sleep(ofSeconds(1));

          killAnother(cluster, 4);

          assertThat(shardsOfTheFirst(cluster)).isPositive();
        });
  }

  @Test
  void aDrainOfAllTheOthersDoesNotWaitForItsTest() {
    SimulatedCluster.run(
        1,
        1,
        SERVERS,
        cluster -> {
          for (int i = 0; i < 4; i++) {
            standStillUntilEvicted(cluster);
          }

          cluster.servers.subList(1, SERVERS).forEach(it -> cluster.submit(Ask.drain(it.name)));
          cluster.sleep(ofSeconds(15));

          assertThat(shardsOfTheFirst(cluster)).isEqualTo(cluster.status().getShards());
        });
  }

  @Test
  void oneThatWasOnlyRestartedNeedsNoTest() {
    SimulatedCluster.run(
        1,
        1,
        SERVERS,
        cluster -> {
          cluster.restartServer(0);
          cluster.awaitRecovered(1);
          cluster.await("it is back", () -> cluster.liveServers() == SERVERS);

          killAnother(cluster, 2);

          assertThat(shardsOfTheFirst(cluster)).isPositive();
        });
  }

  private static void standStillUntilEvicted(SimulatedCluster cluster) throws InterruptedException {
    SimulatedServer first = cluster.servers.getFirst();
    first.node.pause();
    cluster.await("it is evicted", () -> cluster.liveServers() < cluster.servers.size());
    first.node.resume();
    cluster.await("it is back", () -> cluster.liveServers() == cluster.servers.size());
    cluster.sleep(Duration.ofMillis(100));
  }

  private static void killAnother(SimulatedCluster cluster, int recoveries)
      throws InterruptedException {
    cluster.servers.getLast().node.kill();
    cluster.awaitRecovered(recoveries);
  }

  private static int shardsOfTheFirst(SimulatedCluster cluster) {
    return cluster.status().getServersList().stream()
        .filter(it -> it.getName().equals(cluster.servers.getFirst().name))
        .mapToInt(ServerStatus::getShards)
        .sum();
  }
}
