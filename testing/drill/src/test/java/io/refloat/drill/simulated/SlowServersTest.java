package io.refloat.drill.simulated;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.client.OperationRequest;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import io.refloat.coordinator.balancing.BalancerSettings;
import io.refloat.coordinator.state.Automation;
import io.refloat.simulation.Links;
import io.refloat.simulation.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A server that is far slower than its peers loses its shards, and nothing else moves them. */
class SlowServersTest {
  private static final String VICTIM = "server-1";
  private static final int SHARDS = 30;

  @ParameterizedTest
  @CsvSource({"90, 10", "250, 750"})
  void aSlowServerIsEmptiedAndRefilledOnlyOnceItIsQuickAgain(int stoppedMs, int runningMs) {
    PlainCluster.run(
        cluster -> {
          Table table = begin(cluster);
          table.write(RowChange.of("0").put("f", "q", "v"));
          AtomicBoolean cured = stutter(cluster, VICTIM, stoppedMs, runningMs);

          cluster.simulation.await("it is empty", ofSeconds(6), () -> shardsOn(cluster) == 0);
          cluster.sleep(ofSeconds(90));
          assertThat(moves(cluster, "balance")).isZero();

          cured.set(true);
          cluster.simulation.await("it is refilled", ofSeconds(200), () -> shardsOn(cluster) > 5);
          assertThat(moves(cluster, "slow_server")).isEqualTo(SHARDS / 3);
          assertThat(cluster.metricsOf("coordinator").value("refloat_recovery_seconds")).isZero();
          assertThat(table.get("0")).isPresent();
        });
  }

  @Test
  void nothingMovesWhenAllAreSlow() {
    PlainCluster.run(
        cluster -> {
          begin(cluster);
          stutter(cluster, "server-1", 90, 10);
          stutter(cluster, "server-2", 70, 30);
          stutter(cluster, "server-3", 50, 50);

          assertThatNothingMoves(cluster);
        });
  }

  @Test
  void norForAPauseNowAndThen() {
    PlainCluster.run(
        cluster -> {
          begin(cluster);
          stutter(cluster, VICTIM, 900, 4_000);

          assertThatNothingMoves(cluster);
        });
  }

  @Test
  void norIfBalancingIsSwitchedOff() {
    PlainCluster.run(
        withoutBalancing(),
        cluster -> {
          begin(cluster);
          stutter(cluster, VICTIM, 90, 10);

          assertThatNothingMoves(cluster);
        });
  }

  @Test
  void aSlowServerIsAnHeirBeforeADrainedOneIs() {
    PlainCluster.run(
        cluster -> {
          growTo(cluster, 4);
          begin(cluster);
          stutter(cluster, VICTIM, 90, 10);
          cluster.await("it is empty", () -> shardsOn(cluster) == 0);
          for (String server : List.of("server-2", "server-3")) {
            cluster.client.admin().run(OperationRequest.drainServer(server));
          }

          cluster.kill("server-4");

          cluster.simulation.await(
              "it has them all", ofSeconds(9), () -> shardsOn(cluster) == SHARDS);
        });
  }

  @Test
  void andIsOneIfTheOthersHaveNoRoom() {
    PlainCluster.run(
        cluster -> {
          growTo(cluster, 6);
          Table table = begin(cluster);
          cluster.client.admin().run(OperationRequest.drainServer("server-6"));
          stutter(cluster, VICTIM, 70, 30);
          cluster.await("it is empty", () -> shardsOn(cluster) == 0);
          // Two servers of 256 MB hold 43,690.
          cluster.create("large", 44_000);

          List.of("server-4", "server-5").forEach(cluster::kill);
          cluster.sleep(ofSeconds(5));

          cluster.await("all serve", () -> cluster.status().getOfflineShards() == 0);
          table.write(RowChange.of("0").put("f", "q", "v"));
          assertThat(cluster.client.admin().shards("large"))
              .as("the drained server has none")
              .noneMatch(it -> requireNonNull(it.server()).getName().equals("server-6"));
        });
  }

  @Test
  void aSlowServerIsNoHeirUnlessItIsNeeded() {
    PlainCluster.run(
        cluster -> {
          growTo(cluster, 4);
          Table table = begin(cluster);
          stutter(cluster, VICTIM, 90, 10);
          cluster.await("it is empty", () -> shardsOn(cluster) == 0);

          cluster.kill("server-4");
          cluster.sleep(ofSeconds(5));
          assertThat(shardsOn(cluster)).isZero();
          assertThat(moves(cluster, "slow_server")).isLessThanOrEqualTo(SHARDS / 4 + 1);

          List.of("server-2", "server-3").forEach(cluster::kill);
          cluster.await("it has them all", () -> shardsOn(cluster) == SHARDS);
          table.write(RowChange.of("0").put("f", "q", "v"));
        });
  }

  @Test
  void norThenIfBalancingIsSwitchedOff() {
    PlainCluster.run(
        withoutBalancing(),
        cluster -> {
          growTo(cluster, 4);
          begin(cluster);
          stutterUntilItIsFound(cluster);
          long before = shardsOn(cluster);

          cluster.kill("server-4");
          cluster.sleep(ofSeconds(5));

          assertThat(cluster.client.admin().status().getOfflineShards()).isZero();
          assertThat(shardsOn(cluster)).isEqualTo(before);
        });
  }

  @Test
  void norIsOneThatHasOnlyJustBegunToLag() {
    PlainCluster.run(
        withoutBalancing(),
        cluster -> {
          growTo(cluster, 6);
          begin(cluster);
          long before = shardsOn(cluster);
          stutterFor(cluster, VICTIM, 90, 10, ofMillis(1_500));

          cluster.kill("server-4");
          cluster.sleep(ofSeconds(1));

          assertThat(cluster.status().getOfflineShards()).isZero();
          assertThat(slowServers(cluster)).isZero();
          assertThat(shardsOn(cluster)).isEqualTo(before);
        });
  }

  @Test
  void aNewTableDoesNotWaitForASlowServerToTakeItsShare() {
    PlainCluster.run(
        cluster -> {
          begin(cluster);
          stutterUntilItIsFound(cluster);
          Duration from = cluster.simulation.elapsed();

          cluster.create("new", SHARDS);

          assertThat(cluster.simulation.elapsed().minus(from)).isLessThan(ofSeconds(1));
        });
  }

  @Test
  void aServerThatComesBackSlowIsGivenNoShards() {
    PlainCluster.run(
        cluster -> {
          begin(cluster);
          cluster.kill(VICTIM);
          cluster.await("it is empty", () -> shardsOn(cluster) == 0);
          cluster.startServer(VICTIM, cluster.storage);
          stutter(cluster, VICTIM, 60, 40);

          cluster.sleep(ofSeconds(150));

          assertThat(cluster.liveServers()).contains(VICTIM);
          assertThat(moves(cluster, "balance")).isZero();
        });
  }

  /** As when scans of one shard use up the processors' quota of whichever server has it. */
  @Test
  void aShardThatSlowsAnyServerIsNotHandedRoundForEver() {
    PlainCluster.run(
        cluster -> {
          begin(cluster);
          stutterWhereTheFirstShardIs(cluster, ofSeconds(60));
          double early = moves(cluster, "slow_server");

          stutterWhereTheFirstShardIs(cluster, Duration.ofMinutes(2));

          assertThat(early).isPositive();
          assertThat(moves(cluster, "slow_server")).isEqualTo(early);
        });
  }

  /** While so few answer, none is shunned, which once left room for every further verdict. */
  @Test
  void atMostAQuarterAreFoundSlowEvenWhileOthersAreOutOfReach() {
    PlainCluster.run(
        cluster -> {
          growTo(cluster, 12);
          Links links = cluster.simulation.links();
          IntStream.rangeClosed(9, 12).forEach(it -> links.reject("coordinator", "server-" + it));
          begin(cluster);
          IntStream.rangeClosed(1, 4).forEach(it -> stutter(cluster, "server-" + it, 90, 10));
          cluster.sleep(ofSeconds(20));

          links.heal();
          cluster.sleep(ofSeconds(10));

          assertThat(slowServers(cluster)).isEqualTo(3);
        });
  }

  @Test
  void oneThatHasDiedLeavesItsPlaceInThatQuarter() {
    PlainCluster.run(
        cluster -> {
          growTo(cluster, 5);
          begin(cluster);
          stutter(cluster, "server-5", 90, 10);
          cluster.await("it is found slow", () -> slowServers(cluster) == 1);
          cluster.kill("server-5");
          cluster.await("it has gone", () -> cluster.liveServers().size() == 4);

          stutter(cluster, VICTIM, 90, 10);

          cluster.await("the next is empty", () -> shardsOn(cluster) == 0);
        });
  }

  /** As on hosts whose other guests take the processors now and then. */
  @Test
  void serversThatAreSlowInSpellsAreNotRefilledBetweenThem() {
    PlainCluster.run(
        cluster -> {
          growTo(cluster, 8);
          begin(cluster);

          for (int spell = 0; spell < 12; spell++) {
            stutterFor(cluster, "server-" + (1 + spell % 2), 60, 40, ofSeconds(8));
            cluster.sleep(ofSeconds(17));
          }

          assertThat(moves(cluster, "slow_server")).isBetween(1.0, SHARDS / 3.0);
          assertThat(moves(cluster, "balance")).isZero();
        });
  }

  @Test
  void thoseThatWaitToBeRefilledCountInTheQuarterButGiveWayToAFarSlowerOne() {
    PlainCluster.run(
        cluster -> {
          growTo(cluster, 5);
          begin(cluster);
          stutterFor(cluster, "server-5", 90, 10, ofSeconds(8));
          assertThat(slowServers(cluster)).isOne();
          cluster.await("it is quick again", () -> slowServers(cluster) == 0);

          stutterFor(cluster, VICTIM, 250, 750, ofSeconds(10));
          cluster.sleep(ofSeconds(10));
          assertThat(shardsOn(cluster)).isPositive();

          stutterFor(cluster, VICTIM, 90, 10, ofSeconds(12));
          assertThat(shardsOn(cluster)).isZero();
        });
  }

  @Test
  void allOtherSurvivorsInheritThoughASlowServerKeepsItsShards() {
    PlainCluster.run(
        withoutBalancing(),
        cluster -> {
          growTo(cluster, 10);
          cluster.create("t", 100);
          cluster.sleep(ofSeconds(5));
          stutterUntilItIsFound(cluster);

          cluster.kill("server-10");
          cluster.sleep(ofSeconds(2));

          assertThat(cluster.status().getServersList())
              .filteredOn(it -> it.getShards() > 10)
              .hasSize(8);
        });
  }

  @Test
  void onANoisyClusterOnlyALastingSlownessIsWorthMoves() {
    PlainCluster.run(
        cluster -> {
          growTo(cluster, 8);
          begin(cluster);
          stutterFor(cluster, "server-8", 250, 750, ofSeconds(8));
          double ofTheFirst = moves(cluster, "slow_server");
          for (int server = 2; server < 5; server++) {
            stutterFor(cluster, "server-" + server, 250, 750, ofSeconds(6));
            cluster.sleep(ofSeconds(14));
          }
          assertThat(moves(cluster, "slow_server")).isEqualTo(ofTheFirst);

          stutterFor(cluster, VICTIM, 250, 750, ofSeconds(20));

          assertThat(shardsOn(cluster)).isZero();
        });
  }

  @Test
  void anHeirThatIsSlowOnlyJustAfterARecoveryKeepsItsShards() {
    PlainCluster.run(
        cluster -> {
          growTo(cluster, 5);
          begin(cluster);
          cluster.kill("server-5");

          stutterFor(cluster, VICTIM, 90, 10, ofSeconds(6));
          assertThat(slowServers(cluster)).isOne();
          cluster.sleep(ofSeconds(15));

          assertThat(moves(cluster, "slow_server")).isZero();
        });
  }

  private static void growTo(PlainCluster cluster, int servers) throws InterruptedException {
    for (int number = 4; number <= servers; number++) {
      cluster.startServer("server-" + number, cluster.storage);
    }
    cluster.await("all have joined", () -> cluster.liveServers().size() == servers);
  }

  private static double slowServers(PlainCluster cluster) {
    return cluster.metricsOf("coordinator").value("refloat_slow_servers");
  }

  private static void stutterFor(
      PlainCluster cluster, String server, int stoppedMs, int runningMs, Duration time)
      throws InterruptedException {
    AtomicBoolean cured = stutter(cluster, server, stoppedMs, runningMs);
    cluster.sleep(time);
    cured.set(true);
  }

  private static void stutterWhereTheFirstShardIs(PlainCluster cluster, Duration time)
      throws InterruptedException {
    for (long second = 0; second < time.toSeconds(); second++) {
      var owner = cluster.client.admin().shards("t").getFirst().server();
      AtomicBoolean cured =
          owner == null ? new AtomicBoolean() : stutter(cluster, owner.getName(), 60, 40);
      cluster.sleep(ofMillis(990));
      cured.set(true);
      cluster.sleep(ofMillis(10));
    }
  }

  private static BalancerSettings withoutBalancing() {
    BalancerSettings usual = BalancerSettings.DEFAULT;
    return new BalancerSettings(
        Set.of(Automation.BALANCE),
        usual.round(),
        usual.splitBytes(),
        usual.splitRate(),
        usual.mergeAfter());
  }

  private static void stutterUntilItIsFound(PlainCluster cluster) throws InterruptedException {
    stutter(cluster, VICTIM, 90, 10);
    cluster.await("it is found slow", () -> slowServers(cluster) > 0);
  }

  private static Table begin(PlainCluster cluster) throws InterruptedException {
    Table table = cluster.create("t", SHARDS);
    cluster.sleep(ofSeconds(5));
    assertThat(shardsOn(cluster)).isPositive();
    return table;
  }

  private static void assertThatNothingMoves(PlainCluster cluster) throws InterruptedException {
    cluster.sleep(ofSeconds(60));
    assertThat(shardsOn(cluster)).isEqualTo(SHARDS / 3);
    assertThat(moves(cluster, "slow_server")).isZero();
  }

  private static long shardsOn(PlainCluster cluster) {
    return cluster.client.admin().shards("t").stream()
        .filter(it -> it.server() != null && requireNonNull(it.server()).getName().equals(VICTIM))
        .count();
  }

  private static double moves(PlainCluster cluster, String purpose) {
    return cluster
        .metricsOf("coordinator")
        .value("refloat_automatic_operations_total", "purpose", purpose, "outcome", "completed");
  }

  /** Until the result is set. */
  private static AtomicBoolean stutter(
      PlainCluster cluster, String server, int stoppedMs, int runningMs) {
    var cured = new AtomicBoolean();
    stutter(cluster, cluster.node(server), ofMillis(stoppedMs), ofMillis(runningMs), cured);
    return cured;
  }

  private static void stutter(
      PlainCluster cluster,
      SimulatedNode node,
      Duration stopped,
      Duration running,
      AtomicBoolean cured) {
    SimulatedNode driver = cluster.simulation.driver();
    if (!cured.get()) {
      node.pause();
      driver.after(stopped, node::resume);
      driver.after(stopped.plus(running), () -> stutter(cluster, node, stopped, running, cured));
    }
  }
}
