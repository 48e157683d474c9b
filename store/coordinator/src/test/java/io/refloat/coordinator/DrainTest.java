package io.refloat.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.refloat.coordinator.world.SimulatedServer;
import io.refloat.knownbug.KnownBug;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.admin.CancelRequest;
import io.refloat.protocol.admin.Operation;
import io.refloat.protocol.control.ShardCommand;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DrainTest {
  @Test
  void aDrainedServerGetsNoShardFromAnybodyUntilItIsUndrained() {
    SimulatedCluster.run(
        1,
        2,
        4,
        cluster -> {
          cluster.complete(Ask.drain("s0"));
          assertThat(cluster.shardCounts()).containsExactly(0, 8, 8, 8);
          assertThat(cluster.unasked())
              .hasSize(6)
              .allMatch(it -> it.getSubmitter().equals("cluster (drain)"));

          cluster.restartCoordinator(cluster.coordinators.indexOf(cluster.active()));
          cluster.complete(Ask.create("u", "bcd"));
          cluster.servers.get(1).node.kill();
          cluster.awaitRecovered(1);
          cluster.sleep(Duration.ofMinutes(1));
          assertThat(cluster.shardCounts().getFirst()).isZero();
          assertThat(cluster.unasked()).hasSize(6);
          assertThatThrownBy(() -> cluster.submit(Ask.move("t", "a", "s0")))
              .hasMessageContaining("is drained");

          cluster.complete(Ask.undrain("s0"));
          cluster.await("it has its share", () -> cluster.shardCounts().getFirst() >= 9);
        });
  }

  @Test
  void aRestartEndsADrainAndAnEvictionDoesNot() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          cluster.complete(Ask.drain("s0"));
          cluster.servers.getFirst().mute = true;
          cluster.awaitRecovered(1);
          cluster.servers.getFirst().mute = false;
          cluster.await("it has joined again", () -> cluster.liveServers() == 4);
          assertThat(cluster.status().getServers(0).getDrained()).isTrue();

          cluster.restartServer(0);
          cluster.await("it has its share", () -> cluster.shardCounts().getFirst() == 6);
        });
  }

  @Test
  void aDrainedServerIsBetterThanNoneAndIsEmptiedAgain() {
    SimulatedCluster.run(
        1,
        1,
        2,
        cluster -> {
          cluster.complete(Ask.balancing(false));
          cluster.complete(Ask.drain("s0"));
          assertThatThrownBy(() -> cluster.submit(Ask.drain("s1")))
              .hasMessageContaining("no other server");

          cluster.servers.get(1).node.kill();
          cluster.awaitRecovered(1);
          assertThat(cluster.shardCounts()).containsExactly(24, 0);
          cluster.restartServer(1);
          cluster.await("it is empty again", () -> cluster.shardCounts().equals(List.of(0, 24)));
        });
  }

  @Test
  void aDrainWhoseOnlyTargetIsFullLeavesNoShardOfflineAndEndsOnceThereIsRoom() {
    SimulatedCluster.run(
        1,
        1,
        2,
        cluster -> {
          cluster.servers.get(1).standIn().failing = ShardCommand::hasOpen;
          long drain = cluster.submit(Ask.drain("s0"));

          int secondsOffline = 0;
          for (int second = 0; second < 180; second++) {
            cluster.sleep(Duration.ofSeconds(1));
            secondsOffline += cluster.status().getOfflineShards() == 0 ? 0 : 1;
          }
          assertThat(secondsOffline).isLessThan(60);

          cluster.servers.get(1).standIn().failing = _ -> false;
          assertThat(cluster.awaitEnd(drain).getState()).isEqualTo(Operation.State.COMPLETED);
        });
  }

  @Test
  void aServerWhoseDrainIsCompleteGetsNoShardThatAnotherFailsToOpen() {
    aDrainedServerStaysEmptyWhileAnotherFailsToOpen(30);
  }

  @Test
  @KnownBug(id = "C35", failsWith = "shards on the drained one")
  void norAfterAMinute() {
    aDrainedServerStaysEmptyWhileAnotherFailsToOpen(60);
  }

  private static void aDrainedServerStaysEmptyWhileAnotherFailsToOpen(int seconds) {
    SimulatedCluster.run(
        1,
        1,
        3,
        cluster -> {
          cluster.complete(Ask.drain("s0"));
          cluster.servers.get(1).standIn().failing = ShardCommand::hasOpen;
          cluster.servers.get(2).node.kill();

          for (int second = 0; second < seconds; second++) {
            cluster.sleep(Duration.ofSeconds(1));
            assertThat(cluster.shardCounts().getFirst()).as("shards on the drained one").isZero();
          }
          cluster.servers.get(1).standIn().failing = _ -> false;
        });
  }

  @ParameterizedTest
  @CsvSource({"3, true, 2", "3, false, 45", "8, false, 45"})
  void noShardStaysOfflineForAMinuteBesideADrainedServerThatCanOpenIt(
      int servers, boolean othersAreFull, int seconds) {
    SimulatedCluster.run(
        1,
        1,
        servers,
        cluster -> {
          cluster.complete(Ask.balancing(false));
          cluster.complete(Ask.drain("s0"));
          for (SimulatedServer other : cluster.servers.subList(1, servers)) {
            other.standIn().failing = ShardCommand::hasOpen;
            other.standIn().isFull = othersAreFull;
          }
          cluster.servers.getLast().node.kill();

          assertThat(cluster.awaitRecovered(1)).isLessThan(Duration.ofSeconds(seconds));
          for (SimulatedServer other : cluster.servers) {
            other.standIn().failing = _ -> false;
            other.standIn().isFull = false;
          }
          cluster.await("it is empty again", () -> cluster.shardCounts().getFirst() == 0);
        });
  }

  @Test
  void shardsThatOnlyADrainedServerCouldOpenAreNotOfflineAsLongAgainForEachTryToEmptyIt() {
    SimulatedCluster.run(
        1,
        1,
        3,
        cluster -> {
          cluster.complete(Ask.balancing(false));
          cluster.complete(Ask.drain("s0"));
          cluster.servers.get(1).standIn().failing = ShardCommand::hasOpen;
          cluster.servers.get(2).node.kill();
          cluster.sleep(Duration.ofSeconds(45));

          for (int look = 0; look < 60; look++) {
            assertThat(cluster.await("all serve", () -> cluster.status().getOfflineShards() == 0))
                .isLessThan(Duration.ofSeconds(5));
            cluster.sleep(Duration.ofSeconds(1));
          }
          cluster.servers.get(1).standIn().failing = _ -> false;
          cluster.await("it is empty again", () -> cluster.shardCounts().getFirst() == 0);
        });
  }

  @Test
  void aDrainedServerGetsNoOrphansWhileTheOnlyOtherIsLateForAMoment() {
    SimulatedCluster.run(
        1,
        1,
        3,
        cluster -> {
          cluster.complete(Ask.drain("s0"));
          cluster.servers.get(1).node.pause();
          cluster.sleep(Duration.ofMillis(1_200));
          cluster.servers.get(2).node.kill();
          cluster.sleep(Duration.ofMillis(300));
          assertThat(cluster.shardCounts().getFirst()).isZero();

          cluster.servers.get(1).node.resume();
          assertThat(cluster.awaitRecovered(1)).isLessThan(Duration.ofSeconds(1));
        });
  }

  @Test
  void aDrainThatAHeldTableKeepsPastItsDeadlineIsUndone() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          cluster.complete(Ask.create("u", "bcdefgh"));
          List<Integer> before = cluster.shardCounts();
          cluster.submit(Ask.hold("u").setDeadlineMillis(20_000));
          long drain = cluster.submit(Ask.drain("s0").setDeadlineMillis(10_000));
          cluster.await(
              "only the held shards are left", () -> cluster.shardCounts().getFirst() == 2);

          assertThat(cluster.awaitEnd(drain).getState()).isEqualTo(Operation.State.ROLLED_BACK);
          assertThat(cluster.shardCounts().getFirst()).isEqualTo(before.getFirst());
          assertThat(cluster.status().getServers(0).getDrained()).isFalse();
        });
  }

  /**
   * The cluster's own checks, at the end of the run, find any write lost and any work left half
   * done.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void drainsEndWhateverElseHappensMeanwhile(int seed) {
    SimulatedCluster.run(
        seed,
        2,
        5,
        cluster -> {
          var random = new Random(seed);
          long lastDrain = cluster.submit(Ask.drain("s0"));
          for (int i = 0; i < 60; i++) {
            cluster.sleep(Duration.ofMillis(random.nextInt(400)));
            int server = random.nextInt(5);
            String key = (char) ('a' + random.nextInt(24)) + "m";
            try {
              switch (random.nextInt(8)) {
                case 0, 1 -> lastDrain = cluster.submit(Ask.drain("s" + server));
                case 2 ->
                    cluster.call(
                        AdminGrpc.getCancelMethod(),
                        CancelRequest.newBuilder().setId(lastDrain).build());
                case 3 -> cluster.submit(Ask.undrain("s" + server));
                case 4 -> cluster.restartServer(server);
                case 5 -> cluster.restartCoordinator(random.nextInt(2));
                case 6 -> cluster.submit(Ask.split("t", key));
                default -> cluster.submit(Ask.merge("t", key));
              }
            } catch (StatusRuntimeException refused) {
              assertThat(refused.getStatus().getCode())
                  .isIn(Status.Code.INVALID_ARGUMENT, Status.Code.NOT_FOUND);
            }
          }
          cluster.restartServer(0);
          cluster.complete(Ask.balancing(false));
          cluster.await(
              "the drained are empty",
              () ->
                  cluster.status().getServersList().stream()
                      .noneMatch(it -> it.getDrained() && it.getShards() > 0));
        });
  }
}
