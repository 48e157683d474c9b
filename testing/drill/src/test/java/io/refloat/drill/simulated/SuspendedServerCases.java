package io.refloat.drill.simulated;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.drill.simulated.Machines.Machine;
import io.refloat.simulation.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Servers whose clocks stood still for a while. */
interface SuspendedServerCases extends TimeCases {
  @Test
  default void whatAServerStampsAfterItsClocksStoodStillLivesAsLongAsAnyCell() {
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
  default void aServerThatWasSuspendedDoesNotBringBackWhatExpiredOnAnother() {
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
  default void norDoesOneThatWasSuspendedWithOneOfItsWitnesses() {
    staysHiddenOnTheThirdMachineOfSevenAfterASuspensionOf(2, 3);
  }

  @Test
  default void norDoesOneThatWasSuspendedWithBothOfItsWitnesses() {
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
  default void aServerThatWasSuspendedHidesWhatExpiredMeanwhile() {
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
  default void aServerThatWasSuspendedWithNoCoordinatorHidesWhatExpiredMeanwhile() {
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
  default void twoMachinesOfThreeThatWereSuspendedTogetherDoNotOutvoteTheCoordinator() {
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
  default void briefSuspensionsOfBothMachinesWithAServerDoNotAddUp() {
    staysTrueAfterBriefSuspensionsOfTwo(cluster -> cluster.machines.all.getFirst().server().kill());
  }

  @Test
  default void norDoThoseOfTwoOfThreeMachinesWithAServer() {
    staysTrueAfterBriefSuspensionsOfTwo(_ -> {});
  }

  private void staysTrueAfterBriefSuspensionsOfTwo(TimedCluster.Script before) {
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
  default void eitherOfTwoServersThatWasSuspendedBrieflyHidesWhatExpiredMeanwhile() {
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
  default void aServerWhoseWallClockShowsThatItWasSuspendedAsksBeforeItStampsAnyTable() {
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
  default void aMachineThatWakesFromASuspensionWhileAllOtherServersSleepGivesTrueTimestamps() {
    run(
        3,
        ofSeconds(40),
        cluster -> {
          cluster.suspendTheFirstMachineAndPauseTheRest();

          assertThat(cluster.errorOfANewTimestamp()).isZero();
        });
  }
}
