package io.refloat.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.coordinator.state.Assignment.Phase;
import io.refloat.coordinator.state.ClusterImage;
import io.refloat.coordinator.state.ShardState;
import io.refloat.coordinator.world.SimulatedServer;
import io.refloat.knownbug.KnownBug;
import io.refloat.protocol.admin.FlushTable;
import io.refloat.protocol.admin.ServerStatus;
import io.refloat.protocol.admin.SubmitRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard that kills the servers which open it is set apart, and innocent ones are not held up. */
class QuarantineTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aShardThatKillsEveryHeirSoonKillsOnlyServersThatHaveNothingElse(boolean coordinatorsDie) {
    SimulatedCluster.run(
        1,
        2,
        4,
        cluster -> {
          long poison = poison(cluster);
          var othersLost = new ArrayList<Long>();
          while (othersLost.size() < 8) {
            int victim = awaitHeir(cluster, poison);
            othersLost.add(cluster.servers.get(victim).standIn().shardsServed());
            cluster.restartServer(victim);
            if (coordinatorsDie) {
              cluster.restartCoordinator(cluster.coordinators.indexOf(cluster.active()));
            }
          }

          assertThat(othersLost.subList(ShardState.DEATHS_FOR_QUARANTINE, 8)).containsOnly(0L);
          cluster.await("only it is offline", () -> cluster.status().getOfflineShards() == 1);
          var shown = cluster.status().getQuarantinedList();
          assertThat(shown).hasSize(1).allMatch(it -> it.getId() == poison && it.getDeaths() >= 7);
          assertThat(shown.getFirst().getStart().toStringUtf8()).isEqualTo("m");

          cluster.world.stalling = _ -> false;
          cluster.await("it opens", () -> cluster.status().getOfflineShards() == 0);
          assertThat(cluster.status().getQuarantinedShards()).isZero();
        });
  }

  /** The drills' judge excuses this only after a status that lists a quarantined shard. */
  @Test
  void aShardLeavesTheServerThatItWasJustMovedToIfThatIsEmptiedForATrial() {
    SimulatedCluster.run(
        1,
        1,
        3,
        cluster -> {
          // Another shard shares its first crashes, or those might single it out one too soon.
          cluster.complete(Ask.move("t", "x", cluster.ownerOf("m").name));
          long poison = poison(cluster);
          for (int deaths = 1; deaths < ShardState.DEATHS_FOR_QUARANTINE; deaths++) {
            int heir = awaitHeir(cluster, poison);
            cluster.complete(Ask.move("t", "x", "s" + heir));
            cluster.restartServer(heir);
          }
          SimulatedServer last = cluster.servers.get(awaitHeir(cluster, poison));
          SimulatedServer target =
              cluster.servers.stream()
                  .filter(it -> !it.equals(last))
                  .min(Comparator.comparingLong(it -> it.standIn().shardsServed()))
                  .orElseThrow();
          cluster.complete(Ask.move("t", "a", "s" + cluster.servers.indexOf(target)));
          assertThat(cluster.ownerOf("a")).isSameAs(target);
          assertThat(cluster.status().getQuarantinedShards()).isZero();

          last.node.kill();
          cluster.await("it is missed", () -> cluster.liveServers() == 2);
          assertThat(cluster.status().getQuarantinedShards()).as("as soon as it is").isOne();
          assertThat(cluster.servers.get(awaitHeir(cluster, poison))).isSameAs(target);
          assertThat(cluster.ownerOf("a")).isNotSameAs(target);
          cluster.world.stalling = _ -> false;
          cluster.restartServer(cluster.servers.indexOf(target));
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 7, 8, 10})
  void ifNothingRestartsServersItSparesTheLastAndWaitsForANewOne(int servers) {
    SimulatedCluster.run(
        1,
        1,
        servers,
        cluster -> {
          long poison = poison(cluster);
          var othersLost = new ArrayList<Long>();
          int victim = 0;
          while (othersLost.size() < servers - 1) {
            victim = awaitHeir(cluster, poison);
            othersLost.add(cluster.servers.get(victim).standIn().shardsServed());
            cluster.servers.get(victim).node.kill();
          }
          assertThat(othersLost.subList(ShardState.DEATHS_FOR_QUARANTINE, servers - 1))
              .containsOnly(0L);
          cluster.sleep(Duration.ofMinutes(2));
          assertThat(shard(cluster.image(), poison).phase()).isEqualTo(Phase.CLOSED);
          assertThat(cluster.status().getOfflineShards()).isEqualTo(1);

          cluster.world.stalling = _ -> false;
          cluster.restartServer(victim);
          assertThat(cluster.awaitRecovered(1)).isLessThan(Duration.ofSeconds(2));
        });
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void twoCulpritsAreNotTriedOnTheLastTwoServersAtOnce(long seed) {
    SimulatedCluster.run(
        seed,
        1,
        4,
        cluster -> {
          var culprits =
              List.of(cluster.shardAt("c").getShardId(), cluster.shardAt("m").getShardId());
          cluster.world.stalling = command -> culprits.contains(command.getShardId());
          for (String key : "cmcmcmcmcmcmcmcmcmm".split("", 0)) {
            cluster.sleep(Duration.ofSeconds(1));
            long id = cluster.shardAt(key).getShardId();
            cluster.await("it is tried", () -> isOwned(cluster, id));
            cluster.restartServer(cluster.servers.indexOf(cluster.ownerOf(key)));
          }
          // From here on they are slow to kill, so that tries overlap, and the dead stay down.
          for (int seconds = 0; seconds < 300; seconds++) {
            cluster.sleep(Duration.ofSeconds(1));
            if (culprits.stream().allMatch(id -> isOwned(cluster, id))) {
              var victims = List.of(cluster.ownerOf("c"), cluster.ownerOf("m"));
              victims.stream().distinct().forEach(victim -> victim.node.kill());
            }
          }

          cluster.await("only they are offline", () -> cluster.status().getOfflineShards() == 2);
          cluster.world.stalling = _ -> false;
          IntStream.range(0, 4).forEach(cluster::restartServer);
        });
  }

  /**
   * Until the last server is given it, the coordinator sees just what it sees of the harmless shard
   * below, with five servers and four deaths. So one of the two tests must fail.
   */
  @Test
  @KnownBug(id = "K27", failsWith = "the last server is spared")
  void evenAmongSixServersACulpritSparesTheLast() {
    SimulatedCluster.run(
        1,
        1,
        6,
        cluster -> {
          long id = cluster.shardAt("m").getShardId();
          cluster.world.stalling = command -> command.getShardId() == id;
          var first = cluster.ownerOf("m");
          first.node.kill();
          int left = cluster.servers.size() - 1;
          for (int seconds = 0; seconds < 120; seconds++) {
            cluster.sleep(Duration.ofSeconds(1));
            if (isOwned(cluster, id)) {
              cluster.ownerOf("m").node.kill();
              assertThat(--left).as("the last server is spared").isPositive();
            }
          }

          assertThat(cluster.status().getOfflineShards()).isOne();
          cluster.world.stalling = _ -> false;
          cluster.restartServer(cluster.servers.indexOf(first));
        });
  }

  /** It looks just like the culprit for which the last server is spared. */
  @Test
  @KnownBug(id = "K27", failsWith = "[until 6 servers are recovered]")
  void aHarmlessShardIsBackInTimeEvenIfFiveHeirsCrashAndOnlyOneServerIsLeft() {
    aHarmlessShardWhoseHeirsCrashAndStayDownIsBackInTime(6, 5, false);
  }

  @Test
  @KnownBug(id = "K27", failsWith = "[until 8 servers are recovered]")
  void aHarmlessShardIsBackInTimeEvenIfSevenHeirsCrashAndOnlyOneServerIsLeft() {
    aHarmlessShardWhoseHeirsCrashAndStayDownIsBackInTime(8, 7, false);
  }

  @ParameterizedTest
  @CsvSource({
    "4, 3, false",
    "5, 3, true",
    "5, 4, false",
    "8, 5, false",
    "8, 6, false",
    "14, 11, false",
    "14, 12, false"
  })
  void aHarmlessShardWhoseHeirsCrashAndStayDownIsBackInTime(
      int servers, int deaths, boolean oneIsDrained) {
    SimulatedCluster.run(
        1,
        1,
        servers,
        cluster -> {
          if (oneIsDrained) {
            cluster.complete(Ask.drain(cluster.otherThan(cluster.ownerOf("m")).name));
          }
          long id = poison(cluster);
          for (int death = 0; death < deaths; death++) {
            cluster.servers.get(awaitHeir(cluster, id)).node.kill();
          }

          cluster.world.stalling = _ -> false;
          assertThat(cluster.awaitRecovered(deaths + 1)).isLessThan(Duration.ofSeconds(25));
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void inALargeClusterACulpritTakesABoundedNumberOfServers(boolean opens) {
    SimulatedCluster.run(
        1,
        1,
        20,
        cluster -> {
          long id = opens ? cluster.shardAt("m").getShardId() : poison(cluster);
          var victims = new ArrayList<Integer>();
          for (int seconds = 0; seconds < 180; seconds++) {
            cluster.sleep(Duration.ofSeconds(1));
            if (isOwned(cluster, id)) {
              victims.add(cluster.servers.indexOf(cluster.ownerOf("m")));
              cluster.servers.get(victims.getLast()).node.kill();
            }
          }

          assertThat(victims).hasSize(13);
          assertThat(cluster.status().getOfflineShards()).isOne();
          assertThat(cluster.status().getQuarantinedShards()).isOne();
          cluster.world.stalling = _ -> false;
          cluster.restartServer(victims.getFirst());
          assertThat(cluster.awaitRecovered(13)).isLessThan(Duration.ofSeconds(2));
        });
  }

  @Test
  void takeoversDoNotBeginASuspectsWaitAgain() {
    SimulatedCluster.run(
        1,
        2,
        5,
        cluster -> {
          long id = poison(cluster);
          for (int death = 0; death < 4; death++) {
            cluster.servers.get(awaitHeir(cluster, id)).node.kill();
          }

          cluster.world.stalling = _ -> false;
          for (int seconds = 0; seconds < 25; seconds += 5) {
            cluster.restartCoordinator(cluster.coordinators.indexOf(cluster.active()));
            cluster.sleep(Duration.ofSeconds(5));
          }
          assertThat(cluster.status().getOfflineShards()).isZero();
        });
  }

  /** As with a bad release, or too small a heap, under a supervisor that restarts what dies. */
  @Test
  void whenALoopOfCrashesHasBeenCuredAllShardsAreBackInTime() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          cluster.world.stalling = _ -> true;
          IntStream.range(0, 4).forEach(cluster::restartServer);
          for (int seconds = 0; seconds < 300; seconds += 2) {
            cluster.sleep(Duration.ofSeconds(2));
            if (cluster.image().shards().stream().anyMatch(it -> it.phase() == Phase.OPENING)) {
              IntStream.range(0, 4).forEach(cluster::restartServer);
            }
          }

          cluster.world.stalling = _ -> false;
          IntStream.range(0, 4).forEach(cluster::restartServer);
          assertThat(cluster.awaitRecovered(1)).isLessThan(Duration.ofSeconds(25));
        });
  }

  @Test
  void twoSuspectsOnTheLastServerCloseNeitherEachOtherNorItsOtherShards() {
    SimulatedCluster.run(
        1,
        1,
        12,
        cluster -> {
          int deaths = 0;
          for (String key : List.of("m", "m", "m", "c", "c")) {
            cluster.ownerOf(key).node.kill();
            cluster.awaitRecovered(++deaths);
          }
          var first = cluster.ownerOf("c");
          var second = cluster.ownerOf("m");
          List<String> others =
              cluster.status().getServersList().stream()
                  .filter(server -> server.getState() == ServerStatus.State.LIVE)
                  .map(ServerStatus::getName)
                  .filter(name -> !name.equals(first.name) && !name.equals(second.name))
                  .toList();
          for (String key : "abdefghijklnopqrstuvwx".split("", 0)) {
            cluster.complete(Ask.move("t", key, others.getFirst()));
          }
          for (String name : others.subList(1, others.size())) {
            cluster.complete(Ask.drain(name));
          }
          long epoch = cluster.shardAt("a").getEpoch();
          // The second is late, and so no host, when the first dies; and is evicted after that.
          cluster.silence(second.node);
          cluster.sleep(Duration.ofMillis(1_200));
          first.node.kill();

          cluster.sleep(Duration.ofSeconds(15));
          assertThat(cluster.status().getQuarantinedShards()).isEqualTo(2);
          assertThat(cluster.ownerOf("a").standIn().shardsServed()).isEqualTo(24);
          cluster.sleep(Duration.ofSeconds(30));
          assertThat(cluster.shardAt("a").getEpoch()).isEqualTo(epoch);
        });
  }

  /** With two servers a dead one's shards are never scattered, so none stands out. */
  @Test
  @KnownBug(id = "K27", failsWith = "expected: 1L but was")
  void evenWithTwoServersAShardThatKillsThemAfterItHasOpenedSoonKillsThemAlone() {
    SimulatedCluster.run(
        1,
        1,
        2,
        cluster -> {
          for (int deaths = 1; deaths <= 10; deaths++) {
            var victim = cluster.ownerOf("m");
            victim.node.kill();
            cluster.awaitRecovered(deaths);
            cluster.restartServer(cluster.servers.indexOf(victim));
            cluster.sleep(Duration.ofSeconds(5));
          }

          assertThat(cluster.ownerOf("m").standIn().shardsServed()).isOne();
        });
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void everyEmptyServerGetsATurn(long seed) {
    SimulatedCluster.run(
        seed,
        1,
        4,
        cluster -> {
          long poison = poison(cluster);
          for (int deaths = 0; deaths < 4; deaths++) {
            cluster.restartServer(awaitHeir(cluster, poison));
          }
          List<Integer> empty = emptyAllButOneServer(cluster);
          var tried = new ArrayList<Integer>();
          while (tried.size() < empty.size()) {
            tried.add(awaitHeir(cluster, poison));
            cluster.restartServer(tried.getLast());
          }

          assertThat(tried).containsExactlyInAnyOrderElementsOf(empty);
          cluster.world.stalling = _ -> false;
        });
  }

  @Test
  void theTableOfAQuarantinedShardCanBeDropped() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          long poison = poison(cluster);
          for (int deaths = 0; deaths < 4; deaths++) {
            cluster.restartServer(awaitHeir(cluster, poison));
          }
          cluster.world.stalling = it -> it.getShardId() == poison && !it.hasClose();
          cluster.complete(Ask.drop("t"));
          assertThat(cluster.status().getQuarantinedShards()).isZero();
        });
  }

  @Test
  void heirsThatDieAfterTheyHaveOpenedTheirShardsMakeNoSuspect() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          for (int deaths = 1; deaths <= 6; deaths++) {
            cluster.restartServer(cluster.servers.indexOf(cluster.ownerOf("m")));
            assertThat(cluster.awaitRecovered(deaths)).isLessThan(Duration.ofSeconds(1));
            assertThat(
                    shard(cluster.image(), cluster.shardAt("m").getShardId())
                        .assignment()
                        .deathsWhileOpening())
                .isZero();
          }
        });
  }

  @ParameterizedTest
  @CsvSource({"1, 3", "1, 7", "2, 4", "4, 3", "4, 5", "4, 7"})
  void afterPowerCutsInARowAllShardsAreSuspectsAndBackWithinSeconds(int servers, int cuts) {
    SimulatedCluster.run(
        1,
        1,
        servers,
        cluster -> {
          cluster.world.stalling = _ -> true;
          for (int cut = 0; cut <= cuts; cut++) {
            IntStream.range(0, servers).forEach(cluster::restartServer);
            cluster.sleep(Duration.ofSeconds(2));
          }
          assertThat(cluster.status().getQuarantinedShards()).isEqualTo(24);

          cluster.world.stalling = _ -> false;
          assertThat(cluster.awaitRecovered(1)).isLessThan(Duration.ofSeconds(10));
        });
  }

  @Test
  void evictionsOfServersThatDidNotDieMakeNoSuspect() {
    SimulatedCluster.run(
        1,
        1,
        7,
        cluster -> {
          long id = poison(cluster);
          for (int evictions = 0; evictions < 5; evictions++) {
            var heir = cluster.servers.get(awaitHeir(cluster, id));
            long incarnation = heir.standIn().incarnation;
            if (evictions % 2 == 0) {
              heir.node.pause();
            } else {
              heir.logStalled = Duration.ofMinutes(1);
            }
            cluster.await(
                "it is evicted", () -> shard(cluster.image(), id).server().value() != incarnation);
            heir.logStalled = Duration.ZERO;
            assertThat(cluster.status().getQuarantinedShards()).isZero();
          }

          cluster.world.stalling = _ -> false;
          assertThat(cluster.awaitRecovered(1)).isLessThan(Duration.ofSeconds(10));
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aShardThatKillsItsServersAfterItHasOpenedSoonKillsThemAlone(boolean coordinatorsDie) {
    SimulatedCluster.run(
        1,
        2,
        4,
        cluster -> {
          var othersLost = new ArrayList<Long>();
          for (int deaths = 1; deaths <= 10; deaths++) {
            var victim = cluster.ownerOf("m");
            othersLost.add(victim.standIn().shardsServed() - 1);
            cluster.restartServer(cluster.servers.indexOf(victim));
            assertThat(cluster.awaitRecovered(deaths)).isLessThan(Duration.ofSeconds(5));
            if (coordinatorsDie) {
              cluster.restartCoordinator(cluster.coordinators.indexOf(cluster.active()));
            }
            cluster.sleep(Duration.ofSeconds(5));
          }

          assertThat(othersLost.subList(5, 10)).containsOnly(0L);
          assertThat(cluster.status().getQuarantinedList())
              .singleElement()
              .matches(it -> it.getStart().toStringUtf8().equals("m") && it.getDeaths() == 10);

          cluster.sleep(Duration.ofMinutes(1));
          assertThat(cluster.status().getQuarantinedShards()).as("before its first flush").isOne();
          cluster.complete(
              SubmitRequest.newBuilder()
                  .setTable("t")
                  .setFlushTable(FlushTable.getDefaultInstance()));
          cluster.await("it is cleared", () -> cluster.status().getQuarantinedShards() == 0);
        });
  }

  @Test
  void aShardThatOpensIsKeptOfflineOnlyForSecondsThoughServersDieUnderItUntilOneIsLeft() {
    SimulatedCluster.run(
        1,
        1,
        8,
        cluster -> {
          for (int deaths = 1; deaths < 8; deaths++) {
            cluster.ownerOf("m").node.kill();
            assertThat(cluster.awaitRecovered(deaths)).isLessThan(Duration.ofSeconds(15));
          }
        });
  }

  /**
   * Returns the others. They stay away until the one has all sound shards, since any that came back
   * sooner would be given some.
   */
  private static List<Integer> emptyAllButOneServer(SimulatedCluster cluster)
      throws InterruptedException {
    cluster.await("only one is offline", () -> cluster.status().getOfflineShards() == 1);
    var keeper = cluster.ownerOf("a");
    List<Integer> others =
        IntStream.range(0, 4).filter(it -> cluster.servers.get(it) != keeper).boxed().toList();
    others.forEach(it -> cluster.servers.get(it).node.kill());
    cluster.await("one server has the rest", () -> keeper.standIn().shardsServed() == 23);
    others.forEach(cluster::restartServer);
    return others;
  }

  /** Kills the owner of a shard whose opens never end from now on. */
  private static long poison(SimulatedCluster cluster) {
    long id = cluster.shardAt("m").getShardId();
    cluster.world.stalling = command -> command.getShardId() == id;
    cluster.restartServer(cluster.servers.indexOf(cluster.ownerOf("m")));
    return id;
  }

  /** Returns the index of the next server to be given the shard, once it has had it for a while. */
  private static int awaitHeir(SimulatedCluster cluster, long id) throws InterruptedException {
    cluster.sleep(Duration.ofMillis(500));
    cluster.await("it is tried", () -> shard(cluster.image(), id).phase() == Phase.OPENING);
    cluster.sleep(Duration.ofSeconds(1));
    return cluster.servers.indexOf(cluster.ownerOf("m"));
  }

  private static boolean isOwned(SimulatedCluster cluster, long id) {
    return shard(cluster.image(), id).assignment().hasLivingOwner();
  }

  private static ShardState shard(ClusterImage image, long id) {
    return image.shards().stream().filter(it -> it.id().value() == id).findAny().orElseThrow();
  }
}
