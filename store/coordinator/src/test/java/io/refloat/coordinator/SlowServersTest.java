package io.refloat.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.coordinator.world.SimulatedServer;
import io.refloat.protocol.admin.Operation;
import io.refloat.protocol.admin.ServerStatus;
import io.refloat.protocol.control.ShardCommand;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A server is judged against its median peer, and one that is briefly late loses nothing. */
class SlowServersTest {
  private static final long CREEPING = 100 << 10;

  /** Enough split keys for every heir to get some orphans. */
  private static final String WIDE =
      IntStream.range(0x100, 0x180).mapToObj(Character::toString).collect(Collectors.joining());

  @Test
  void aSlowRecoveryInWhichAllGetOnIsNotBegunAgain() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          List<SimulatedServer> heirs = cluster.servers.subList(1, 4);
          heirs.forEach(heir -> holdOpens(cluster, heir, Duration.ofSeconds(45), CREEPING));
          long lastEpoch = cluster.image().counters().epoch();
          cluster.servers.get(0).node.kill();

          assertThat(cluster.awaitRecovered(1)).isLessThan(Duration.ofSeconds(46));
          assertThat(cluster.image().counters().epoch()).isEqualTo(lastEpoch + 6);
        });
  }

  @Test
  void opensThatStandStillEverywhereAreBegunAgain() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          List<SimulatedServer> heirs = cluster.servers.subList(1, 4);
          heirs.forEach(heir -> holdOpens(cluster, heir, Duration.ofSeconds(45), 0));
          long lastEpoch = cluster.image().counters().epoch();
          cluster.servers.get(0).node.kill();

          cluster.sleep(Duration.ofSeconds(32));
          assertThat(cluster.image().counters().epoch()).isEqualTo(lastEpoch + 12);
        });
  }

  @Test
  void anHeirThatCrawlsOnAloneLosesItsOrphansAndIsSentTheirLogOnlyOnce() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          SimulatedServer slow = cluster.servers.get(1);
          holdOpens(cluster, slow, Duration.ofSeconds(50), CREEPING);
          cluster.servers.get(0).node.kill();
          cluster.sleep(Duration.ofSeconds(2));
          int told = slow.standIn().deadLogs.size();

          assertThat(cluster.awaitRecovered(1)).isLessThan(Duration.ofSeconds(5));
          assertThat(slow.standIn().deadLogs).hasSize(told).isNotEmpty();
        });
  }

  /** As when two racks are left, and one of them has a slow link. */
  @ParameterizedTest
  @CsvSource({"3, 1", "7, 3", "9, 4"})
  void evenHalfOfTheHeirsMayCreepAndCostOnlySeconds(int servers, int creeping) {
    SimulatedCluster.run(
        1,
        1,
        servers,
        cluster -> {
          cluster
              .servers
              .subList(1, 1 + creeping)
              .forEach(heir -> holdOpens(cluster, heir, Duration.ofMinutes(10), CREEPING));
          cluster.servers.get(0).node.kill();
          assertThat(cluster.awaitRecovered(1)).isLessThan(Duration.ofSeconds(7));
        });
  }

  @ParameterizedTest
  @CsvSource({"9, 7", "9, 6", "6, 4"})
  void ifMostHeirsCreepThoseThatHaveFinishedTakeOverInTime(int servers, int creeping) {
    SimulatedCluster.run(
        1,
        1,
        servers,
        cluster -> {
          cluster.complete(Ask.create("u", WIDE));
          cluster
              .servers
              .subList(1, 1 + creeping)
              .forEach(heir -> holdOpens(cluster, heir, Duration.ofMinutes(10), CREEPING));
          cluster.servers.get(0).node.kill();
          assertThat(cluster.awaitRecovered(1)).isLessThan(Duration.ofSeconds(30));
        });
  }

  @Test
  void aScoutThatNoServerCanOpenDoesNotKeepTheOthersWithHeirsThatCreep() {
    SimulatedCluster.run(
        1,
        1,
        9,
        cluster -> {
          cluster.complete(Ask.create("u", WIDE));
          cluster
              .servers
              .subList(1, 8)
              .forEach(heir -> holdOpens(cluster, heir, Duration.ofMinutes(10), CREEPING));
          cluster.servers.get(0).node.kill();
          cluster.sleep(Duration.ofSeconds(10));
          long lastEpoch = cluster.image().counters().epoch();
          var scout = new AtomicLong();
          Predicate<ShardCommand> isScout =
              it -> {
                if (!it.hasOpen() || it.getEpoch() <= lastEpoch) {
                  return false;
                }
                scout.compareAndSet(0, it.getShardId());
                return it.getShardId() == scout.get();
              };
          cluster.servers.forEach(server -> server.standIn().failing = isScout);

          Duration took =
              cluster.await("the rest are back", () -> cluster.status().getOfflineShards() == 1);

          assertThat(took).isLessThan(Duration.ofSeconds(25));
          cluster.servers.forEach(server -> server.standIn().failing = _ -> false);
          cluster.servers.forEach(server -> holdOpens(cluster, server, Duration.ZERO, 0));
        });
  }

  @Test
  void ifThoseThatHaveFinishedDoNoBetterOnlyOneShardIsBegunAgain() {
    SimulatedCluster.run(
        1,
        1,
        9,
        cluster -> {
          cluster.complete(Ask.create("u", WIDE));
          cluster
              .servers
              .subList(1, 8)
              .forEach(heir -> holdOpens(cluster, heir, Duration.ofSeconds(40), CREEPING));
          cluster.servers.get(0).node.kill();
          cluster.sleep(Duration.ofSeconds(10));
          holdOpens(cluster, cluster.servers.get(8), Duration.ofSeconds(30), CREEPING);
          long lastEpoch = cluster.image().counters().epoch();

          cluster.awaitRecovered(1);
          assertThat(cluster.image().counters().epoch()).isEqualTo(lastEpoch + 1);
        });
  }

  @Test
  void anHeirWithFarMoreToReplayThanItsPeersKeepsItsOrphans() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          holdOpens(cluster, cluster.servers.get(1), Duration.ofSeconds(21), 80 << 20);
          long lastEpoch = cluster.image().counters().epoch();
          cluster.servers.get(0).node.kill();
          assertThat(cluster.awaitRecovered(1)).isLessThan(Duration.ofSeconds(22));
          assertThat(cluster.image().counters().epoch()).isEqualTo(lastEpoch + 6);
        });
  }

  @Test
  void anHeirThatIsQuickButFarSlowerThanItsPeersLosesItsOrphans() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          holdOpens(cluster, cluster.servers.get(1), Duration.ofSeconds(50), 4 << 20);
          cluster
              .servers
              .subList(2, 4)
              .forEach(heir -> holdOpens(cluster, heir, Duration.ofSeconds(2), 100 << 20));
          cluster.servers.get(0).node.kill();
          assertThat(cluster.awaitRecovered(1)).isLessThan(Duration.ofSeconds(13));
        });
  }

  /** As when two have small heaps, and are full. Having few shards, they look the best. */
  @Test
  void twoServersThatCanOpenNothingDoNotKeepOrphansFromOneThatFailedForAMoment() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          SimulatedServer large = cluster.servers.get(3);
          for (char key = 'b'; key <= 'x'; key++) {
            SimulatedServer owner = cluster.ownerOf("" + key);
            if (!owner.equals(large) && !owner.equals(cluster.servers.get(0))) {
              cluster.complete(Ask.move("t", "" + key, large.name));
            }
          }
          cluster.servers.forEach(server -> server.standIn().failing = ShardCommand::hasOpen);
          cluster.servers.get(0).node.kill();
          cluster.sleep(Duration.ofSeconds(3));
          large.standIn().failing = _ -> false;

          assertThat(cluster.awaitRecovered(1)).isLessThan(Duration.ofSeconds(35));
        });
  }

  @Test
  void aServerThatIsLateForAMomentStillGetsItsShareOfANewTable() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          cluster.servers.get(0).node.pause();
          cluster.sleep(Duration.ofMillis(1_200));
          long create = cluster.submit(Ask.create("u", "bcdefghijklmnopqrstuvwx"));
          cluster.sleep(Duration.ofMillis(200));
          cluster.servers.get(0).node.resume();

          assertThat(cluster.awaitEnd(create).getState()).isEqualTo(Operation.State.COMPLETED);
          assertThat(cluster.status().getServersList())
              .extracting(ServerStatus::getShards)
              .containsOnly(12);
        });
  }

  @Test
  void aNewTableDoesNotWaitForAServerThatHasGoneForGood() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          cluster.silence(cluster.servers.get(0).node);
          cluster.sleep(Duration.ofMillis(1_200));
          long create = cluster.submit(Ask.create("u", "bcdefghijklmnopqrstuvwx"));
          assertThat(cluster.await("it ends", () -> cluster.operation(create).getEndedMicros() > 0))
              .isLessThan(Duration.ofSeconds(2));
        });
  }

  private static void holdOpens(
      SimulatedCluster cluster, SimulatedServer server, Duration time, long bytesPerSecond) {
    server.standIn().opensHeldUntil = cluster.simulation.elapsed().plus(time);
    server.standIn().bytesPerSecond = bytesPerSecond;
  }
}
