package io.refloat.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.coordinator.SimulatedCluster.Member;
import io.refloat.coordinator.world.SimulatedServer;
import io.refloat.knownbug.KnownBug;
import io.refloat.protocol.admin.Recovery;
import io.refloat.protocol.control.ShardCommand;
import io.refloat.simulation.Links;
import io.refloat.simulation.SimulatedNode;
import io.refloat.storage.memory.Faults;
import io.refloat.storage.memory.Faults.Call;
import io.refloat.storage.memory.Faults.Fate;
import io.refloat.storage.memory.MemoryStorage;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Who is declared dead, how soon, and who is not. All times are virtual. */
class FailureDetectionTest {
  private static final Duration A_WHILE = Duration.ofSeconds(20);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aSilentServerIsFoundWithinThreeSeconds(long seed) {
    SimulatedCluster.run(
        seed,
        1,
        4,
        cluster -> {
          cluster.silence(cluster.servers.get(0).node);
          assertThat(untilFound(cluster, 1)).isLessThan(Duration.ofMillis(2_200));
        });
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void theServersOfASilentRackAreFoundTogether(long seed) {
    SimulatedCluster.run(
        seed,
        1,
        12,
        cluster -> {
          for (SimulatedServer server : rackOf(cluster, "r1")) {
            cluster.silence(server.node);
            cluster.sleep(Duration.ofMillis(60));
          }
          untilFound(cluster, 3);
          LongSummaryStatistics found =
              cluster.recoveries().stream()
                  .mapToLong(Recovery::getDetectedMicros)
                  .summaryStatistics();
          assertThat(found.getMax() - found.getMin()).isLessThan(1_000);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {700, 800, 900, 1_000, 1_100})
  void aPauseOfOneSecondIsForgivenBesideADeadServer(int pausedAfterMillis) {
    SimulatedCluster.run(
        1,
        1,
        12,
        cluster -> {
          List<SimulatedServer> rack = rackOf(cluster, "r1");
          cluster.silence(rack.get(0).node);
          cluster.sleep(Duration.ofMillis(pausedAfterMillis));
          rack.get(1).node.pause();
          cluster.sleep(Duration.ofSeconds(1));
          rack.get(1).node.resume();
          cluster.sleep(A_WHILE);
          assertThat(cluster.recoveries()).hasSize(1);
        });
  }

  @Test
  void whileAllServersAreKeptWaitingTheUnluckiestGetsLongerButNotForEver() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          cluster.servers.forEach(server -> server.logStalled = Duration.ofMillis(200));
          cluster.sleep(Duration.ofSeconds(3));
          cluster.servers.get(0).logStalled = Duration.ofSeconds(2);
          cluster.servers.get(1).node.pause();
          cluster.sleep(Duration.ofSeconds(5));
          cluster.servers.get(1).node.resume();
          assertThat(cluster.recoveries()).isEmpty();

          assertThat(untilFound(cluster, 1)).isLessThan(Duration.ofSeconds(5));
        });
  }

  @ParameterizedTest
  @CsvSource({"1, 400", "1, 700", "3, 700"})
  void serversThatAnswerLateAreNotTakenForUnreachable(int slow, int millisEachWay) {
    SimulatedCluster.run(
        1,
        2,
        4,
        cluster -> {
          long generation = cluster.status().getGeneration();
          for (SimulatedServer server : cluster.servers.subList(0, slow)) {
            cluster.simulation.links().delay(server.name, Duration.ofMillis(millisEachWay));
          }
          cluster.sleep(Duration.ofMinutes(1));
          assertThat(cluster.recoveries()).isEmpty();
          assertThat(cluster.status().getGeneration()).isEqualTo(generation);
        });
  }

  /** The delay grows by steps, so that its heartbeats never pause. */
  @Test
  void aServerThatAnswersTooLateForAnyClientLosesItsShards() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          for (int millis = 400; millis <= 4_000; millis += 400) {
            cluster
                .simulation
                .links()
                .delay(cluster.servers.getFirst().name, Duration.ofMillis(millis));
            cluster.sleep(Duration.ofMillis(500));
          }
          assertThat(untilFound(cluster, 1)).isLessThan(Duration.ofSeconds(40));
        });
  }

  @Test
  void aKilledServerIsFoundAtOnce() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          cluster.servers.get(0).node.kill();
          assertThat(untilFound(cluster, 1)).isLessThan(Duration.ofMillis(100));
        });
  }

  /** Hazard 22: one death is noticed twice, here by the broken call and by the join. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aServerThatRestartsAtOnceIsRecoveredOnce(long seed) {
    SimulatedCluster.run(
        seed,
        1,
        4,
        cluster -> {
          cluster.restartServer(0);
          cluster.sleep(A_WHILE);
          assertThat(cluster.recoveries()).hasSize(1);
          assertThat(cluster.liveServers()).isEqualTo(4);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4})
  void nobodyIsEvictedForAPauseOfOneSecond(int paused) {
    SimulatedCluster.run(
        paused,
        2,
        4,
        cluster -> {
          long generation = cluster.status().getGeneration();
          for (int round = 0; round < 10; round++) {
            cluster.servers.subList(0, paused).forEach(server -> server.node.pause());
            cluster.sleep(Duration.ofSeconds(1));
            cluster.servers.forEach(server -> server.node.resume());
            cluster.sleep(Duration.ofMillis(1_037));
          }
          assertThat(cluster.recoveries()).isEmpty();
          assertThat(cluster.status().getGeneration()).isEqualTo(generation);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aStarvedServerGetsNoOrphansAndIsSoonEvictedOnceUnlessMostAreStarved(int starved) {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          SimulatedServer slow = cluster.servers.getFirst();
          long before = slow.standIn().shardsServed();
          cluster.servers.subList(0, starved).forEach(it -> it.overslept = Duration.ofMillis(250));
          cluster.sleep(Duration.ofSeconds(1));
          cluster.servers.getLast().node.kill();
          cluster.awaitRecovered(1);
          assertThat(cluster.recoveries()).hasSize(1);
          assertThat(slow.standIn().shardsServed() > before).isEqualTo(starved > 1);
          cluster.sleep(Duration.ofSeconds(5));
          assertThat(cluster.recoveries()).hasSize(starved > 1 ? 1 : 2);
          cluster.sleep(A_WHILE);
          assertThat(cluster.recoveries()).hasSize(starved > 1 ? 1 : 2);
        });
  }

  /** Its shards are to serve elsewhere within 10 s. */
  @Test
  @KnownBug(id = "FO1", failsWith = "time until it was evicted")
  void aStarvedServerIsEvictedInTimeThoughAllLogsAreALittleSlow() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          cluster.servers.forEach(server -> server.logStalled = Duration.ofMillis(55));
          cluster.sleep(Duration.ofSeconds(10));
          cluster.servers.getFirst().overslept = Duration.ofMillis(250);

          assertThat(untilFound(cluster, 1))
              .as("time until it was evicted")
              .isLessThan(Duration.ofSeconds(10));
        });
  }

  /** Hazard 34: a server heartbeats but cannot write its log. */
  @Test
  void aServerThatCannotLogIsEvicted() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          cluster.servers.get(0).logStalled = Duration.ofSeconds(1);
          assertThat(untilFound(cluster, 1)).isLessThan(Duration.ofSeconds(4));
          cluster.servers.get(0).logStalled = Duration.ZERO;
          assertThat(cluster.recoveries())
              .extracting(Recovery::getCause)
              .containsExactly("cannot write its log");
          assertThat(
                  cluster
                      .active()
                      .node()
                      .metrics()
                      .value("refloat_evictions_total", "cause", "log_stalled"))
              .isEqualTo(1);
        });
  }

  /** To the coordinator they look just like two that have been cut off from the file nodes. */
  @Test
  @KnownBug(id = "K26", failsWith = "cannot write its log")
  void twoServersOfFourWhoseLogsAFloodHoldsUpForSecondsAreNotEvicted() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          List<SimulatedServer> flooded = cluster.servers.subList(0, 2);
          flooded.forEach(server -> server.logStalled = Duration.ofSeconds(1));
          cluster.sleep(Duration.ofSeconds(6));
          flooded.forEach(server -> server.logStalled = Duration.ZERO);
          assertThat(cluster.recoveries()).isEmpty();
        });
  }

  /** Until they wake, they look just like three whose machines are gone. */
  @Test
  @KnownBug(id = "C70", failsWith = "fell silent")
  void nobodyIsEvictedWhenMostServersPauseForNinetySeconds() {
    nobodyIsEvictedWhenMostServersPause(1, Duration.ofSeconds(90));
  }

  /** A system could bear this, and still recover from a real loss within a minute. */
  @Test
  @KnownBug(id = "C70", failsWith = "fell silent")
  void nobodyIsEvictedWhenMostServersPauseForTwelveSeconds() {
    nobodyIsEvictedWhenMostServersPause(1, Duration.ofSeconds(12));
  }

  @Test
  @KnownBug(id = "C70", failsWith = "fell silent")
  void norWhenAStandbyLooksOn() {
    nobodyIsEvictedWhenMostServersPause(2, Duration.ofSeconds(12));
  }

  private static void nobodyIsEvictedWhenMostServersPause(int coordinators, Duration pause) {
    SimulatedCluster.run(
        1,
        coordinators,
        4,
        cluster -> {
          List<SimulatedServer> paused = cluster.servers.subList(0, 3);
          paused.forEach(server -> server.node.pause());
          cluster.sleep(pause);
          paused.forEach(server -> server.node.resume());
          cluster.sleep(A_WHILE);

          assertThat(cluster.recoveries()).isEmpty();
        });
  }

  @Test
  void aServerWhoseLinkLosesLargePacketsHasNoShardsUntilThatIsMended() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          SimulatedServer server = cluster.servers.getFirst();
          cluster.simulation.links().setMtu(server.name, 9_000);

          assertThat(cluster.awaitRecovered(1)).isLessThan(A_WHILE);
          cluster.sleep(Duration.ofMinutes(2));
          assertThat(cluster.recoveries())
              .map(Recovery::getCause)
              .containsExactly("its link loses large packets");
          assertThat(server.standIn().shardsServed()).isZero();

          cluster.simulation.links().setMtu(server.name, Integer.MAX_VALUE);
          cluster.await("it has shards again", () -> server.standIn().shardsServed() > 0);
        });
  }

  @Test
  void nobodyIsEvictedBecauseTheCoordinatorsLinkLosesLargePackets() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          cluster.simulation.links().setMtu("c0", 1_500);
          cluster.sleep(Duration.ofMinutes(1));

          assertThat(cluster.recoveries()).isEmpty();
        });
  }

  /** Hazard 34: such a server can report neither a stalled log nor a flush. */
  @Test
  void aServerThatAnswersButNeverHeartbeatsIsEvicted() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          cluster.servers.get(0).mute = true;
          assertThat(untilFound(cluster, 1)).isLessThan(A_WHILE);
          cluster.servers.get(0).mute = false;
          assertThat(cluster.recoveries())
              .extracting(Recovery::getCause)
              .containsExactly("it sends no heartbeats");
        });
  }

  @Test
  void nobodyIsEvictedWhenMostServersAnswerButCannotHeartbeat() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          cluster.servers.forEach(server -> server.mute = true);
          cluster.sleep(Duration.ofMinutes(1));
          for (SimulatedServer server : cluster.servers) {
            server.mute = false;
            cluster.sleep(Duration.ofSeconds(2));
          }
          assertThat(cluster.recoveries()).isEmpty();
        });
  }

  @Test
  void nobodyIsEvictedWhenMostLogsStallAndRecoverOneByOne() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          cluster.servers.forEach(server -> server.logStalled = Duration.ofSeconds(5));
          cluster.sleep(A_WHILE);
          for (SimulatedServer server : cluster.servers) {
            server.logStalled = Duration.ZERO;
            cluster.sleep(Duration.ofMillis(500));
          }
          assertThat(cluster.recoveries()).isEmpty();
        });
  }

  /** Such a burst is more likely the coordinator's own doing, or that of storage. */
  @Test
  void nobodyIsEvictedWhenMostServersAreSlowToClose() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          cluster.servers.forEach(server -> server.standIn().failing = ShardCommand::hasClose);
          for (char key = 'a'; key < 'q'; key++) {
            cluster.submit(Ask.split("t", key + "m"));
          }
          cluster.sleep(A_WHILE);
          for (SimulatedServer server : cluster.servers) {
            server.standIn().failing = _ -> false;
            cluster.sleep(Duration.ofSeconds(2));
          }
          assertThat(cluster.recoveries()).isEmpty();
          assertThat(cluster.status().getOfflineShards()).isZero();
        });
  }

  @Test
  void aStalledServerIsNotBlamedWhileTheCoordinatorsOwnLogStalls() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          MemoryStorage storage = cluster.active().storage();
          storage.inject(
              Faults.on(Call.APPEND, "", new Fate.Succeed(Duration.ofSeconds(8), Duration.ZERO)));
          cluster.servers.get(0).logStalled = Duration.ofSeconds(1);
          cluster.sleep(Duration.ofSeconds(7));
          storage.inject(Faults.NONE);
          cluster.servers.get(0).logStalled = Duration.ZERO;
          cluster.sleep(A_WHILE);
          assertThat(cluster.recoveries()).isEmpty();
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void nobodyIsEvictedBecauseTheCoordinatorPaused(int coordinators) {
    SimulatedCluster.run(
        1,
        coordinators,
        4,
        cluster -> {
          SimulatedNode paused = cluster.active().node();
          paused.pause();
          cluster.sleep(Duration.ofSeconds(90));
          paused.resume();
          cluster.sleep(A_WHILE);
          assertThat(cluster.recoveries()).isEmpty();
        });
  }

  /** Hazard 34: the coordinator alone is cut off, and evicts everyone. */
  @ParameterizedTest
  @ValueSource(ints = {1_500, 2_500, 4_000, 9_000, 12_000, 45_000})
  void nobodyIsEvictedBecauseALoneCoordinatorWasCutOff(int millis) {
    SimulatedCluster.run(
        millis,
        1,
        8,
        cluster -> {
          cluster.simulation.links().isolate("c0");
          cluster.sleep(Duration.ofMillis(millis));
          cluster.simulation.links().heal();
          cluster.sleep(A_WHILE);
          assertThat(cluster.recoveries()).isEmpty();
        });
  }

  @Test
  void nobodyIsEvictedForComingBackSlowlyAfterAPartition() {
    SimulatedCluster.run(
        1,
        1,
        8,
        cluster -> {
          Links links = cluster.simulation.links();
          cluster.servers.forEach(server -> links.isolate(server.name));
          cluster.sleep(Duration.ofSeconds(8));
          for (SimulatedServer server : cluster.servers) {
            links.reconnect(server.name);
            cluster.sleep(Duration.ofMillis(500));
          }
          cluster.sleep(A_WHILE);
          assertThat(cluster.recoveries()).isEmpty();
        });
  }

  /** Hazard 34, with a standby, and with the old coordinator still hearing a few servers. */
  @ParameterizedTest
  @ValueSource(ints = {5, 8})
  void aCoordinatorThatIsCutOffFromMostServersGivesWay(int lost) {
    SimulatedCluster.run(
        lost,
        2,
        8,
        cluster -> {
          Member old = cluster.active();
          for (SimulatedServer server : cluster.servers.subList(0, lost)) {
            cluster.simulation.links().cut(server.name, old.node().host());
          }
          Duration took = cluster.await("it gives way", () -> !cluster.active().equals(old));
          assertThat(took).isLessThan(Duration.ofSeconds(4));
          cluster.sleep(A_WHILE);
          assertThat(cluster.active()).isNotEqualTo(old);
          assertThat(cluster.recoveries()).isEmpty();
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 8})
  void aCoordinatorWhoseCallsMostServersRejectEvictsNobodyAndGivesWay(int rejecting) {
    SimulatedCluster.run(
        rejecting,
        2,
        8,
        cluster -> {
          Member old = cluster.active();
          cluster.sleep(Duration.ofSeconds(1));
          for (SimulatedServer server : cluster.servers.subList(0, rejecting)) {
            cluster.simulation.links().reject(old.node().host(), server.name);
          }
          cluster.sleep(Duration.ofSeconds(5));
          assertThat(cluster.active()).isNotEqualTo(old);
          cluster.sleep(A_WHILE);
          assertThat(cluster.active()).isNotEqualTo(old);
          assertThat(cluster.recoveries()).isEmpty();
        });
  }

  @Test
  void aServerThatRejectsTheCoordinatorKeepsItsShardsAndIsGivenNoOrphans() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          SimulatedServer walled = cluster.servers.getFirst();
          long before = walled.standIn().shardsServed();
          cluster.simulation.links().reject(cluster.active().node().host(), walled.name);
          cluster.sleep(A_WHILE);
          assertThat(cluster.recoveries()).isEmpty();

          cluster.servers.getLast().node.kill();

          assertThat(cluster.awaitRecovered(1)).isLessThan(Duration.ofSeconds(1));
          assertThat(walled.standIn().shardsServed()).isEqualTo(before);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aServerThatRejectsEverybodyLosesItsShardsOnce(boolean duringATakeover) {
    SimulatedCluster.run(
        1,
        2,
        4,
        cluster -> {
          SimulatedServer walled = cluster.servers.getFirst();
          if (duringATakeover) {
            cluster.active().node().kill();
          }
          List.of("c0", "c1").forEach(it -> cluster.simulation.links().reject(it, walled.name));
          cluster.servers.forEach(it -> cluster.simulation.links().reject(it.name, walled.name));

          cluster.sleep(Duration.ofSeconds(10));
          assertThat(cluster.recoveries()).hasSize(1);
          cluster.awaitRecovered(1);
          cluster.sleep(Duration.ofMinutes(2));

          assertThat(cluster.recoveries()).hasSize(1);
          assertThat(walled.standIn().shardsServed()).isZero();
        });
  }

  /** Its own calls pass, so its heartbeats go on. */
  @Test
  void aServerWhoseFirewallDropsEverybodysCallsLosesItsShardsOnce() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          SimulatedServer walled = cluster.servers.getFirst();
          cluster.simulation.links().ignore("c0", walled.name);
          cluster.servers.forEach(it -> cluster.simulation.links().ignore(it.name, walled.name));

          cluster.sleep(Duration.ofSeconds(30));
          assertThat(cluster.recoveries()).hasSize(1);
          cluster.awaitRecovered(1);
          cluster.sleep(Duration.ofMinutes(2));

          assertThat(cluster.recoveries()).hasSize(1);
          assertThat(walled.standIn().shardsServed()).isZero();
        });
  }

  @ParameterizedTest
  @CsvSource({"1, 4, 3", "2, 4, 3", "3, 8, 7", "2, 8, 5"})
  void ifMostServersDropEverybodysCallsTheRestGetTheirShardsAndTheCoordinatorsSettle(
      int coordinators, int servers, int walled) {
    SimulatedCluster.run(
        1,
        coordinators,
        servers,
        cluster -> {
          long generation = cluster.status().getGeneration();
          cluster.servers.subList(0, walled).forEach(it -> dropCallsTo(cluster, it));

          assertThat(cluster.awaitRecovered(walled)).isLessThan(Duration.ofSeconds(50));
          cluster.sleep(Duration.ofMinutes(2));

          assertThat(cluster.recoveries()).hasSize(walled);
          assertThat(cluster.status().getGeneration()).isLessThanOrEqualTo(generation + 1);
          assertThat(cluster.servers.subList(0, walled))
              .allMatch(it -> it.standIn().shardsServed() == 0);
        });
  }

  @Test
  void ifAllServersDropEverybodysCallsNobodyIsEvictedUntilOneCanTakeTheirShards() {
    SimulatedCluster.run(
        1,
        2,
        4,
        cluster -> {
          cluster.servers.forEach(it -> dropCallsTo(cluster, it));
          cluster.sleep(Duration.ofMinutes(2));
          assertThat(cluster.recoveries()).isEmpty();

          cluster.simulation.links().heal();
          cluster.servers.subList(1, 4).forEach(it -> dropCallsTo(cluster, it));
          assertThat(cluster.awaitRecovered(3)).isLessThan(Duration.ofSeconds(35));
        });
  }

  private static void dropCallsTo(SimulatedCluster cluster, SimulatedServer walled) {
    Links links = cluster.simulation.links();
    cluster.addresses.forEach(it -> links.ignore(it.host(), walled.name));
    cluster.servers.forEach(it -> links.ignore(it.name, walled.name));
  }

  @Test
  void aCoordinatorWhoseCallsAreAllDroppedEvictsNobodyAndGivesWay() {
    SimulatedCluster.run(
        1,
        2,
        4,
        cluster -> {
          Member old = cluster.active();
          cluster.sleep(Duration.ofSeconds(1));
          cluster.servers.forEach(
              it -> cluster.simulation.links().ignore(old.node().host(), it.name));
          for (String each : List.of("c0", "c1")) {
            cluster.simulation.links().ignore(old.node().host(), each);
          }

          cluster.sleep(Duration.ofMinutes(1));

          assertThat(cluster.active()).isNotEqualTo(old);
          assertThat(cluster.recoveries()).isEmpty();
        });
  }

  @Test
  void aStandbyThatAFirewallRejectsLeavesTheActiveCoordinatorInPlace() {
    SimulatedCluster.run(
        1,
        2,
        4,
        cluster -> {
          cluster.sleep(Duration.ofSeconds(2));
          long generation = cluster.status().getGeneration();
          cluster.simulation.links().reject("c0", "c1");
          cluster.simulation.links().reject("c1", "c0");
          cluster.sleep(A_WHILE);
          assertThat(cluster.status().getGeneration()).isEqualTo(generation);
        });
  }

  /** With every server dead there is nobody whose silence could show that it is cut off. */
  @Test
  void aCoordinatorThatNoServerCanRejoinGivesWay() {
    SimulatedCluster.run(
        1,
        2,
        4,
        cluster -> {
          String cutOff = cluster.active().node().host();
          cluster.servers.forEach(server -> server.node.kill());
          untilFound(cluster, 4);
          for (int i = 0; i < 4; i++) {
            cluster.simulation.links().cut(cluster.servers.get(i).name, cutOff);
            cluster.restartServer(i);
          }
          assertThat(cluster.awaitRecovered(4)).isLessThan(A_WHILE);
        });
  }

  @Test
  void halfOfTheServersGoingSilentAreFoundAsQuicklyAsOne() {
    SimulatedCluster.run(
        1,
        2,
        8,
        cluster -> {
          cluster.servers.subList(0, 4).forEach(server -> cluster.silence(server.node));
          assertThat(untilFound(cluster, 4)).isLessThan(Duration.ofMillis(2_200));
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void mostOfTheServersGoingSilentAreRecoveredInTheEnd(int coordinators) {
    SimulatedCluster.run(
        1,
        coordinators,
        8,
        cluster -> {
          cluster.servers.subList(0, 6).forEach(server -> cluster.silence(server.node));
          assertThat(cluster.awaitRecovered(6)).isLessThan(A_WHILE);
          assertThat(cluster.liveServers()).isEqualTo(2);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aKilledCoordinatorIsReplacedWithoutWaitingForItsHeartbeats(int coordinators) {
    SimulatedCluster.run(
        1,
        coordinators,
        4,
        cluster -> {
          long generation = cluster.status().getGeneration();
          cluster.active().node().kill();
          if (coordinators == 1) {
            cluster.restartCoordinator(0);
          }
          Duration start = cluster.simulation.elapsed();
          assertThat(cluster.status().getGeneration()).isEqualTo(generation + 1);
          assertThat(cluster.simulation.elapsed().minus(start)).isLessThan(Duration.ofMillis(500));
          cluster.sleep(A_WHILE);
          assertThat(cluster.recoveries()).isEmpty();
        });
  }

  private static List<SimulatedServer> rackOf(SimulatedCluster cluster, String rack) {
    return cluster.servers.stream().filter(server -> server.rack.equals(rack)).toList();
  }

  private static Duration untilFound(SimulatedCluster cluster, int dead)
      throws InterruptedException {
    return cluster.await("the dead are found", () -> cluster.recoveries().size() >= dead);
  }
}
