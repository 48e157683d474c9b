package io.refloat.drill.simulated;

import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.drill.simulated.Machines.Machine;
import io.refloat.simulation.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Every process is paused or suspended, and they wake in some order. */
interface PausedClusterCases extends TimeCases {
  @Test
  default void shortPausesOfEveryProcessInQuickSuccessionLoseNoTime() {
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
  default void aPauseOfEveryProcessCountsTowardsACellsAge() {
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
  default void theFirstMachineToWakeFromAPauseOfAllStampsNothingInThePast() {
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
  default void serversThatWakeLongAfterTheOthersAgeNothingThatWasStampedMeanwhile() {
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
  default void theOnlyServerStampsNothingInThePastIfItWakesBeforeTheCoordinator() {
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
  default void theFirstMachineToWakeStampsNothingInThePastInATableWithNoLimitOnAge() {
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
  default void serversThatWerePausedAgeNothingThatASuspendedMachineStampedOnWaking() {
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
  default void norDoTheyIfAFreshProcessHasCopiedTheTimeOfTheSuspendedMachine() {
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
  default void norIfOneOfThemWakesEarlyAndHearsOnlyTheSuspendedMachine() {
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
  default void norIfItAsksTheCoordinatorJustAsThatWakes() {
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
  default void norIfTheirLastHeartbeatsArriveWellAfterItHasWoken() {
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
  default void norIfAServerHadBegunToJoinJustBeforeTheSuspension() {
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
  default void norIfTheSleeperSharesItsMachineWithACoordinatorThatCopiedTheTime() {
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
}
