package io.refloat.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.coordinator.world.StandIn;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** After a power cut one server is back long before the rest, and is given all 150 shards. */
class LateServersTest {
  private static final int SERVERS = 5;
  private static final Duration HEAD_START = Duration.ofSeconds(15);
  private static final String SPLITS =
      IntStream.range(0, 125)
          .mapToObj(i -> Character.toString(0x100 + i))
          .collect(Collectors.joining());

  /** Alone it would need 105 s, and it is no straggler. */
  @ParameterizedTest
  @CsvSource({"0, false", "2500, false", "0, true"})
  void thoseThatComeLaterTakeWhatTheFirstHasYetToOpen(int millisApart, boolean newCoordinator) {
    afterAPowerCut(
        Duration.ofMillis(700),
        cluster -> {
          Duration start = cluster.simulation.elapsed().minus(HEAD_START);
          if (newCoordinator) {
            cluster.restartCoordinator(0);
          }
          for (int i = 1; i < SERVERS; i++) {
            restart(cluster, i, Duration.ofMillis(700));
            cluster.sleep(Duration.ofMillis(millisApart));
          }

          cluster.awaitRecovered(SERVERS);

          assertThat(cluster.simulation.elapsed().minus(start)).isLessThan(Duration.ofSeconds(55));
        });
  }

  /** Its share is 30, and some 70 serve there already. More would only add to its overload. */
  @Test
  void whatTheFirstHasOpenedCountsTowardsItsShare() {
    afterAPowerCut(
        Duration.ofMillis(200),
        cluster -> {
          for (int i = 1; i < SERVERS; i++) {
            restart(cluster, i, Duration.ofMillis(200));
          }

          cluster.awaitRecovered(SERVERS);

          assertThat(cluster.shardCounts().getFirst()).isLessThan(85);
        });
  }

  @Test
  void theFirstStillOpensAllInTheEndIfTheOthersCanOpenNothing() {
    afterAPowerCut(
        Duration.ofMillis(300),
        cluster -> {
          for (int i = 1; i < SERVERS; i++) {
            cluster.restartServer(i);
            cluster.servers.get(i).onJoining = it -> it.failing = command -> command.hasOpen();
          }

          assertThat(cluster.awaitRecovered(SERVERS).plus(HEAD_START))
              .isLessThan(Duration.ofSeconds(55));
        });
  }

  /** As on slow storage: each open takes long, and none waits for another. */
  @ParameterizedTest
  @ValueSource(ints = {0, 10})
  void opensThatAllGetOnSideBySideAreNotBegunAgain(int secondsApart) {
    afterAPowerCut(
        it -> {
          it.opensHeldUntil = Duration.ofSeconds(35);
          it.bytesPerSecond = 80 << 20;
        },
        cluster -> {
          long lastEpoch = cluster.image().counters().epoch();
          cluster.world.stalling =
              open ->
                  open.getShardId() % 2 == 0
                      && cluster.simulation.elapsed().toSeconds() < 35 + secondsApart;
          IntStream.range(1, SERVERS).forEach(cluster::restartServer);
          cluster.awaitRecovered(SERVERS);

          assertThat(cluster.image().counters().epoch()).isEqualTo(lastEpoch);
        });
  }

  /** Storage is as slow for the peer, whose open has taken little time only because it is young. */
  @Test
  void norAreTheyOnceAPeerHasBegunAnOpenOfItsOwn() {
    Consumer<StandIn> onSlowStorage =
        it -> {
          it.opensHeldUntil = Duration.ofSeconds(21);
          it.bytesPerSecond = 100 << 10;
        };
    afterAPowerCut(
        onSlowStorage,
        cluster -> {
          long lastEpoch = cluster.image().counters().epoch();
          for (int i = 1; i < SERVERS; i++) {
            cluster.restartServer(i);
            cluster.servers.get(i).onJoining = onSlowStorage;
          }
          cluster.sleep(Duration.ofSeconds(1));
          cluster.complete(Ask.create("v", ""));
          cluster.awaitRecovered(SERVERS);

          assertThat(cluster.image().counters().epoch()).isEqualTo(lastEpoch + 1);
        });
  }

  private static void afterAPowerCut(Duration eachOpen, SimulatedCluster.Script script) {
    afterAPowerCut(openingInTurn(eachOpen), script);
  }

  private static void afterAPowerCut(Consumer<StandIn> first, SimulatedCluster.Script script) {
    SimulatedCluster.run(
        1,
        1,
        SERVERS,
        cluster -> {
          cluster.complete(Ask.create("u", SPLITS));
          cluster.servers.forEach(server -> server.node.kill());
          cluster.restartCoordinator(0);
          cluster.restartServer(0);
          cluster.servers.getFirst().onJoining = first;
          cluster.sleep(HEAD_START);
          assertThat(cluster.shardCounts().getFirst()).isEqualTo(150);
          script.run(cluster);
        });
  }

  private static void restart(SimulatedCluster cluster, int server, Duration eachOpen) {
    cluster.restartServer(server);
    cluster.servers.get(server).onJoining = openingInTurn(eachOpen);
  }

  private static Consumer<StandIn> openingInTurn(Duration eachOpen) {
    return it -> {
      it.eachOpenTakes = eachOpen;
      it.bytesPerSecond = 80 << 20;
    };
  }
}
