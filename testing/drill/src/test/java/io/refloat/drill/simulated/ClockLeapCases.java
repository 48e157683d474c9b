package io.refloat.drill.simulated;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.drill.simulated.Machines.Machine;
import io.refloat.simulation.SimulatedNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Monotonic clocks that leap ahead, or run fast. */
interface ClockLeapCases extends TimeCases {
  @Test
  default void aServerWhoseMonotonicClockHasLeaptExpiresNothingAndLeadsNoCoordinatorAstray() {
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
  default void aLeapThatNobodyIsLeftToBearOutDoesNotCount() {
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
  default void anEarlierLeapOfTheCoordinatorDoesNotBearOutThatOfTheOnlyServer() {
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
  default void aLeapOfTheActiveCoordinatorsMachineExpiresNothing() {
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
  default void smallLeapsOfOneServerDoNotAddUp() {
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
  default void aSmallLeapOfOneServerHidesNothingThatItsNextOwnerWouldShow() {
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
  default void smallLeapsOfTheActiveCoordinatorDoNotAddUp() {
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
  default void smallLeapsInQuickSuccessionDoNotAddUp() {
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
  default void norDoThoseOfAWholeMachine() {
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
  default void aClockThatRunsSmoothlyAtManyTimesItsRateExpiresNothingEarly() {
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
  default void norDoesOneWhoseTimersRunAsFast() {
    for (int times : List.of(6, 8, 10)) {
      expiresNothingEarlyAt(times);
    }
  }

  @Test
  default void norDoesOneAtSixtyTimesItsRate() {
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
  default void withServersOnTwoMachinesAndTheCoordinatorOnAThirdNoFastClockIsBelieved() {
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
  default void smallLeapsOfOneOfTwoMachinesDoNotAddUp() {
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
  default void aLeapOfTheMachineThatHasEveryServerExpiresNothing() {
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
  default void aLeapOfTheMachineThatHasEveryServerAndTheActiveCoordinatorExpiresNothing() {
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
  default void aServerWhoseClocksLeapWhileItHearsNoOtherStampsNothingInTheFuture() {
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
}
