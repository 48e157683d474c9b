package io.refloat.drill.simulated;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.client.OperationRequest;
import io.refloat.client.Table;
import io.refloat.drill.simulated.Machines.Machine;
import io.refloat.protocol.StorageLayout;
import io.refloat.simulation.SimulatedNode;
import io.refloat.storage.memory.Faults;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * The time at which a cluster goes on after an outage, whatever clocks its machines come back with.
 */
interface ColdStartCases extends TimeCases {
  @Test
  default void aMachineThatStartsWithItsClockAheadLosesNothingHoweverLongThatLasts() {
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
  default void twoMachinesOfFiveThatOutlastTheOthersAndStartAheadChangeNothing() {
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
  default void machinesThatWereDrainedAndSwitchedOffAreNotMissedAfterAnOutage() {
    givesTrueTimestampsAfterAMoveIfTheseStart(0, 1, 2);
  }

  @Test
  default void norAreTheyIfOneOfTheNewMachinesStaysAway() {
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
  default void drainsDoNotLetOneClockDecideNorTwoOfFiveOnceTheServersAreBack() {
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
  default void norTwoOfFiveThatStartFirstWhileTwoAreDrained() {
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
  default void halfOfTheMachinesServeATableWithALimitOnAge() {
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
  default void theFirstMachineToComeBackLeavesNoTimestampsAheadAndTheOthersSetTheTimeRightAtOnce() {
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
  default void whatWasHiddenWhenALimitWasRaisedStaysHiddenAcrossTwoColdStarts() {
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
  default void expiryIsLateByAnOutageOnlyUntilTheLimitOnAgeHasPassedOnceMore() {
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
  default void aCellExpiresOnceTheClusterHasRunForItsLimitHoweverLongItWasOff() {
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
  default void aMachineThatStartedWithItsClockAheadGivesTrueTimestampsOnceItIsMended() {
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
  default void halfOfTheMachinesGiveTrueTimestampsAfterAnOutage() {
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
  default void aWriterWhoseClockDiffersGetsOnesThatAreBehindByTheOutage() {
    run(
        4,
        Duration.ZERO,
        cluster -> {
          cluster.cutPower(ofMinutes(1));
          cluster.start(Duration.ZERO, 0, 1);
          SimulatedNode desk = cluster.simulation.node("desk");
          desk.jumpClock(ofHours(1));
          Table table = cluster.machines.clientOn(desk).table("t");

          long error =
              TimedCluster.stampOfAPut(table, "r") - cluster.simulation.driver().wallMicros();
          assertThat(error / 1_000_000).isBetween(-75L, 0L);
        });
  }

  @Test
  default void theReturnOfASecondMachineNeedsNoColdStart() {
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
  default void serversGoOnThoughTheLastCoordinatorDiedAsItBeganAColdStart() {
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
  default void theNextCoordinatorFinishesThatColdStartThoughItCannotReadTheMarksAtFirst() {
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
  default void serversThatWakeJustAfterAColdStartHideNothingThatComesBack() {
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
}
