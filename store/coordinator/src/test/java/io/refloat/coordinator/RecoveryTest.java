package io.refloat.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.coordinator.SimulatedCluster.Member;
import io.refloat.coordinator.world.SimulatedServer;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.admin.Operation;
import io.refloat.protocol.admin.Recovery;
import io.refloat.protocol.admin.ShardLocation;
import io.refloat.storage.memory.Faults;
import io.refloat.storage.memory.Faults.Call;
import io.refloat.storage.memory.Faults.Fate;
import io.refloat.storage.memory.MemoryStorage;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Orphans come back whoever else dies. In every run the stand-ins check that a shard serves only
 * when it has each acknowledged write once, and when every former owner is fenced.
 */
class RecoveryTest {
  @Test
  void anHeirThatHasLostItsDraftIsSentTheWholeOpens() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          long lastEpoch = cluster.image().counters().epoch();
          cluster
              .active()
              .storage()
              .inject(
                  (call, _) ->
                      new Faults.Fate.Succeed(
                          Duration.ofMillis(call == Faults.Call.FENCE ? 200 : 1), Duration.ZERO));
          cluster.servers.getFirst().node.kill();
          cluster.sleep(Duration.ofMillis(100));
          cluster.servers.forEach(SimulatedServer::forgetDrafts);

          assertThat(cluster.awaitRecovered(1)).isLessThan(Duration.ofSeconds(1));
          assertThat(cluster.image().counters().epoch()).isEqualTo(lastEpoch + 6);
        });
  }

  @Test
  void aSlowServerIsInNoPlanForOrphans() {
    SimulatedCluster.run(
        1,
        1,
        6,
        cluster -> {
          SimulatedServer slow = cluster.servers.getLast();
          slow.overslept = Duration.ofMillis(30);
          slow.dawdles = Duration.ofMillis(100);
          cluster.sleep(Duration.ofSeconds(8));
          cluster
              .active()
              .storage()
              .inject(
                  (call, _) ->
                      new Faults.Fate.Succeed(
                          Duration.ofMillis(call == Faults.Call.FENCE ? 200 : 1), Duration.ZERO));

          cluster.servers.getFirst().node.kill();
          cluster.awaitRecovered(1);

          assertThat(cluster.servers).anyMatch(it -> it.timesPrepared > 0);
          assertThat(slow.timesPrepared).isZero();
        });
  }

  @Test
  void eachHeirOfALostRackLooksThroughOneLog() {
    SimulatedCluster.run(
        1,
        1,
        8,
        cluster -> {
          cluster.sleep(Duration.ofSeconds(10));
          var lost = cluster.servers.stream().filter(server -> server.rack.equals("r0")).toList();
          lost.forEach(server -> cluster.silence(server.node));

          assertThat(cluster.awaitRecovered(2)).isLessThan(Duration.ofSeconds(3));
          assertThat(cluster.servers)
              .filteredOn(server -> !lost.contains(server))
              .allMatch(server -> server.standIn().shardsServed() == 4)
              .allMatch(server -> server.standIn().deadLogs.stream().distinct().count() == 1);
          assertThat(cluster.recoveries()).allMatch(it -> it.getShards() == 3).hasSize(2);
        });
  }

  @Test
  void aRackThatTakesTheCoordinatorWithItIsBackWithinSevenSeconds() {
    SimulatedCluster.run(
        1,
        2,
        8,
        cluster -> {
          cluster.silence(cluster.active().node());
          cluster.silence(cluster.servers.get(0).node);
          cluster.silence(cluster.servers.get(4).node);
          assertThat(cluster.awaitRecovered(2)).isLessThan(Duration.ofSeconds(7));
          assertThat(cluster.recoveries()).hasSize(2);
        });
  }

  /** Hazards 18 and 20: a successor takes over in the middle of reassigning, and resends. */
  @ParameterizedTest
  @ValueSource(ints = {0, 4, 8, 12, 20, 30, 35, 40, 50, 70, 100, 300, 550})
  void theCoordinatorMayDieAtAnyMomentOfARecovery(int afterMillis) {
    SimulatedCluster.run(
        afterMillis,
        2,
        4,
        cluster -> {
          Member active = cluster.active();
          cluster.servers.get(0).node.kill();
          cluster.sleep(Duration.ofMillis(afterMillis));
          active.node().kill();
          assertThat(cluster.awaitRecovered(1)).isLessThan(Duration.ofSeconds(3));
        });
  }

  /** Hazard 11: an heir dies before, while or after it takes its edits from a dead log. */
  @ParameterizedTest
  @ValueSource(ints = {0, 10, 20, 30, 40, 60, 100, 300, 550, 600})
  void anHeirMayDieAtAnyMomentOfARecovery(int afterMillis) {
    SimulatedCluster.run(
        afterMillis,
        1,
        4,
        cluster -> {
          cluster.servers.get(0).node.kill();
          cluster.sleep(Duration.ofMillis(afterMillis));
          cluster.silence(cluster.servers.get(1).node);
          assertThat(cluster.awaitRecovered(2)).isLessThan(Duration.ofSeconds(4));
        });
  }

  /** Hazard 19: a slow call's answer arrives after another server has been chosen. */
  @Test
  void aStalledHeirIsOvertakenAndItsLateAnswerThrownAway() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          SimulatedServer heir = cluster.servers.get(1);
          heir.replyTime = Duration.ofSeconds(10);
          cluster.servers.get(0).node.kill();
          cluster.await("it is told to inherit", () -> !heir.standIn().deadLogs.isEmpty());
          heir.node.pause();
          assertThat(cluster.awaitRecovered(2)).isLessThan(Duration.ofSeconds(4));
          heir.replyTime = Duration.ZERO;
          heir.node.resume();
          cluster.sleep(Duration.ofSeconds(10));
        });
  }

  @Test
  void nothingIsReopenedUntilTheFenceHasFinished() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          MemoryStorage storage = cluster.active().storage();
          storage.inject(Faults.on(Call.FENCE, "logs/", new Fate.Refuse()));
          cluster.servers.get(0).node.pause();
          cluster.sleep(Duration.ofSeconds(20));
          assertThat(cluster.status().getOfflineShards()).isEqualTo(6);
          storage.inject(Faults.NONE);
          cluster.awaitRecovered(1);
        });
  }

  @Test
  void serversThatAreKilledTogetherAreNotGivenEachOthersShards() {
    for (long seed = 1; seed <= 20; seed++) {
      SimulatedCluster.run(
          seed,
          1,
          4,
          cluster -> {
            cluster.servers.get(0).node.kill();
            cluster.servers.get(1).node.kill();
            cluster.awaitRecovered(2);
            assertThat(cluster.recoveries()).allMatch(recovery -> recovery.getShards() == 6);
          });
    }
  }

  @Test
  void oneLogThatCannotBeFencedHoldsUpNoOther() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          MemoryStorage storage = cluster.active().storage();
          String log = StorageLayout.serverLog(cluster.servers.get(0).standIn().incarnation);
          storage.inject(Faults.on(Call.FENCE, log, new Fate.Refuse()));
          cluster.servers.get(0).node.kill();
          cluster.servers.get(1).node.kill();
          cluster.await(
              "the other is back",
              () -> cluster.recoveries().stream().anyMatch(it -> it.getOpenedMicros() > 0));
          assertThat(cluster.status().getOfflineShards()).isEqualTo(6);
          storage.inject(Faults.NONE);
        });
  }

  /** Hazard 24: a table operation and a recovery wait for each other. */
  @Test
  void aStuckHolderOfTheTablesLockKeepsNoOrphanOffline() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          long hold = cluster.submit(Ask.hold("t").setDeadlineMillis(10_000));
          long queued = cluster.submit(Ask.split("t", "bb"));
          cluster.servers.get(0).node.kill();
          assertThat(cluster.awaitRecovered(1)).isLessThan(Duration.ofSeconds(1));
          assertThat(cluster.operation(queued).getBlockers(0).getOperationId()).isEqualTo(hold);
          assertThat(cluster.awaitEnd(queued).getState()).isEqualTo(Operation.State.COMPLETED);
          assertThat(cluster.operation(hold).getState()).isEqualTo(Operation.State.ROLLED_BACK);
        });
  }

  /** Hazard 25: a shard moves away just as its server dies, and recovery disturbs the new copy. */
  @Test
  void aShardThatHasMovedAwayIsLeftAloneByItsOldServersRecovery() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          SimulatedServer source = cluster.ownerOf("m");
          cluster.complete(Ask.move("t", "m", cluster.otherThan(source).name));
          ShardLocation moved = cluster.shardAt("m");
          source.node.kill();
          cluster.awaitRecovered(1);
          assertThat(cluster.shardAt("m")).isEqualTo(moved);
        });
  }

  @Test
  void aZombieIsDismissedAndJoinsAgain() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          cluster.servers.get(0).node.pause();
          cluster.sleep(Duration.ofSeconds(90));
          cluster.servers.get(0).node.resume();
          cluster.await("it has joined", () -> cluster.liveServers() == 4);
          assertThat(cluster.recoveries()).extracting(Recovery::getServer).containsExactly("s0");
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void afterAllServersRestartTheFirstBackDoesNotGetEveryShard(boolean coordinatorToo) {
    SimulatedCluster.run(
        1,
        1,
        6,
        cluster -> {
          if (coordinatorToo) {
            cluster.coordinators.get(0).node().kill();
          }
          cluster.servers.forEach(server -> server.node.kill());
          cluster.sleep(Duration.ofSeconds(30));
          if (coordinatorToo) {
            cluster.restartCoordinator(0);
          }
          for (int i = 0; i < 6; i++) {
            cluster.restartServer(i);
            cluster.sleep(Duration.ofSeconds(1));
          }
          cluster.awaitRecovered(6);
          assertThat(cluster.status().getServersList())
              .allSatisfy(server -> assertThat(server.getShards()).isBetween(3, 5));
        });
  }

  @Test
  void shardsDoNotWaitForServersThatNeverReturn() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          cluster.servers.forEach(server -> server.node.kill());
          cluster.sleep(Duration.ofSeconds(30));
          cluster.restartServer(0);
          assertThat(cluster.awaitRecovered(4)).isLessThan(Duration.ofSeconds(5));
        });
  }
}
