package io.refloat.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.admin.CancelRequest;
import io.refloat.protocol.control.ShardCommand;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With the shipped settings, in virtual time. Four servers begin with six shards each. */
class BalancerTest {
  private static final List<Integer> EVEN = List.of(6, 6, 6, 6);

  @Test
  void aServerThatReturnsGetsItsShareWithNoNeedlessMoveThoughTheCoordinatorDies() {
    SimulatedCluster.run(
        1,
        2,
        4,
        cluster -> {
          loseAndBringBack(cluster, 0, 1);
          cluster.await("the first move", () -> !cluster.unasked().isEmpty());
          cluster.restartCoordinator(cluster.coordinators.indexOf(cluster.active()));
          cluster.await("all have their share", () -> cluster.shardCounts().equals(EVEN));
          cluster.sleep(Duration.ofMinutes(1));

          assertThat(cluster.unasked())
              .hasSize(6)
              .allMatch(it -> it.getSubmitter().equals("cluster (balance)"));
        });
  }

  @Test
  void slowSyncsPutItOffForAMinuteAndThatIsShown() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          cluster.servers.forEach(server -> server.logStalled = Duration.ofMillis(70));
          loseAndBringBack(cluster, 0, 1);

          cluster.sleep(Duration.ofSeconds(50));
          assertThat(cluster.unasked()).isEmpty();
          var shown = cluster.status().getAutomationsList();

          cluster.await("all have their share", () -> cluster.shardCounts().equals(EVEN));
          assertThat(shown).allMatch(it -> it.getWaitsFor().equals("a backlog"));
          assertThat(cluster.status().getAutomationsList())
              .allMatch(it -> it.getWaitsFor().isEmpty());
        });
  }

  /** Each stall begins just as a calm round has let the first move start. */
  @Test
  void aBacklogThatComesAndGoesPutsItOffForOneMinuteInAll() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          for (int table = 0; table < 8; table++) {
            cluster.complete(Ask.create("u" + table, "bcdefghijklmnopqrstuvwx"));
          }
          loseAndBringBack(cluster, 0, 1);
          cluster.await("the first move", () -> !cluster.unasked().isEmpty());

          for (int stalls = 0; stalls < 5; stalls++) {
            cluster.servers.forEach(server -> server.logStalled = Duration.ofMillis(500));
            cluster.sleep(Duration.ofSeconds(1));
            cluster.servers.forEach(server -> server.logStalled = Duration.ZERO);
            cluster.sleep(Duration.ofSeconds(19));
          }

          assertThat(cluster.shardCounts().getFirst()).isGreaterThanOrEqualTo(52);
        });
  }

  @Test
  void switchingItOffOutlastsARestart() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          cluster.complete(Ask.balancing(false));
          cluster.restartCoordinator(0);
          loseAndBringBack(cluster, 0, 1);
          cluster.sleep(Duration.ofMinutes(1));
          assertThat(cluster.unasked()).isEmpty();

          cluster.complete(Ask.balancing(true));
          cluster.await("all have their share", () -> cluster.shardCounts().equals(EVEN));
        });
  }

  @Test
  void nothingIsMovedDuringARecovery() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          loseAndBringBack(cluster, 0, 1);
          cluster.sleep(Duration.ofSeconds(20));
          long orphan =
              SimulatedCluster.shardsIn(cluster.map("t")).stream()
                  .filter(it -> it.getIncarnation() == cluster.servers.get(1).standIn().incarnation)
                  .findFirst()
                  .orElseThrow()
                  .getShardId();
          cluster.world.stalling = it -> it.getShardId() == orphan && !it.hasClose();
          cluster.servers.get(1).node.kill();
          cluster.restartServer(1);
          cluster.sleep(Duration.ofSeconds(55));
          assertThat(cluster.unasked()).isEmpty();

          cluster.world.stalling = _ -> false;
          cluster.sleep(Duration.ofSeconds(30));
          cluster.await("all have their share", () -> cluster.shardCounts().equals(EVEN));
        });
  }

  @Test
  void aServerThatKeepsDyingIsGivenShardsOnlyOnce() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          cluster.sleep(Duration.ofSeconds(10));
          for (int deaths = 1; deaths <= 4; deaths++) {
            loseAndBringBack(cluster, 0, deaths);
            cluster.sleep(Duration.ofSeconds(50));
          }

          assertThat(cluster.unasked()).hasSize(6);
        });
  }

  @Test
  void aServerThatCannotOpenShardsIsTriedEverMoreSeldom() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          loseAndBringBack(cluster, 0, 1);
          cluster.servers.getFirst().standIn().failing = ShardCommand::hasOpen;
          cluster.sleep(Duration.ofMinutes(3));

          assertThat(cluster.unasked()).hasSizeBetween(1, 3);
        });
  }

  @Test
  void aHeldTableIsLeftAloneAndHoldsUpNoOther() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          cluster.complete(Ask.create("u", "bcdefghijklmnopqrstuvwx"));
          long hold = cluster.submit(Ask.hold("t"));
          loseAndBringBack(cluster, 0, 1);
          cluster.await("it has its share of u", () -> cluster.shardCounts().getFirst() >= 6);

          assertThat(cluster.unasked()).allMatch(it -> it.getDescription().contains("of u at"));
          cluster.call(AdminGrpc.getCancelMethod(), CancelRequest.newBuilder().setId(hold).build());
        });
  }

  @Test
  void whatAnOperatorHasJustMovedStays() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          List<String> keys =
              "abcdefghijklmnopqrstuvwx"
                  .chars()
                  .mapToObj(Character::toString)
                  .filter(key -> !cluster.ownerOf(key).name.equals("s0"))
                  .limit(8)
                  .toList();
          for (String key : keys) {
            cluster.complete(Ask.move("t", key, "s0"));
          }
          cluster.sleep(Duration.ofMinutes(1));

          assertThat(keys).allMatch(key -> cluster.ownerOf(key).name.equals("s0"));
          assertThat(cluster.shardCounts().getFirst()).isEqualTo(8);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20, 300})
  void aColdStartPlacesEvenlyWithNoMove(int millisBetweenServers) {
    SimulatedCluster.run(
        1,
        1,
        12,
        cluster -> {
          var create = Ask.create("wide", "");
          IntStream.range(1, 342)
              .forEach(
                  i ->
                      create
                          .getCreateTableBuilder()
                          .addSplitKeys(
                              ByteString.copyFrom(
                                  new byte[] {(byte) ('a' + i / 20), (byte) ('a' + i % 20)})));
          cluster.complete(create);
          cluster.servers.forEach(server -> server.node.kill());
          cluster.restartCoordinator(0);
          for (int i = 0; i < 12; i++) {
            cluster.restartServer(i);
            cluster.sleep(Duration.ofMillis(millisBetweenServers));
          }
          cluster.awaitRecovered(12);

          assertThat(cluster.shardCounts()).allMatch(count -> count >= 28 && count <= 33);
          assertThat(cluster.unasked()).isEmpty();
        });
  }

  private static void loseAndBringBack(SimulatedCluster cluster, int server, int recoveries)
      throws InterruptedException {
    cluster.servers.get(server).node.kill();
    cluster.awaitRecovered(recoveries);
    cluster.restartServer(server);
    cluster.await("it is back", () -> cluster.liveServers() == cluster.servers.size());
  }
}
