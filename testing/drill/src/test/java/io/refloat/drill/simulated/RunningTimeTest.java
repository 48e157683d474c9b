package io.refloat.drill.simulated;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static java.time.Duration.ofDays;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatException;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import io.refloat.drill.simulated.Machines.Machine;
import io.refloat.knownbug.KnownBug;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.control.CommandRequest;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import io.refloat.storage.memory.Faults;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A cell's age is the time for which the cluster has run, whatever wall clocks say. */
class RunningTimeTest {
  @Test
  void aMachineThatStartsWithItsClockAheadLosesNothingHoweverLongThatLasts() {
    run(
        1,
        ofHours(1),
        cluster -> {
          cluster.count();
          cluster.cutPower(Duration.ZERO);
          cluster.start(ofHours(2), 0);
          cluster.sleep(ofMinutes(5));
          cluster.machines.client.admin().run(OperationRequest.compactTable("t"));

          assertThat(cluster.count()).isEqualTo(2);
        });
  }

  @Test
  void timeThatWasServedButNotRecordedStillCountsAfterAFullStop() {
    run(
        3,
        ofSeconds(30),
        cluster -> {
          cluster.put("r");
          cluster.machines.all.forEach(Machine::killCoordinator);
          cluster.machines.faultsOfStorage =
              Faults.on(Faults.Call.FENCE, StorageLayout.TIME_MARKS, new Faults.Fate.Refuse());
          cluster.sleep(ofMinutes(2));
          cluster.restartAfter(ofSeconds(1));

          assertThat(cluster.has("r")).as("a cell that expired unread").isFalse();
        });
  }

  @Test
  void soItDoesIfTheOwnerStaysAwayAndNoMoreThanThatCounts() {
    run(
        3,
        ofMinutes(3),
        cluster -> {
          cluster.moveTo(cluster.machines.all.getLast());
          cluster.put("r");
          long written = cluster.simulation.driver().nanos();
          cluster.machines.all.forEach(Machine::killCoordinator);
          cluster.machines.faultsOfStorage =
              Faults.on(Faults.Call.FENCE, StorageLayout.TIME_MARKS, new Faults.Fate.Refuse());
          cluster.sleep(ofMinutes(2));
          cluster.cutPower(ofSeconds(1));
          cluster.start(ofHours(2), 0, 1);

          cluster.sleep(ofSeconds(179).minus(cluster.simulation.driver().since(written)));
          assertThat(cluster.has("r")).as("a young cell").isTrue();
          cluster.sleep(ofSeconds(30));
          assertThat(cluster.has("r")).as("an old cell").isFalse();
        });
  }

  @Test
  void soItDoesIfTheOwnerIsSilentWhichDelaysNoColdStart() {
    for (int serversAreLateBy : List.of(0, 6)) {
      run(
          3,
          ofSeconds(60),
          cluster -> {
            cluster.expireUnrecordedOnTheLastMachineAndCutPower("r");
            cluster.silenceFrom(2);
            List<Machine> back = cluster.machines.all.subList(0, 2);
            back.getFirst().startCoordinator();
            cluster.machines.client.admin().tables();
            cluster.sleep(ofSeconds(serversAreLateBy));
            back.forEach(Machine::restore);
            cluster.sleep(ofSeconds(4));

            assertThat(cluster.machines.mostColdStartsTold).as("cold starts").isEqualTo(2);
            assertThat(cluster.has("r")).as("a cell that expired unread").isFalse();
          });
    }
  }

  @Test
  void soItDoesWithinTenSecondsIfMostMachinesAreSilent() {
    run(
        5,
        ofSeconds(60),
        cluster -> {
          cluster.expireUnrecordedOnTheLastMachineAndCutPower("r");
          cluster.silenceFrom(2);
          cluster.start(Duration.ZERO, 0, 1);
          cluster.machines.client.admin().tables();
          cluster.sleep(ofSeconds(11));

          assertThat(cluster.machines.mostColdStartsTold).as("cold starts").isEqualTo(2);
          assertThat(cluster.has("r")).as("a cell that expired unread").isFalse();
        });
  }

  @Test
  void aLogThatCannotBeFencedDelaysAColdStartByTenSecondsAtMost() {
    run(
        3,
        ofSeconds(60),
        cluster -> {
          restartWithLogsOutOfReachForElevenSeconds(cluster);

          assertThat(cluster.machines.mostColdStartsTold).as("cold starts").isEqualTo(2);
        });
  }

  @Test
  @KnownBug(id = "CN10", failsWith = "a cell that expired unread")
  void theTimeInSuchALogCountsOnceItCanBeRead() {
    run(
        3,
        ofSeconds(60),
        cluster -> {
          restartWithLogsOutOfReachForElevenSeconds(cluster);

          assertThat(cluster.has("r")).as("a cell that expired unread").isFalse();
        });
  }

  private static void restartWithLogsOutOfReachForElevenSeconds(Cluster cluster)
      throws InterruptedException {
    cluster.expireUnrecordedOnTheLastMachineAndCutPower("r");
    cluster.machines.faultsOfStorage =
        Faults.on(Faults.Call.FENCE, StorageLayout.SERVER_LOGS, new Faults.Fate.Refuse());
    cluster.machines.all.forEach(Machine::start);
    cluster.machines.client.admin().tables();
    cluster.sleep(ofSeconds(11));
    cluster.machines.faultsOfStorage = Faults.NONE;
  }

  @Test
  void whatIsWrittenWhileAMachinesClockIsBehindOutlastsItsMending() {
    run(
        1,
        ofHours(1),
        cluster -> {
          cluster.cutPower(Duration.ZERO);
          cluster.start(ofHours(-2), 0);
          cluster.sleep(ofMinutes(2));
          cluster.count();
          cluster.setClocks(Duration.ZERO);
          cluster.sleep(ofMinutes(5));

          assertThat(cluster.count()).isEqualTo(2);
          assertThat(cluster.errorOfANewTimestamp()).isZero();
        });
  }

  @Test
  void twoMachinesOfFiveThatOutlastTheOthersAndStartAheadChangeNothing() {
    run(
        5,
        ofHours(1),
        cluster -> {
          cluster.count();
          cluster.machines.all.subList(2, 5).forEach(Machine::cutPower);
          cluster.sleep(ofMinutes(3));
          cluster.cutPower(Duration.ZERO);
          cluster.start(ofHours(2), 0, 1);
          cluster.sleep(ofMinutes(3));

          assertThat(cluster.count()).isEqualTo(2);
          assertThat(cluster.errorOfANewTimestamp()).isBetween(-5L, 0L);
        });
  }

  @Test
  void aJumpOfAllClocksWhileAMachineJoinsChangesNothing() {
    Simulation.run(
        1,
        simulation -> {
          var machines = new Machines(simulation, 3, storage());
          machines.all.getLast().cutPower();
          var cluster = new Cluster(simulation, machines, ofHours(1));
          cluster.count();
          cluster.setClocks(ofHours(2));
          cluster.start(ofHours(2), 2);
          cluster.sleep(ofSeconds(5));

          assertThat(cluster.count()).isEqualTo(2);
          assertThat(cluster.errorOfANewTimestamp()).isZero();
        });
  }

  @Test
  void aJumpOfAllClocksThatIsFollowedExpiresNothing() {
    run(
        3,
        ofHours(1),
        cluster -> {
          cluster.count();
          cluster.setClocks(ofHours(2));
          cluster.sleep(ofSeconds(70));

          assertThat(cluster.count()).isEqualTo(2);
        });
  }

  @Test
  void aStepOfAllClocksIsFollowedThoughCoordinatorsKeepChanging() {
    run(
        3,
        Duration.ZERO,
        cluster -> {
          cluster.setClocks(ofHours(2));
          for (int turn = 0; turn < 4; turn++) {
            cluster.machines.all.forEach(Machine::killCoordinator);
            cluster.machines.all.forEach(Machine::restore);
            cluster.sleep(ofSeconds(40));
          }

          assertThat(cluster.errorOfANewTimestamp()).isEqualTo(ofHours(2).toSeconds());
        });
  }

  @Test
  void machinesThatWereDrainedAndSwitchedOffAreNotMissedAfterAnOutage() {
    givesTrueTimestampsAfterAMoveIfTheseStart(0, 1, 2);
  }

  @Test
  void norAreTheyIfOneOfTheNewMachinesStaysAway() {
    givesTrueTimestampsAfterAMoveIfTheseStart(0, 1);
  }

  private void givesTrueTimestampsAfterAMoveIfTheseStart(int... which) {
    run(
        6,
        Duration.ZERO,
        cluster -> {
          List<Machine> old = cluster.machines.all.subList(3, 6);
          old.forEach(cluster::drain);
          cluster.sleep(ofSeconds(2));
          cluster.machines.all.forEach(Machine::killCoordinator);
          cluster.machines.all.forEach(Machine::restore);
          cluster.sleep(ofSeconds(5));
          old.forEach(Machine::cutPower);
          cluster.sleep(ofSeconds(5));
          cluster.cutPower(ofMinutes(1));
          cluster.start(Duration.ZERO, which);

          assertThat(cluster.errorOfANewTimestamp()).isZero();
        });
  }

  @Test
  void drainsDoNotLetOneClockDecideNorTwoOfFiveOnceTheServersAreBack() {
    for (int machines : List.of(3, 5)) {
      run(
          machines,
          Duration.ZERO,
          cluster -> {
            List<Machine> others = cluster.machines.all.subList(1, machines);
            others.forEach(cluster::drain);
            if (machines == 5) {
              others.forEach(Machine::restartServer);
            }
            cluster.sleep(ofSeconds(5));
            cluster.cutPower(Duration.ZERO);
            cluster.start(ofHours(2), machines == 5 ? new int[] {0, 1} : new int[] {0});

            assertThat(cluster.errorOfANewTimestamp()).isNotPositive();
          });
    }
  }

  /** The two are the drained ones, or two of the others. */
  @Test
  void norTwoOfFiveThatStartFirstWhileTwoAreDrained() {
    for (int[] wrong : List.of(new int[] {3, 4}, new int[] {1, 2})) {
      run(
          5,
          Duration.ZERO,
          cluster -> {
            cluster.machines.all.subList(3, 5).forEach(cluster::drain);
            cluster.sleep(ofSeconds(5));
            cluster.cutPower(Duration.ZERO);
            cluster.start(ofHours(2), wrong);
            cluster.start(Duration.ZERO, 0);

            assertThat(cluster.errorOfANewTimestamp()).isNotPositive();
          });
    }
  }

  @Test
  void halfOfTheMachinesServeATableWithALimitOnAge() {
    run(
        4,
        ofHours(1),
        cluster -> {
          cluster.count();
          cluster.cutPower(ofSeconds(10));
          cluster.start(Duration.ZERO, 0, 1);

          assertThat(cluster.count()).isEqualTo(2);
        });
  }

  @Test
  void theFirstMachineToComeBackLeavesNoTimestampsAheadAndTheOthersSetTheTimeRightAtOnce() {
    run(
        3,
        Duration.ZERO,
        cluster -> {
          cluster.cutPower(ofSeconds(30));
          cluster.start(ofDays(365), 0);
          cluster.count();
          cluster.start(Duration.ZERO, 1, 2);
          cluster.sleep(ofSeconds(2));

          assertThat(cluster.errorOfANewTimestamp()).isZero();
        });
  }

  @Test
  void whatWasHiddenWhenALimitWasRaisedStaysHiddenAcrossTwoColdStarts() {
    run(
        3,
        ofSeconds(20),
        cluster -> {
          cluster.put("before any");
          cluster.sleep(ofSeconds(21));
          cluster.limitAge(ofHours(1));
          cluster.restartAfter(ofMinutes(1));
          assertThat(cluster.has("before any")).isFalse();

          cluster.limitAge(ofSeconds(20));
          cluster.put("between");
          cluster.sleep(ofSeconds(90));
          assertThat(cluster.has("between")).isFalse();
          cluster.put("young");
          cluster.limitAge(ofHours(1));
          cluster.restartAfter(ofMinutes(1));

          for (int minute = 0; minute < 5; minute++) {
            assertThat(Stream.of("before any", "between", "young").filter(cluster::has))
                .containsExactly("young");
            cluster.sleep(ofMinutes(1));
          }
        });
  }

  @Test
  void whatExpiredWhileNoCoordinatorRanStaysHiddenAfterAColdStart() {
    run(
        3,
        ofSeconds(60),
        cluster -> {
          cluster.put("r");
          cluster.machines.all.forEach(Machine::killCoordinator);
          cluster.sleep(ofSeconds(61));
          assertThat(cluster.has("r")).isFalse();
          cluster.restartAfter(ofMinutes(1));

          assertThat(cluster.has("r")).isFalse();
        });
  }

  @Test
  void expiryIsLateByAnOutageOnlyUntilTheLimitOnAgeHasPassedOnceMore() {
    run(
        3,
        ofMinutes(5),
        cluster -> {
          cluster.put("before");
          cluster.restartAfter(ofHours(2));
          cluster.put("after");
          cluster.sleep(ofSeconds(285));
          assertThat(cluster.has("before")).isTrue();
          cluster.put("later");
          cluster.sleep(ofSeconds(20));
          assertThat(cluster.has("before")).isFalse();
          assertThat(cluster.has("after")).isFalse();

          cluster.sleep(ofSeconds(279));
          assertThat(cluster.has("later")).isTrue();
          cluster.sleep(ofSeconds(2));
          assertThat(cluster.has("later")).isFalse();
        });
  }

  @Test
  void aCellExpiresOnceTheClusterHasRunForItsLimitHoweverLongItWasOff() {
    run(
        3,
        ofMinutes(5),
        cluster -> {
          cluster.put("r");
          cluster.restartAfter(ofHours(2));
          cluster.sleep(ofMinutes(2));

          assertThat(cluster.errorOfANewTimestamp()).isZero();
          cluster.sleep(ofSeconds(170));
          assertThat(cluster.has("r")).as("before the cluster has run for its limit").isTrue();
          cluster.sleep(ofSeconds(20));
          assertThat(cluster.has("r")).as("after that").isFalse();
        });
  }

  @Test
  void aServerThatIsNotToldOfAStepStampsNoCellThatExpiresEarly() {
    run(
        3,
        ofMinutes(5),
        cluster -> {
          cluster.setClocks(ofHours(2));
          cluster.sleep(ofSeconds(50));
          cluster.machines.loseRepliesToHeartbeats = true;
          cluster.sleep(ofMinutes(5));
          cluster.count();
          cluster.machines.loseRepliesToHeartbeats = false;
          cluster.sleep(ofMinutes(4));

          assertThat(cluster.count()).isEqualTo(2);
        });
  }

  @Test
  void aStepBackWhileTheEndOfARaisedLimitIsOnItsWayHidesNoNewPut() {
    run(
        3,
        ofHours(1),
        cluster -> {
          cluster.setClocks(ofHours(-2));
          cluster.sleep(ofSeconds(50));
          cluster.machines.lostCommands = RunningTimeTest::tellsTheEndOfALimit;
          var raise = OperationRequest.alterTable("t", Cluster.family(ofDays(1)), List.of());
          cluster.machines.client.admin().submit(raise);
          cluster.sleep(ofSeconds(15));
          cluster.put("r");
          cluster.machines.lostCommands = _ -> false;
          cluster.sleep(ofSeconds(5));

          assertThat(cluster.has("r")).isTrue();
          assertThat(cluster.machines.all)
              .allSatisfy(it -> assertThat(skewSeconds(it)).isBetween(-1.0, 1.0));
        });
  }

  @Test
  void aCoordinatorWhoseClocksStoodStillDoesNotTakeTheTimeBack() {
    run(
        3,
        ofMinutes(1),
        cluster -> {
          SimulatedNode coordinator = cluster.leaveOneCoordinator();
          cluster.put("r");
          coordinator.suspend();
          cluster.sleep(ofMinutes(2));
          assertThat(cluster.has("r")).isFalse();
          coordinator.resume();

          for (int look = 0; look < 200; look++) {
            cluster.sleep(Duration.ofMillis(100));
            assertThat(cluster.has("r")).isFalse();
          }
          assertThat(cluster.errorOfANewTimestamp()).isZero();
        });
  }

  @Test
  void aCoordinatorWhoseClocksStoodStillCatchesUpThoughOneWallClockIsBehind() {
    staysHiddenWhenTheCoordinatorWakes(machine -> machine.setClockError(ofSeconds(-5)));
  }

  @Test
  void aCoordinatorWhoseClocksStoodStillCatchesUpThoughOneServerHasRestarted() {
    staysHiddenWhenTheCoordinatorWakes(
        machine -> {
          machine.cutPower();
          machine.start();
        });
  }

  @Test
  void aCoordinatorWhoseClocksStoodStillDoesNotCatchUpPastWhatADeadServerHasStamped() {
    run(
        3,
        ofMinutes(1),
        cluster -> {
          SimulatedNode coordinator = cluster.leaveOneCoordinator();
          SimulatedNode owner = cluster.ownerOfTheTable();
          owner.jumpClock(ofSeconds(-5));
          coordinator.suspend();
          cluster.sleep(ofMinutes(2));
          coordinator.resume();
          cluster.sleep(ofSeconds(3));
          cluster.put("r");
          owner.kill();

          cluster.sleep(ofSeconds(10));
          assertThat(cluster.has("r")).isTrue();
        });
  }

  @Test
  void norDoesItsSuccessorCatchUpPastWhatWasStampedByItsTime() {
    run(
        3,
        ofMinutes(1),
        cluster -> {
          cluster.moveTo(cluster.machines.all.getLast());
          cluster.put("first");
          SimulatedNode coordinator = cluster.leaveOneCoordinator();
          cluster.ownerOfTheTable().jumpClock(ofSeconds(-5));
          coordinator.suspend();
          cluster.sleep(ofMinutes(2));
          coordinator.resume();
          cluster.sleep(ofSeconds(3));
          cluster.put("r");
          cluster.machines.all.getFirst().killCoordinator();
          cluster.machines.all.getFirst().startCoordinator();

          cluster.sleep(ofSeconds(10));
          assertThat(cluster.has("r")).isTrue();
        });
  }

  /** The mishap befalls a machine that has neither the table nor a coordinator. */
  private void staysHiddenWhenTheCoordinatorWakes(Consumer<Machine> mishap) {
    run(
        5,
        ofMinutes(1),
        cluster -> {
          SimulatedNode coordinator = cluster.leaveOneCoordinator();
          cluster.put("r");
          SimulatedNode owner = cluster.ownerOfTheTable();
          coordinator.suspend();
          cluster.sleep(ofMinutes(2));
          List<Machine> all = cluster.machines.all;
          mishap.accept(all.get(all.get(4).server().equals(owner) ? 3 : 4));
          cluster.sleep(ofSeconds(1));
          assertThat(cluster.has("r")).isFalse();
          coordinator.resume();

          cluster.sleep(ofSeconds(20));
          assertThat(cluster.has("r")).isFalse();
        });
  }

  @Test
  void whatExpiredAfterAStepThatNoServerHeardOfStaysHiddenAtATakeover() {
    run(
        3,
        ofMinutes(2),
        cluster -> {
          cluster.expireAfterAnUnheardStep("r");
          cluster.machines.all.getFirst().startCoordinator();

          for (int look = 0; look < 100; look++) {
            cluster.sleep(Duration.ofMillis(100));
            assertThat(cluster.has("r")).isFalse();
          }
        });
  }

  @Test
  void whatExpiredAfterAStepThatNoServerHeardOfStaysHiddenAtAColdStart() {
    run(
        3,
        ofMinutes(2),
        cluster -> {
          cluster.expireAfterAnUnheardStep("r");
          cluster.restartAfter(ofSeconds(1));

          assertThat(cluster.has("r")).isFalse();
        });
  }

  @Test
  void whatAServerStampsAfterItsClocksStoodStillLivesAsLongAsAnyCell() {
    run(
        3,
        ofMinutes(1),
        cluster -> {
          cluster.put("learns where the shard is");
          cluster.machines.all.forEach(Machine::killCoordinator);
          SimulatedNode owner = cluster.ownerOfTheTable();
          owner.suspend();
          cluster.sleep(ofMinutes(2));
          owner.resume();
          cluster.put("r");
          cluster.machines.all.getFirst().startCoordinator();
          cluster.sleep(ofSeconds(10));

          assertThat(cluster.has("r")).isTrue();
        });
  }

  @Test
  void noCellIsHiddenThatAColdStartWouldBringBackSinceTheTimeCouldNotBeMarked() {
    run(
        3,
        ofSeconds(60),
        cluster -> {
          cluster.put("r");
          cluster.machines.all.forEach(Machine::killCoordinator);
          cluster.machines.faultsOfStorage =
              Faults.on(Faults.Call.FENCE, StorageLayout.TIME_MARKS, new Faults.Fate.Refuse());
          cluster.sleep(ofSeconds(61));
          assertThat(cluster.has("r")).isFalse();
          cluster.restartAfter(ofSeconds(1));

          assertThat(cluster.has("r")).isFalse();
        });
  }

  @Test
  void norDoesOneComeBackThatExpiredInTheFirstSecondsOfThat() {
    run(
        3,
        ofSeconds(60),
        cluster -> {
          cluster.put("r");
          cluster.sleep(ofMillis(56_500));
          cluster.machines.all.forEach(Machine::killCoordinator);
          cluster.machines.faultsOfStorage =
              Faults.on(Faults.Call.FENCE, StorageLayout.TIME_MARKS, new Faults.Fate.Refuse());
          cluster.sleep(ofMillis(3_700));
          assertThat(cluster.has("r")).isFalse();
          cluster.restartAfter(ofSeconds(1));

          assertThat(cluster.has("r")).isFalse();
        });
  }

  @Test
  void whileTheTimeCannotBeRecordedNoExpiredCellIsShownAndAllTablesAreServed() {
    run(
        3,
        ofSeconds(30),
        cluster -> {
          var admin = cluster.machines.client.admin();
          admin.run(OperationRequest.createTable("plain", List.of(Family.named("f")), List.of()));
          Table plain = cluster.machines.client.table("plain");
          plain.write(RowChange.of("r").put("f", "q", "v"));
          cluster.put("r");
          cluster.machines.all.forEach(Machine::killCoordinator);
          cluster.machines.faultsOfStorage =
              Faults.on(Faults.Call.FENCE, StorageLayout.TIME_MARKS, new Faults.Fate.Refuse());
          cluster.sleep(ofSeconds(36));

          assertThat(cluster.has("r")).isFalse();
          cluster.put("new");
          assertThat(cluster.has("new")).isTrue();
          plain.write(RowChange.of("r").put("f", "q", "w"));
          assertThat(plain.get("r")).isPresent();
          cluster.machines.faultsOfStorage = Faults.NONE;
          assertThat(cluster.has("r")).isFalse();
        });
  }

  @Test
  void aTableWithALimitOnAgeIsServedThoughEachMarkOfTheTimeIsSlow() {
    servesThoughAMarkTakes(ofMillis(5_500));
  }

  @Test
  void soIsItThoughEachMarkIsSlowerStill() {
    servesThoughAMarkTakes(ofSeconds(8));
  }

  private void servesThoughAMarkTakes(Duration time) {
    run(
        3,
        ofDays(365),
        cluster -> {
          cluster.put("r");
          cluster.machines.all.forEach(Machine::killCoordinator);
          var slow = new Faults.Fate.Succeed(time, Duration.ZERO);
          cluster.machines.faultsOfStorage =
              Faults.on(Faults.Call.FENCE, StorageLayout.TIME_MARKS, slow);
          cluster.sleep(ofSeconds(30));

          assertThat(cluster.has("r")).isTrue();
        });
  }

  @Test
  void aRowThatWasStampedAheadGoesNoFurtherAheadAndOthersGetTrueTimestamps() {
    run(
        1,
        Duration.ZERO,
        cluster -> {
          cluster.cutPower(Duration.ZERO);
          cluster.start(ofHours(2), 0);
          long ahead = stampOfAPut(cluster.table, "ahead");
          cluster.setClocks(Duration.ZERO);
          cluster.sleep(ofMinutes(2));

          assertThat(stampOfAPut(cluster.table, "ahead") - ahead).isBetween(1L, 2L);
          assertThat(cluster.errorOfANewTimestamp()).isZero();
        });
  }

  @Test
  void aMachineThatStartedWithItsClockAheadGivesTrueTimestampsOnceItIsMended() {
    run(
        1,
        Duration.ZERO,
        cluster -> {
          cluster.cutPower(Duration.ZERO);
          cluster.start(ofHours(2), 0);
          cluster.count();
          cluster.setClocks(Duration.ZERO);
          cluster.sleep(ofMinutes(2));

          assertThat(cluster.errorOfANewTimestamp()).isZero();
        });
  }

  @Test
  void halfOfTheMachinesGiveTrueTimestampsAfterAnOutage() {
    run(
        4,
        Duration.ZERO,
        cluster -> {
          cluster.cutPower(ofMinutes(1));
          cluster.start(Duration.ZERO, 0, 1);

          assertThat(cluster.errorOfANewTimestamp()).isZero();
        });
  }

  @Test
  void aWriterWhoseClockDiffersGetsOnesThatAreBehindByTheOutage() {
    run(
        4,
        Duration.ZERO,
        cluster -> {
          cluster.cutPower(ofMinutes(1));
          cluster.start(Duration.ZERO, 0, 1);
          SimulatedNode desk = cluster.simulation.node("desk");
          desk.jumpClock(ofHours(1));
          Table table = cluster.machines.clientOn(desk).table("t");

          long error = stampOfAPut(table, "r") - cluster.simulation.driver().wallMicros();
          assertThat(error / 1_000_000).isBetween(-75L, 0L);
        });
  }

  @Test
  void aCellThatOnlyItsClientTakesForYoungIsRefusedButOldDataIsNot() {
    run(
        1,
        ofMinutes(3),
        cluster -> {
          cluster.setClocks(ofHours(2));
          cluster.sleep(ofMinutes(5));

          assertThatThrownBy(() -> cluster.putAged("r", Duration.ZERO))
              .hasMessageContaining("s behind the cluster's time");
          cluster.putAged("r", ofMinutes(4));
          assertThat(cluster.has("r")).isFalse();
        });
  }

  @Test
  void aPutFromASlowClockLearnsOfItsRefusalWithinSeconds() {
    run(
        1,
        ofMinutes(3),
        cluster -> {
          SimulatedNode caller = cluster.simulation.driver();
          caller.jumpClock(ofSeconds(-30));
          long start = caller.nanos();

          assertThatThrownBy(() -> cluster.putAged("r", Duration.ZERO))
              .hasMessageContaining("s behind the cluster's time");
          assertThat(caller.since(start)).isLessThan(ofSeconds(3));
        });
  }

  /** The steps are longer and shorter than the limit. The puts come before, in and after each. */
  @Test
  void aCellThatAClientStampedIsRefusedOrLastsItsLimitThoughAllClocksAreAhead() {
    for (Duration step : List.of(ofHours(2), ofMinutes(1))) {
      run(
          1,
          ofMinutes(3),
          cluster -> {
            cluster.setClocks(step);
            var taken = new ArrayDeque<Long>();
            for (int turn = 0; turn < 30; turn++) {
              long now = cluster.simulation.driver().wallMicros();
              try {
                cluster.putAged("r" + now, Duration.ZERO);
                taken.add(now);
              } catch (RefloatException e) {
                assertThat(e).hasMessageContaining("s behind the cluster's time");
                assertThat(turn).as("turns before the first refusal").isGreaterThan(2);
              }
              taken.removeIf(it -> cluster.simulation.driver().wallMicros() - it > 175_000_000);
              assertThat(taken).allMatch(it -> cluster.has("r" + it));
              cluster.sleep(ofSeconds(20));
            }
          });
    }
  }

  @Test
  void noLimitOnAgeIsGivenWhileAllClocksAreAheadOfTheOperators() {
    run(
        1,
        Duration.ZERO,
        cluster -> {
          cluster.setClocks(ofHours(2));
          cluster.sleep(ofMinutes(5));
          cluster.putAged("r", Duration.ZERO);

          assertThatThrownBy(() -> cluster.limitAge(ofMinutes(3)))
              .hasMessageContaining("s behind the cluster's time");
          cluster.setClocks(Duration.ZERO);
          cluster.sleep(ofSeconds(90));
          cluster.limitAge(ofMinutes(3));
          assertThat(cluster.has("r")).isTrue();
        });
  }

  @Test
  void aCellThatIsPutWhileALimitWaitsForItsTurnIsRefusedOrLasts() {
    run(
        1,
        Duration.ZERO,
        cluster -> {
          cluster.setClocks(ofHours(2));
          cluster.sleep(ofMinutes(5));
          var admin = cluster.machines.client.admin();
          admin.submit(OperationRequest.holdTable("t").withDeadline(ofSeconds(10)));
          cluster.sleep(ofSeconds(1));
          try {
            admin.submit(OperationRequest.alterTable("t", Cluster.family(ofMinutes(3)), List.of()));
            cluster.putAged("r", Duration.ZERO);
          } catch (RefloatException e) {
            assertThat(e).hasMessageContaining("s behind the cluster's time");
            return;
          }
          cluster.sleep(ofSeconds(20));

          assertThat(cluster.has("r")).as("after 20 s of 180").isTrue();
        });
  }

  /** Its timestamp comes from a clock that no node or client has, such as a sensor's. */
  @Test
  void whileAllClocksAreAheadWithItsClientsOnlyACellWithATrueTimestampGoesEarly() {
    run(
        1,
        ofMinutes(3),
        cluster -> {
          SimulatedNode client = cluster.simulation.node("client");
          client.jumpClock(ofHours(2));
          cluster.setClocks(ofHours(2));
          cluster.sleep(ofMinutes(5));
          long now = cluster.simulation.driver().wallMicros();
          cluster
              .machines
              .clientOn(client)
              .table("t")
              .write(RowChange.of("r").put("f", copyFromUtf8("q"), now, copyFromUtf8("v")));
          cluster.put("stamped by the server");
          cluster.sleep(ofSeconds(170));

          assertThat(cluster.has("r")).isFalse();
          assertThat(cluster.has("stamped by the server")).isTrue();
        });
  }

  @Test
  void anExpiredCellStaysHiddenWhenAllClocksGoBack() {
    run(
        1,
        ofSeconds(10),
        cluster -> {
          cluster.put("r");
          cluster.setClocks(ofHours(-2));
          cluster.sleep(ofSeconds(70));

          assertThat(cluster.has("r")).isFalse();
        });
  }

  private static boolean tellsTheEndOfALimit(CommandRequest command) {
    return command.getSchemasList().stream()
        .flatMap(schema -> schema.getFamiliesList().stream())
        .flatMap(family -> family.getFormerList().stream())
        .anyMatch(limits -> limits.getEndedMicros() != 0);
  }

  private static double skewSeconds(Machine machine) {
    return machine.server().metrics().value("refloat_clock_skew_seconds");
  }

  @Test
  void aServerThatWasSuspendedDoesNotBringBackWhatExpiredOnAnother() {
    run(
        3,
        ofSeconds(1),
        cluster -> {
          cluster.moveTo(cluster.machines.all.getFirst());
          cluster.put("r");
          cluster.machines.loseRepliesToHeartbeats = true;
          cluster.machines.all.getLast().suspendServer(Duration.ofMillis(1_200));
          assertThat(cluster.has("r")).isFalse();

          cluster.moveTo(cluster.machines.all.getLast());

          assertThat(cluster.has("r")).as("on the server that was suspended").isFalse();
        });
  }

  @Test
  void norDoesOneThatWasSuspendedWithOneOfItsWitnesses() {
    staysHiddenOnTheThirdMachineOfSevenAfterASuspensionOf(2, 3);
  }

  @Test
  void norDoesOneThatWasSuspendedWithBothOfItsWitnesses() {
    staysHiddenOnTheThirdMachineOfSevenAfterASuspensionOf(2, 3, 4);
  }

  /** In one rack, a server first asks the next two for the time. */
  private void staysHiddenOnTheThirdMachineOfSevenAfterASuspensionOf(Integer... which) {
    run(
        7,
        ofSeconds(1),
        cluster -> {
          List<Machine> all = cluster.machines.all;
          List<SimulatedNode> suspended = Stream.of(which).map(i -> all.get(i).server()).toList();
          cluster.moveTo(all.getLast());
          cluster.put("r");
          cluster.machines.loseRepliesToHeartbeats = true;
          suspended.forEach(SimulatedNode::suspend);
          cluster.sleep(ofMillis(1_200));
          suspended.forEach(SimulatedNode::resume);
          assertThat(cluster.has("r")).isFalse();

          cluster.moveTo(all.get(2));

          assertThat(cluster.has("r")).as("on the third machine").isFalse();
        });
  }

  @Test
  void aServerThatWasSuspendedHidesWhatExpiredMeanwhile() {
    run(
        1,
        ofSeconds(1),
        cluster -> {
          cluster.put("r");
          cluster.machines.loseRepliesToHeartbeats = true;
          cluster.machines.all.getFirst().suspendServer(Duration.ofMillis(1_200));

          assertThat(cluster.has("r")).isFalse();
        });
  }

  @Test
  void aServerThatWasSuspendedWithNoCoordinatorHidesWhatExpiredMeanwhile() {
    for (Duration stop : List.of(Duration.ofMillis(1_200), ofMinutes(2))) {
      run(
          3,
          ofSeconds(1),
          cluster -> {
            cluster.put("r");
            cluster.machines.all.forEach(Machine::killCoordinator);
            SimulatedNode owner = cluster.ownerOfTheTable();
            owner.suspend();
            cluster.sleep(stop);
            owner.resume();

            assertThat(cluster.has("r")).isFalse();
          });
    }
  }

  @Test
  void aPutSurvivesHoweverSoonItFollowsTheWakingOfItsServerAndTheOnlyCoordinator() {
    for (int millis : List.of(0, 20, 180, 600, 3_000)) {
      run(
          3,
          ofMinutes(1),
          cluster -> {
            Machine machine = cluster.machines.all.getFirst();
            cluster.moveTo(machine);
            cluster.put("old");
            var stopped = List.of(cluster.leaveOneCoordinator(), machine.server());
            stopped.forEach(SimulatedNode::suspend);
            cluster.sleep(ofMinutes(2));
            stopped.forEach(SimulatedNode::resume);
            cluster.sleep(Duration.ofMillis(millis));
            cluster.put("r");
            assertThat(cluster.errorOfANewTimestamp()).isZero();
            machine.cutPower();
            machine.start();

            cluster.sleep(ofSeconds(10));
            assertThat(cluster.has("r")).isTrue();
          });
    }
  }

  @Test
  void aCoordinatorWhoseClocksStoodStillCatchesUpThoughEveryServerHasRestarted() {
    run(
        3,
        ofMinutes(1),
        cluster -> {
          SimulatedNode coordinator = cluster.leaveOneCoordinator();
          cluster.put("r");
          coordinator.suspend();
          cluster.sleep(ofSeconds(61));
          assertThat(cluster.has("r")).isFalse();
          cluster.machines.all.forEach(Machine::restartServer);
          coordinator.resume();

          assertThat(cluster.has("r")).isFalse();
        });
  }

  @Test
  void aServerWhoseMonotonicClockHasLeaptExpiresNothingAndLeadsNoCoordinatorAstray() {
    for (boolean startsCold : List.of(false, true)) {
      run(
          3,
          ofMinutes(5),
          cluster -> {
            cluster.put("r");
            cluster.machines.all.forEach(Machine::killCoordinator);
            cluster.ownerOfTheTable().leap(ofHours(1));
            assertThat(cluster.has("r")).isTrue();
            cluster.sleep(ofSeconds(5));
            if (startsCold) {
              cluster.restartAfter(ofSeconds(1));
            } else {
              cluster.machines.all.getFirst().startCoordinator();
            }
            cluster.sleep(ofSeconds(10));

            assertThat(cluster.has("r")).isTrue();
            assertThat(cluster.errorOfANewTimestamp()).isZero();
          });
    }
  }

  @Test
  void aLeapThatNobodyIsLeftToBearOutDoesNotCount() {
    run(
        1,
        ofMinutes(5),
        cluster -> {
          Machine machine = cluster.machines.all.getFirst();
          cluster.put("r");
          machine.killCoordinator();
          machine.server().leap(ofHours(1));
          assertThat(cluster.has("r")).isTrue();
          machine.startCoordinator();
          cluster.sleep(ofSeconds(10));

          assertThat(cluster.has("r")).isTrue();
        });
  }

  @Test
  void anEarlierLeapOfTheCoordinatorDoesNotBearOutThatOfTheOnlyServer() {
    run(
        1,
        ofMinutes(5),
        cluster -> {
          Machine machine = cluster.machines.all.getFirst();
          cluster.put("r");
          machine.coordinator().leap(ofHours(1));
          cluster.sleep(ofSeconds(5));
          machine.server().leap(ofHours(1));

          assertThat(cluster.has("r")).isTrue();
        });
  }

  @Test
  void aLeapOfTheActiveCoordinatorsMachineExpiresNothing() {
    run(
        3,
        ofMinutes(5),
        cluster -> {
          Machine machine = cluster.machines.all.getFirst();
          cluster.moveTo(machine);
          cluster.put("r");
          cluster.leaveOneCoordinator().leap(ofHours(1));
          machine.server().leap(ofHours(1));

          for (int look = 0; look < 100; look++) {
            assertThat(cluster.has("r")).isTrue();
            cluster.sleep(ofSeconds(1));
          }
          assertThat(cluster.errorOfANewTimestamp()).isZero();
        });
  }

  @Test
  void smallLeapsOfOneServerDoNotAddUp() {
    run(
        3,
        ofMinutes(3),
        cluster -> {
          cluster.leaveOneCoordinator();
          cluster.put("r");
          for (int leap = 0; leap < 100; leap++) {
            cluster.machines.all.getLast().server().leap(ofSeconds(1));
            cluster.sleep(ofSeconds(1));
            assertThat(cluster.has("r")).isTrue();
          }
          assertThat(cluster.errorOfANewTimestamp()).isBetween(0L, 1L);
        });
  }

  @Test
  void aSmallLeapOfOneServerHidesNothingThatItsNextOwnerWouldShow() {
    run(
        3,
        ofSeconds(2),
        cluster -> {
          cluster.leaveOneCoordinator();
          cluster.put("r");
          cluster.sleep(ofSeconds(1));
          cluster.ownerOfTheTable().leap(Duration.ofMillis(1_500));

          assertThat(cluster.has("r")).isTrue();
        });
  }

  @Test
  void smallLeapsOfTheActiveCoordinatorDoNotAddUp() {
    run(
        3,
        ofSeconds(30),
        cluster -> {
          SimulatedNode coordinator = cluster.leaveOneCoordinator();
          cluster.put("r");
          for (int leap = 0; leap < 20; leap++) {
            coordinator.leap(ofSeconds(1));
            cluster.sleep(ofSeconds(1));
          }

          assertThat(cluster.has("r")).isTrue();
        });
  }

  @Test
  void theReturnOfASecondMachineNeedsNoColdStart() {
    run(
        2,
        ofSeconds(30),
        cluster -> {
          cluster.machines.all.getLast().cutPower();
          cluster.sleep(ofSeconds(14));
          long before = cluster.machines.mostColdStartsTold;
          cluster.machines.all.getLast().start();
          cluster.sleep(ofSeconds(14));

          assertThat(cluster.machines.mostColdStartsTold).isEqualTo(before);
        });
  }

  @Test
  void smallLeapsInQuickSuccessionDoNotAddUp() {
    run(
        3,
        ofSeconds(30),
        cluster -> {
          SimulatedNode coordinator = cluster.leaveOneCoordinator();
          cluster.put("r");
          for (int leap = 0; leap < 100; leap++) {
            coordinator.leap(Duration.ofMillis(1_500));
            cluster.sleep(Duration.ofMillis(150));
          }

          assertThat(cluster.has("r")).isTrue();
        });
  }

  @Test
  void norDoThoseOfAWholeMachine() {
    for (int machine : List.of(0, 2)) {
      for (Duration by : List.of(Duration.ofMillis(700), Duration.ofMillis(1_700))) {
        run(
            3,
            ofSeconds(30),
            cluster -> {
              cluster.leaveOneCoordinator();
              cluster.put("r");
              for (int leap = 0; leap < 100; leap++) {
                cluster.machines.all.get(machine).processes().forEach(it -> it.leap(by));
                cluster.sleep(Duration.ofMillis(100));
              }
              cluster.sleep(ofSeconds(5));

              assertThat(cluster.errorOfANewTimestamp()).isZero();
              assertThat(cluster.has("r")).isTrue();
            });
      }
    }
  }

  @Test
  void shortPausesOfEveryProcessInQuickSuccessionLoseNoTime() {
    run(
        3,
        ofSeconds(30),
        cluster -> {
          var all = new ArrayList<SimulatedNode>();
          cluster.machines.all.forEach(it -> all.addAll(it.processes()));
          for (int pause = 0; pause < 20; pause++) {
            all.forEach(SimulatedNode::pause);
            cluster.sleep(Duration.ofMillis(1_200));
            all.forEach(SimulatedNode::resume);
            cluster.sleep(Duration.ofMillis(100));
          }

          assertThat(cluster.errorOfANewTimestamp()).isZero();
        });
  }

  @Test
  void aClockThatRunsSmoothlyAtManyTimesItsRateExpiresNothingEarly() {
    run(
        3,
        ofSeconds(30),
        cluster -> {
          cluster.leaveOneCoordinator();
          cluster.put("r");
          for (int leap = 0; leap < 2_000; leap++) {
            cluster
                .machines
                .all
                .getFirst()
                .processes()
                .forEach(it -> it.leap(Duration.ofMillis(50)));
            cluster.sleep(Duration.ofMillis(10));
          }

          assertThat(cluster.has("r")).isTrue();
        });
  }

  @Test
  void norDoesOneWhoseTimersRunAsFast() {
    for (int times : List.of(6, 8, 10)) {
      expiresNothingEarlyAt(times);
    }
  }

  @Test
  void norDoesOneAtSixtyTimesItsRate() {
    expiresNothingEarlyAt(60);
  }

  private void expiresNothingEarlyAt(int times) {
    run(
        3,
        ofSeconds(30),
        cluster -> {
          cluster.leaveOneCoordinator();
          cluster.put("r");
          List<SimulatedNode> fast = cluster.machines.all.getFirst().processes();
          fast.forEach(it -> it.runAt(times));
          cluster.sleep(ofSeconds(20));
          fast.forEach(it -> it.runAt(1));
          cluster.sleep(ofSeconds(3));

          assertThat(cluster.has("r")).isTrue();
          assertThat(cluster.errorOfANewTimestamp()).isZero();
        });
  }

  @Test
  void twoMachinesOfThreeThatWereSuspendedTogetherDoNotOutvoteTheCoordinator() {
    run(
        3,
        ofSeconds(2),
        cluster -> {
          List<Machine> all = cluster.machines.all;
          cluster.leaveOneCoordinator();
          cluster.put("r");
          all.subList(1, 3).forEach(it -> it.server().suspend());
          cluster.sleep(ofSeconds(3));
          all.subList(1, 3).forEach(it -> it.server().resume());
          cluster.sleep(ofSeconds(3));

          assertThat(cluster.errorOfANewTimestamp()).isZero();
          assertThat(cluster.has("r")).isFalse();
        });
  }

  @Test
  void briefSuspensionsOfBothMachinesWithAServerDoNotAddUp() {
    staysTrueAfterBriefSuspensionsOfTwo(cluster -> cluster.machines.all.getFirst().server().kill());
  }

  @Test
  void norDoThoseOfTwoOfThreeMachinesWithAServer() {
    staysTrueAfterBriefSuspensionsOfTwo(_ -> {});
  }

  private void staysTrueAfterBriefSuspensionsOfTwo(Script before) {
    run(
        3,
        ofMinutes(5),
        cluster -> {
          before.run(cluster);
          cluster.leaveOneCoordinator();
          List<Machine> two = cluster.machines.all.subList(1, 3);
          for (int time = 0; time < 8; time++) {
            two.forEach(it -> it.server().suspend());
            cluster.sleep(ofSeconds(1));
            two.forEach(it -> it.server().resume());
            cluster.sleep(ofMillis(1_500));
          }

          assertThat(cluster.errorOfANewTimestamp()).isBetween(-2L, 2L);
        });
  }

  @Test
  void withServersOnTwoMachinesAndTheCoordinatorOnAThirdNoFastClockIsBelieved() {
    for (int fast : List.of(0, 1, 2)) {
      run(
          3,
          ofSeconds(25),
          cluster -> {
            List<Machine> all = cluster.machines.all;
            all.getFirst().server().kill();
            cluster.leaveOneCoordinator();
            cluster.put("r");
            all.get(fast).processes().forEach(it -> it.runAt(2));

            for (int look = 0; look < 400; look++) {
              cluster.sleep(Duration.ofMillis(50));
              assertThat(cluster.has("r")).isTrue();
            }
            assertThat(cluster.errorOfANewTimestamp()).isZero();
          });
    }
  }

  @Test
  void eitherOfTwoServersThatWasSuspendedBrieflyHidesWhatExpiredMeanwhile() {
    for (int machines : List.of(2, 3)) {
      for (int owner : List.of(machines - 2, machines - 1)) {
        run(
            machines,
            ofSeconds(1),
            cluster -> {
              List<Machine> all = cluster.machines.all;
              all.subList(0, machines - 2).forEach(it -> it.server().kill());
              cluster.leaveOneCoordinator();
              cluster.moveTo(all.get(owner));
              cluster.put("r");
              List<SimulatedNode> stopped = all.get(owner).processes();
              stopped.forEach(SimulatedNode::suspend);
              cluster.sleep(Duration.ofMillis(1_200));
              stopped.forEach(SimulatedNode::resume);

              assertThat(cluster.has("r")).isFalse();
            });
      }
    }
  }

  @Test
  void smallLeapsOfOneOfTwoMachinesDoNotAddUp() {
    run(
        2,
        ofSeconds(30),
        cluster -> {
          cluster.leaveOneCoordinator();
          cluster.put("r");
          for (int leap = 0; leap < 20; leap++) {
            cluster.machines.all.getFirst().processes().forEach(it -> it.leap(ofSeconds(1)));
            cluster.sleep(ofSeconds(1));
          }

          assertThat(cluster.has("r")).isTrue();
        });
  }

  @Test
  void aPauseOfEveryProcessCountsTowardsACellsAge() {
    for (int machines : List.of(1, 3)) {
      run(
          machines,
          ofSeconds(20),
          cluster -> {
            cluster.put("r");
            var all = new ArrayList<SimulatedNode>();
            cluster.machines.all.forEach(it -> all.add(it.server()));
            cluster.machines.all.stream().limit(2).forEach(it -> all.add(it.coordinator()));
            all.forEach(SimulatedNode::pause);
            cluster.sleep(ofSeconds(30));
            all.forEach(SimulatedNode::resume);

            assertThat(cluster.errorOfANewTimestamp()).isZero();
            assertThat(cluster.has("r")).isFalse();
          });
    }
  }

  @Test
  void theFirstMachineToWakeFromAPauseOfAllStampsNothingInThePast() {
    run(
        3,
        ofSeconds(30),
        cluster -> {
          List<Machine> all = cluster.machines.all;
          cluster.moveTo(all.getFirst());
          cluster.put("learns where the shard is");
          var first = List.of(cluster.leaveOneCoordinator(), all.getFirst().server());
          var others = List.of(all.get(1).server(), all.get(2).server());
          Stream.concat(first.stream(), others.stream()).forEach(SimulatedNode::pause);
          cluster.sleep(ofSeconds(35));
          first.forEach(SimulatedNode::resume);
          others.forEach(it -> cluster.simulation.driver().after(ofSeconds(2), it::resume));
          cluster.put("r");
          cluster.sleep(ofSeconds(8));

          assertThat(cluster.has("r")).isTrue();
        });
  }

  @Test
  void aServerThatNobodyElseAnswersRefusesOnlyTablesWithALimitOnAge() {
    run(
        3,
        ofMinutes(5),
        cluster -> {
          Machine last = cluster.machines.all.getLast();
          var admin = cluster.machines.client.admin();
          admin.run(OperationRequest.createTable("plain", List.of(Family.named("f")), List.of()));
          admin.run(OperationRequest.moveShard("plain", copyFromUtf8("r"), last.toString()));
          Table plain = cluster.machines.client.table("plain");
          cluster.moveTo(last);
          cluster.put("r");
          plain.write(RowChange.of("r").put("f", "q", "v"));
          cluster.machines.all.subList(0, 2).forEach(Machine::cutPower);

          assertThat(plain.get("r")).isPresent();
          assertThatThrownBy(() -> cluster.has("r")).hasMessageContaining("could not be confirmed");
          cluster.machines.all.getFirst().startCoordinator();
          assertThat(cluster.has("r")).isTrue();
        });
  }

  @Test
  void timestampsAreTrueAtOnceIfEveryServerRestartedWhileTheCoordinatorWasPaused() {
    for (int millisUntilTheyDie : List.of(0, 600)) {
      run(
          3,
          Duration.ZERO,
          cluster -> {
            SimulatedNode coordinator = cluster.leaveOneCoordinator();
            coordinator.pause();
            cluster.sleep(Duration.ofMillis(millisUntilTheyDie));
            cluster.machines.all.forEach(it -> it.server().kill());
            cluster.sleep(ofSeconds(20));
            cluster.machines.all.forEach(Machine::restartServer);
            coordinator.resume();

            assertThat(cluster.errorOfANewTimestamp()).isZero();
          });
    }
  }

  @Test
  void aLeapOfTheMachineThatHasEveryServerExpiresNothing() {
    run(
        2,
        ofMinutes(5),
        cluster -> {
          Machine machine = cluster.machines.all.getLast();
          var servers = List.of(machine.server(), machine.startSecondServer());
          cluster.machines.all.getFirst().server().kill();
          cluster.leaveOneCoordinator();
          cluster.put("r");
          servers.forEach(it -> it.leap(ofHours(2)));

          assertThat(cluster.has("r")).isTrue();
          cluster.sleep(ofSeconds(5));
          assertThat(cluster.has("r")).isTrue();
          assertThat(cluster.errorOfANewTimestamp()).isZero();
        });
  }

  @Test
  void aLeapOfTheMachineThatHasEveryServerAndTheActiveCoordinatorExpiresNothing() {
    run(
        2,
        ofMinutes(5),
        cluster -> {
          List<Machine> all = cluster.machines.all;
          all.getLast().server().kill();
          var leaping = List.of(cluster.leaveOneCoordinator(), all.getFirst().server());
          all.getLast().startCoordinator();
          cluster.sleep(ofSeconds(5));
          cluster.put("r");
          leaping.forEach(it -> it.leap(ofHours(2)));

          assertThat(cluster.has("r")).as("at once").isTrue();
          cluster.sleep(ofSeconds(5));
          assertThat(cluster.has("r")).as("later").isTrue();
          assertThat(cluster.errorOfANewTimestamp()).isLessThanOrEqualTo(0);
        });
  }

  @Test
  void serversThatWakeLongAfterTheOthersAgeNothingThatWasStampedMeanwhile() {
    for (boolean coordinatorRestarts : List.of(false, true)) {
      run(
          3,
          ofSeconds(60),
          cluster -> {
            List<Machine> all = cluster.machines.all;
            cluster.moveTo(all.getFirst());
            SimulatedNode coordinator = cluster.leaveOneCoordinator();
            coordinator.pause();
            all.forEach(it -> it.server().pause());
            cluster.sleep(ofSeconds(90));
            if (coordinatorRestarts) {
              all.getFirst().killCoordinator();
              all.getFirst().startCoordinator();
              all.getFirst().server().resume();
            } else {
              coordinator.resume();
              all.getFirst().restartServer();
            }
            cluster.sleep(ofSeconds(20));
            cluster.put("r");
            all.subList(1, 3).forEach(it -> it.server().resume());
            cluster.sleep(ofSeconds(10));

            assertThat(cluster.has("r")).isTrue();
            assertThat(cluster.errorOfANewTimestamp()).isZero();
          });
    }
  }

  @Test
  void theOnlyServerStampsNothingInThePastIfItWakesBeforeTheCoordinator() {
    run(
        1,
        ofSeconds(30),
        cluster -> {
          Machine machine = cluster.machines.all.getFirst();
          cluster.put("learns where the shard is");
          machine.coordinator().pause();
          machine.server().pause();
          cluster.sleep(ofSeconds(35));
          machine.server().resume();
          cluster.put("r");
          assertThat(cluster.errorOfANewTimestamp()).isZero();
          machine.coordinator().resume();

          for (int look = 0; look < 20; look++) {
            assertThat(cluster.has("r")).isTrue();
            cluster.sleep(Duration.ofMillis(500));
          }
        });
  }

  @Test
  void withNoCoordinatorTheWallClockOfARestartedServerConfirmsTheTime() {
    servesWithNoCoordinator(cluster -> cluster.machines.all.getLast().restartServer());
  }

  @Test
  void withNoCoordinatorAndNoOtherServerTheWallClockOfStorageConfirmsTheTime() {
    servesWithNoCoordinator(
        cluster -> {
          cluster.machines.storageShowsItsClock = true;
          cluster.machines.all.getLast().cutPower();
        });
  }

  @Test
  @KnownBug(id = "S13", failsWith = "needs the cluster's time")
  void theLastServerServesWithNoCoordinatorThoughStorageShowsNoClock() {
    servesWithNoCoordinator(cluster -> cluster.machines.all.getLast().cutPower());
  }

  final void servesWithNoCoordinator(Script mishap) {
    run(
        2,
        ofSeconds(30),
        cluster -> {
          cluster.moveTo(cluster.machines.all.getFirst());
          cluster.put("old");
          cluster.machines.all.forEach(Machine::killCoordinator);
          mishap.run(cluster);
          cluster.sleep(ofSeconds(5));
          assertThat(cluster.has("old")).isTrue();
          SimulatedNode owner = cluster.machines.all.getFirst().server();
          owner.pause();
          cluster.sleep(ofSeconds(30));
          owner.resume();
          assertThat(cluster.has("old")).isFalse();
          cluster.put("r");
          owner.leap(ofHours(1));

          assertThat(cluster.has("r")).isTrue();
          assertThat(cluster.errorOfANewTimestamp()).isZero();
        });
  }

  @Test
  void noWallClockConfirmsTheTimeOfAServerThatWasSuspended() {
    run(
        2,
        ofSeconds(1),
        cluster -> {
          cluster.moveTo(cluster.machines.all.getFirst());
          cluster.put("r");
          cluster.machines.all.forEach(Machine::killCoordinator);
          cluster.machines.storageShowsItsClock = true;
          cluster.machines.all.getLast().restartServer();
          cluster.machines.all.getFirst().suspendServer(Duration.ofMillis(1_200));

          assertThatThrownBy(() -> cluster.has("r")).hasMessageContaining("could not be confirmed");
        });
  }

  @Test
  void aCoordinatorWhoseClocksStoodStillCatchesUpThoughTheOtherServersStayDead() {
    for (int owner : List.of(0, 2)) {
      run(
          3,
          ofSeconds(25),
          cluster -> {
            List<Machine> all = cluster.machines.all;
            var admin = cluster.machines.client.admin();
            admin.run(OperationRequest.createTable("u", Cluster.family(ofHours(1)), List.of()));
            var stopped = List.of(cluster.leaveOneCoordinator(), all.getFirst().server());
            admin.run(OperationRequest.moveShard("u", copyFromUtf8("r"), all.get(1).toString()));
            cluster.moveTo(all.get(owner));
            cluster.put("old");
            stopped.forEach(SimulatedNode::suspend);
            cluster.machines.loseHeartbeats = true; // a suspended machine takes no packets
            cluster.sleep(ofSeconds(35));
            all.subList(1, 3).forEach(Machine::cutPower);
            cluster.machines.loseHeartbeats = false;
            stopped.forEach(SimulatedNode::resume);

            assertThat(cluster.has("old")).isFalse();
            cluster.put("r");
            all.get(2).start();
            cluster.sleep(ofSeconds(10));
            assertThat(cluster.has("r")).isTrue();
          });
    }
  }

  @Test
  void nothingComesBackIfTheCoordinatorIsPausedAgainBeforeItHasTheTime() {
    run(
        3,
        ofSeconds(25),
        cluster -> {
          List<Machine> all = cluster.machines.all;
          SimulatedNode coordinator = cluster.leaveOneCoordinator();
          cluster.put("r");
          coordinator.pause();
          all.forEach(it -> it.server().pause());
          cluster.sleep(ofSeconds(4));
          coordinator.resume();
          cluster.sleep(Duration.ofMillis(1_400));
          coordinator.pause();
          cluster.machines.loseHeartbeats = true; // or they would outlive their senders
          all.forEach(it -> it.server().resume());
          cluster.sleep(ofSeconds(30));
          assertThat(cluster.has("r")).as("before the restart").isFalse();
          cluster.machines.loseHeartbeats = false;
          all.forEach(Machine::restartServer);
          coordinator.resume();

          assertThat(cluster.has("r")).as("after the restart").isFalse();
        });
  }

  @Test
  void theFirstMachineToWakeStampsNothingInThePastInATableWithNoLimitOnAge() {
    run(
        3,
        Duration.ZERO,
        cluster -> {
          List<Machine> all = cluster.machines.all;
          cluster.moveTo(all.getFirst());
          cluster.put("learns where the shard is");
          var first = List.of(cluster.leaveOneCoordinator(), all.getFirst().server());
          var others = List.of(all.get(1).server(), all.get(2).server());
          Stream.concat(first.stream(), others.stream()).forEach(SimulatedNode::pause);
          cluster.sleep(ofSeconds(20));
          first.forEach(SimulatedNode::resume);
          others.forEach(it -> cluster.simulation.driver().after(ofSeconds(4), it::resume));
          cluster.sleep(Duration.ofMillis(2_500));

          assertThat(cluster.errorOfANewTimestamp()).isZero();
        });
  }

  @Test
  void serversThatWerePausedAgeNothingThatASuspendedMachineStampedOnWaking() {
    run(
        3,
        ofSeconds(20),
        cluster -> {
          List<Machine> all = cluster.machines.all;
          cluster.moveTo(all.getFirst());
          cluster.put("learns where the shard is");
          var stopped = List.of(cluster.leaveOneCoordinator(), all.getFirst().server());
          var others = List.of(all.get(1).server(), all.get(2).server());
          stopped.forEach(SimulatedNode::suspend);
          cluster.machines.loseHeartbeats = true; // a suspended machine takes no packets
          cluster.sleep(Duration.ofMillis(1_200));
          others.forEach(SimulatedNode::pause);
          cluster.sleep(ofSeconds(22));
          cluster.machines.loseHeartbeats = false;
          stopped.forEach(SimulatedNode::resume);
          cluster.put("r");
          assertThat(cluster.has("r")).as("before the others wake").isTrue();
          others.forEach(SimulatedNode::resume);
          cluster.sleep(ofSeconds(5));

          assertThat(cluster.has("r")).as("after the others woke").isTrue();
        });
  }

  @Test
  void norDoTheyIfAFreshProcessHasCopiedTheTimeOfTheSuspendedMachine() {
    List<Consumer<Machine>> starts = List.of(Machine::restartServer, Machine::startCoordinator);
    for (Consumer<Machine> start : starts) {
      run(
          4,
          ofSeconds(40),
          cluster -> {
            List<Machine> all = cluster.machines.all;
            List<SimulatedNode> sleepers = cluster.suspendTheFirstMachineAndPauseTheRest();
            if (start.equals(starts.getLast())) {
              all.getFirst().killCoordinator();
            }
            start.accept(all.get(1));
            cluster.put("r");
            sleepers.forEach(SimulatedNode::resume);
            cluster.sleep(ofSeconds(10));

            assertThat(cluster.has("r")).isTrue();
            assertThat(cluster.errorOfANewTimestamp()).isZero();
          });
    }
  }

  @Test
  void norIfOneOfThemWakesEarlyAndHearsOnlyTheSuspendedMachine() {
    run(
        4,
        ofSeconds(40),
        cluster -> {
          List<SimulatedNode> sleepers = cluster.suspendTheFirstMachineAndPauseTheRest();
          sleepers.getFirst().resume();
          cluster.put("r");
          sleepers.forEach(SimulatedNode::resume);
          cluster.sleep(ofSeconds(10));

          assertThat(cluster.has("r")).isTrue();
          assertThat(cluster.errorOfANewTimestamp()).isZero();
        });
  }

  @Test
  void norIfItAsksTheCoordinatorJustAsThatWakes() {
    run(
        4,
        ofSeconds(40),
        cluster -> {
          SimulatedNode early = cluster.machines.all.get(1).server();
          List<SimulatedNode> sleepers =
              cluster.suspendTheFirstMachineAndPauseTheRest(
                  () ->
                      cluster.simulation.driver().after(Duration.ofMillis(43_500), early::resume));
          cluster.sleep(ofSeconds(1));
          cluster.put("r");
          sleepers.forEach(SimulatedNode::resume);
          cluster.sleep(ofSeconds(10));

          assertThat(cluster.has("r")).isTrue();
        });
  }

  @Test
  void norIfTheirLastHeartbeatsArriveWellAfterItHasWoken() {
    run(
        4,
        ofSeconds(40),
        cluster -> {
          List<Machine> all = cluster.machines.all;
          cluster.leaveOneCoordinator();
          cluster.moveTo(all.getFirst());
          cluster.put("learns where the shard is");
          List<SimulatedNode> sleepers = all.stream().skip(1).map(Machine::server).toList();
          all.getFirst().processes().forEach(SimulatedNode::suspend);
          cluster.machines.loseHeartbeats = true;
          cluster.sleep(Duration.ofMillis(300));
          sleepers.forEach(SimulatedNode::pause);
          cluster.sleep(ofSeconds(45));
          cluster.machines.loseHeartbeats = false;
          all.getFirst().processes().forEach(SimulatedNode::resume);
          for (int i = 0; i < sleepers.size(); i++) {
            Runnable arrival = requireNonNull(cluster.machines.lateHeartbeats.get(sleepers.get(i)));
            cluster.simulation.driver().after(Duration.ofMillis(600L * (i + 1)), arrival);
          }
          cluster.put("r");
          sleepers.forEach(SimulatedNode::resume);
          cluster.sleep(ofSeconds(10));

          assertThat(cluster.has("r")).isTrue();
        });
  }

  @Test
  void norIfAServerHadBegunToJoinJustBeforeTheSuspension() {
    run(
        4,
        ofSeconds(40),
        cluster -> {
          List<Machine> all = cluster.machines.all;
          cluster.leaveOneCoordinator();
          cluster.moveTo(all.getFirst());
          cluster.put("learns where the shard is");
          all.get(1).restartServer();
          cluster.sleep(Duration.ofMillis(900));
          all.getFirst().processes().forEach(SimulatedNode::suspend);
          all.subList(2, 4).forEach(it -> it.server().pause());
          cluster.machines.loseHeartbeats = true; // a suspended machine takes no packets
          cluster.sleep(ofSeconds(45));
          cluster.machines.loseHeartbeats = false;
          all.getFirst().processes().forEach(SimulatedNode::resume);
          cluster.sleep(ofSeconds(1));
          cluster.put("r");
          all.subList(2, 4).forEach(it -> it.server().resume());
          cluster.sleep(ofSeconds(10));

          assertThat(cluster.has("r")).isTrue();
        });
  }

  @Test
  void norIfTheSleeperSharesItsMachineWithACoordinatorThatCopiedTheTime() {
    for (boolean isRestarted : List.of(true, false)) {
      run(
          2,
          ofSeconds(40),
          cluster -> {
            Machine first = cluster.machines.all.getFirst();
            Machine second = cluster.machines.all.getLast();
            cluster.machines.storageShowsItsClock = true;
            first.killCoordinator();
            cluster.sleep(ofSeconds(10));
            cluster.moveTo(first);
            cluster.put("learns where the shard is");
            first.server().suspend();
            second.processes().forEach(SimulatedNode::pause);
            cluster.machines.loseHeartbeats = true; // a suspended machine takes no packets
            cluster.sleep(ofSeconds(45));
            cluster.machines.loseHeartbeats = false;
            first.server().resume();
            if (isRestarted) {
              second.killCoordinator();
              second.startCoordinator();
            } else {
              second.coordinator().resume();
            }
            cluster.put("r");
            second.server().resume();
            cluster.sleep(ofSeconds(10));

            assertThat(cluster.has("r")).isTrue();
            assertThat(cluster.errorOfANewTimestamp()).isZero();
          });
    }
  }

  @Test
  void aServerWhoseWallClockShowsThatItWasSuspendedAsksBeforeItStampsAnyTable() {
    run(
        3,
        Duration.ZERO,
        cluster -> {
          cluster.put("learns where the shard is");
          cluster.machines.all.forEach(Machine::killCoordinator);
          SimulatedNode owner = cluster.ownerOfTheTable();
          owner.suspend();
          cluster.sleep(ofSeconds(45));
          owner.jumpClock(ofSeconds(45));
          owner.resume();

          assertThat(cluster.errorOfANewTimestamp()).isZero();
        });
  }

  @Test
  void aMachineThatWakesFromASuspensionWhileAllOtherServersSleepGivesTrueTimestamps() {
    run(
        3,
        ofSeconds(40),
        cluster -> {
          cluster.suspendTheFirstMachineAndPauseTheRest();

          assertThat(cluster.errorOfANewTimestamp()).isZero();
        });
  }

  @Test
  void serversGoOnThoughTheLastCoordinatorDiedAsItBeganAColdStart() {
    run(
        3,
        ofHours(1),
        cluster -> {
          cluster.put("r");
          cluster.machines.all.forEach(Machine::killCoordinator);
          cluster.machines.closeMarks();
          cluster.sleep(ofSeconds(10));

          assertThat(cluster.has("r")).isTrue();
        });
  }

  @Test
  void theNextCoordinatorFinishesThatColdStartThoughItCannotReadTheMarksAtFirst() {
    run(
        3,
        ofHours(1),
        cluster -> {
          cluster.put("r");
          cluster.machines.all.forEach(Machine::killCoordinator);
          cluster.machines.closeMarks();
          cluster.machines.faultsOfStorage =
              Faults.on(Faults.Call.LIST, StorageLayout.COLD_STARTS, new Faults.Fate.Refuse());
          cluster.machines.all.getFirst().startCoordinator();
          cluster.sleep(ofSeconds(10));
          cluster.machines.faultsOfStorage = Faults.NONE;
          cluster.sleep(ofSeconds(10));
          cluster.machines.all.forEach(Machine::killCoordinator);
          cluster.sleep(ofSeconds(10));

          assertThat(cluster.has("r")).isTrue();
        });
  }

  @Test
  void serversThatWakeJustAfterAColdStartHideNothingThatComesBack() {
    run(
        3,
        ofSeconds(25),
        cluster -> {
          List<Machine> all = cluster.machines.all;
          SimulatedNode coordinator = cluster.leaveOneCoordinator();
          cluster.machines.storageShowsItsClock = true;
          cluster.moveTo(all.get(1));
          cluster.put("r");
          coordinator.pause();
          all.forEach(it -> it.server().pause());
          cluster.sleep(ofSeconds(26));
          all.getFirst().restartServer();
          coordinator.resume();
          cluster.simulation.await(
              "a cold start", ofSeconds(20), () -> cluster.machines.mostColdStartsTold > 1);
          all.getFirst().killCoordinator();
          all.subList(1, 3).forEach(it -> it.server().resume());
          cluster.simulation.driver().after(ofSeconds(5), all.getFirst()::startCoordinator);
          cluster.sleep(ofSeconds(2));
          boolean wasThere = cluster.has("r");
          cluster.sleep(ofSeconds(6));

          assertThat(cluster.has("r")).isEqualTo(wasThere);
        });
  }

  @Test
  void aServerWhoseClocksLeapWhileItHearsNoOtherStampsNothingInTheFuture() {
    for (boolean hearsACoordinator : List.of(true, false)) {
      run(
          3,
          Duration.ZERO,
          cluster -> {
            Machine last = cluster.machines.all.getLast();
            cluster.moveTo(last);
            cluster.put("learns where the shard is");
            if (!hearsACoordinator) {
              cluster.machines.all.forEach(Machine::killCoordinator);
            }
            cluster.machines.loseQuestionsToWitnesses = true;
            last.server().leap(ofHours(2));
            cluster
                .simulation
                .driver()
                .after(ofSeconds(10), () -> cluster.machines.loseQuestionsToWitnesses = false);

            assertThat(cluster.errorOfANewTimestamp()).isZero();
          });
    }
  }

  interface Script {
    void run(Cluster cluster) throws InterruptedException;
  }

  /** Like HDFS. */
  Machines.Storage storage() {
    return Machines.Storage.WITHOUT_CLOCKS;
  }

  final void run(int machines, Duration maxAge, Script script) {
    Simulation.run(
        1,
        simulation ->
            script.run(
                new Cluster(simulation, new Machines(simulation, machines, storage()), maxAge)));
  }

  private static long stampOfAPut(Table table, String row) {
    table.write(RowChange.of(row).put("f", "q", "v"));
    return table.get(row).orElseThrow().cells().getFirst().timestampMicros();
  }

  static final class Cluster {
    final Simulation simulation;
    final Machines machines;
    final Table table;

    Cluster(Simulation simulation, Machines machines, Duration maxAge) throws InterruptedException {
      this.simulation = simulation;
      this.machines = machines;
      machines.client.admin().run(OperationRequest.createTable("t", family(maxAge), List.of()));
      table = machines.client.table("t");
      sleep(ofSeconds(3));
    }

    void limitAge(Duration maxAge) {
      machines.client.admin().run(OperationRequest.alterTable("t", family(maxAge), List.of()));
    }

    void moveTo(Machine machine) {
      var move = OperationRequest.moveShard("t", copyFromUtf8("r"), machine.toString());
      machines.client.admin().run(move);
    }

    void drain(Machine machine) {
      machines.client.admin().run(OperationRequest.drainServer(machine.toString()));
    }

    void cutPower(Duration length) throws InterruptedException {
      machines.all.forEach(Machine::cutPower);
      sleep(length);
    }

    void start(Duration clockError, int... which) {
      for (int index : which) {
        machines.all.get(index).setClockError(clockError);
        machines.all.get(index).start();
      }
    }

    void expireUnrecordedOnTheLastMachineAndCutPower(String row) throws InterruptedException {
      moveTo(machines.all.getLast());
      put(row);
      machines.all.forEach(Machine::killCoordinator);
      machines.faultsOfStorage =
          Faults.on(Faults.Call.FENCE, StorageLayout.TIME_MARKS, new Faults.Fate.Refuse());
      sleep(ofMinutes(2));
      cutPower(ofSeconds(1));
    }

    /** Calls to this machine and the later ones are not even refused. */
    void silenceFrom(int first) {
      machines.all.stream().skip(first).forEach(it -> simulation.links().isolate(it.toString()));
    }

    void restartAfter(Duration outage) throws InterruptedException {
      cutPower(outage);
      machines.all.forEach(Machine::start);
    }

    /** Waits until it is past its first minute, in which it takes the time from any server. */
    SimulatedNode leaveOneCoordinator() throws InterruptedException {
      machines.all.get(1).killCoordinator();
      sleep(ofSeconds(70));
      return machines.all.getFirst().coordinator();
    }

    /** The first has the table and the only coordinator, and wakes after 45 s. Gives the rest. */
    List<SimulatedNode> suspendTheFirstMachineAndPauseTheRest() throws InterruptedException {
      return suspendTheFirstMachineAndPauseTheRest(() -> {});
    }

    List<SimulatedNode> suspendTheFirstMachineAndPauseTheRest(Runnable then)
        throws InterruptedException {
      Machine first = machines.all.getFirst();
      leaveOneCoordinator();
      moveTo(first);
      put("learns where the shard is");
      List<SimulatedNode> rest = machines.all.stream().skip(1).map(Machine::server).toList();
      first.processes().forEach(SimulatedNode::suspend);
      rest.forEach(SimulatedNode::pause);
      then.run();
      sleep(ofSeconds(45));
      first.processes().forEach(SimulatedNode::resume);
      return rest;
    }

    /** Leaves no coordinator running. */
    void expireAfterAnUnheardStep(String row) throws InterruptedException {
      put(row);
      setClocks(ofHours(2));
      sleep(ofSeconds(55));
      machines.loseRepliesToHeartbeats = true;
      sleep(ofSeconds(10));
      machines.all.forEach(Machine::killCoordinator);
      machines.loseRepliesToHeartbeats = false;
      sleep(ofSeconds(56));
      assertThat(has(row)).isFalse();
    }

    SimulatedNode ownerOfTheTable() {
      return machines.all.stream()
          .map(Machine::server)
          .filter(server -> server.metrics().value("refloat_server_shards") > 0)
          .findFirst()
          .orElseThrow();
    }

    void setClocks(Duration error) {
      machines.all.forEach(machine -> machine.setClockError(error));
    }

    long count() {
      return table.increment(copyFromUtf8("counter"), "f", copyFromUtf8("n"), 1);
    }

    void put(String row) {
      table.write(RowChange.of(row).put("f", "q", "v"));
    }

    /** With a timestamp from the client's clock, which is right. */
    void putAged(String row, Duration age) {
      long timestamp = simulation.driver().wallMicros() - age.toMillis() * 1_000;
      table.write(RowChange.of(row).put("f", copyFromUtf8("q"), timestamp, copyFromUtf8("v")));
    }

    boolean has(String row) {
      return table.get(row).isPresent();
    }

    /** In seconds. */
    long errorOfANewTimestamp() {
      put("probe");
      long picked = table.get("probe").orElseThrow().cells().getFirst().timestampMicros();
      return Math.round((picked - simulation.driver().wallMicros()) / 1e6);
    }

    void sleep(Duration duration) throws InterruptedException {
      simulation.driver().sleep(duration);
    }

    private static List<Family> family(Duration maxAge) {
      return List.of(Family.named("f").withMaxAge(maxAge));
    }
  }
}
