package io.refloat.drill.simulated;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.client.OperationRequest;
import io.refloat.drill.simulated.Machines.Machine;
import io.refloat.simulation.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A coordinator that was suspended or paused, and so wakes with its time behind. */
interface StoppedCoordinatorCases extends TimeCases {
  @Test
  default void aCoordinatorWhoseClocksStoodStillDoesNotTakeTheTimeBack() {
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
  default void aCoordinatorWhoseClocksStoodStillCatchesUpThoughOneWallClockIsBehind() {
    staysHiddenWhenTheCoordinatorWakes(machine -> machine.setClockError(ofSeconds(-5)));
  }

  @Test
  default void aCoordinatorWhoseClocksStoodStillCatchesUpThoughOneServerHasRestarted() {
    staysHiddenWhenTheCoordinatorWakes(
        machine -> {
          machine.cutPower();
          machine.start();
        });
  }

  @Test
  default void aCoordinatorWhoseClocksStoodStillDoesNotCatchUpPastWhatADeadServerHasStamped() {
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
  default void norDoesItsSuccessorCatchUpPastWhatWasStampedByItsTime() {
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
  default void aPutSurvivesHoweverSoonItFollowsTheWakingOfItsServerAndTheOnlyCoordinator() {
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
  default void aCoordinatorWhoseClocksStoodStillCatchesUpThoughEveryServerHasRestarted() {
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
  default void timestampsAreTrueAtOnceIfEveryServerRestartedWhileTheCoordinatorWasPaused() {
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
  default void aCoordinatorWhoseClocksStoodStillCatchesUpThoughTheOtherServersStayDead() {
    for (int owner : List.of(0, 2)) {
      run(
          3,
          ofSeconds(25),
          cluster -> {
            List<Machine> all = cluster.machines.all;
            var admin = cluster.machines.client.admin();
            admin.run(
                OperationRequest.createTable("u", TimedCluster.family(ofHours(1)), List.of()));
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
  default void nothingComesBackIfTheCoordinatorIsPausedAgainBeforeItHasTheTime() {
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
}
