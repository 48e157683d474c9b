package io.refloat.coordinator.time;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.coordinator.state.TimeRecord;
import io.refloat.environment.TimeSteps;
import io.refloat.environment.Timeouts;
import io.refloat.protocol.Address;
import io.refloat.protocol.TimeWire;
import io.refloat.protocol.control.ClockReport;
import io.refloat.protocol.control.ClusterTime;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import io.refloat.storage.ClockReading;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The coordinator runs on the machine "a". Errors are in whole seconds. */
class ClusterClockTest {
  private static final long HOUR = 3_600;
  private static final String MACHINE = TimeWire.machine("a", "r");

  @Test
  void oneMachineIsOutvotedHoweverManyNodesItRuns() {
    run(
        cluster -> {
          cluster.coordinator.jumpClock(Duration.ofSeconds(HOUR));
          cluster.set("a:1", HOUR).set("a:2", HOUR).set("a:3", HOUR).beat(1);
          cluster.set("b:1", 0).set("c:1", 0).beat(3);
          assertThat(cluster.error()).isZero();

          cluster.beat(200);
          assertThat(cluster.error()).isZero();
          assertThat(cluster.agreedLag()).isBetween(60L, 121L);
        });
  }

  @Test
  void nothingIsDeletedWhileTwoMachinesDisagreeOrOneIsAlone() {
    run(
        cluster -> {
          cluster.set("a:1", 0).set("b:1", 0).beat(1);
          cluster.set("b:1", HOUR).beat(200);
          cluster.coordinator.jumpClock(Duration.ofSeconds(HOUR));
          cluster.servers.remove(Address.parse("b:1"));
          cluster.set("a:1", 2 * HOUR).beat(5);
          cluster.set("a:1", HOUR).beat(200);

          assertThat(cluster.error()).isZero();
          assertThat(cluster.last.getAgreedMicros()).isZero();
        });
  }

  @Test
  void aTimeThatAllKeepToIsFollowedAndOnlyLaterDeletedBy() {
    run(
        cluster -> {
          cluster.set("a:1", 0).set("b:1", 0).set("c:1", 0).beat(5);
          cluster.coordinator.jumpClock(Duration.ofSeconds(HOUR));
          cluster.set("a:1", HOUR).set("b:1", HOUR).set("c:1", HOUR).beat(55);
          assertThat(cluster.error()).isZero();

          cluster.beat(55);
          assertThat(cluster.error()).isEqualTo(HOUR);
          assertThat(cluster.last.getAgreedMicros()).isZero();
          cluster.beat(20);
          assertThat(cluster.agreedLag()).isNegative();
        });
  }

  @Test
  void reportsThatWaitedForABusyCoordinatorDoNotSetTheTimeBack() {
    for (boolean toldBefore : List.of(false, true)) {
      run(
          cluster -> {
            cluster.toldBefore = toldBefore;
            cluster.set("b:1", -4).set("c:1", -4).beat(1);
            cluster.set("b:1", 0).set("c:1", 0).beat(1);
            assertThat(cluster.error()).isZero();
          });
    }
  }

  @Test
  void oneOfSeveralMachinesIsNotToldItsOwnTimeWhichItWouldPassOnToTheNextCoordinator() {
    run(
        cluster -> {
          cluster.takeOver(new TimeRecord(cluster.truth.wallMicros(), TimeSteps.NONE, false, 2, 0));
          cluster.coordinator.jumpClock(Duration.ofSeconds(HOUR));
          cluster.set("a:1", HOUR).beat(5);

          assertThat(cluster.last.getNowMicros()).isZero();
        });
  }

  @Test
  void aMachineThatJoinsDuringAJumpOfAllDoesNotHurryTheStep() {
    run(
        cluster -> {
          cluster.set("a:1", 0).set("b:1", 0).beat(5);
          cluster.isUnused = false;
          cluster.coordinator.jumpClock(Duration.ofSeconds(HOUR));
          cluster.set("a:1", HOUR).set("b:1", HOUR).set("c:1", HOUR).beat(30);

          assertThat(cluster.error()).isZero();
        });
  }

  @Test
  void aStepIsToldToNobodyUntilItIsDurable() {
    run(
        cluster -> {
          cluster.set("a:1", 0).set("b:1", 0).beat(5);
          cluster.logIsStalled = true;
          cluster.coordinator.jumpClock(Duration.ofSeconds(HOUR));
          cluster.set("a:1", HOUR).set("b:1", HOUR).beat(70);
          assertThat(cluster.last.getNowMicros()).isZero();

          cluster.logIsStalled = false;
          cluster.beat(2);
          assertThat(cluster.error()).isEqualTo(HOUR);
        });
  }

  @Test
  void machinesThatAreGoneCountForADay() {
    run(
        cluster -> {
          long now = cluster.truth.wallMicros();
          long counted = now - (24 * HOUR - 100) * 1_000_000;
          cluster.takeOver(new TimeRecord(now, TimeSteps.NONE, false, 3, counted));
          cluster.set("a:1", 0).set("b:1", 0).beat(95);
          assertThat(cluster.record.machines()).isEqualTo(3);

          cluster.beat(10);
          assertThat(cluster.record.machines()).isEqualTo(2);
        });
  }

  @Test
  void aColdStartGoesOnFromTheRecordAndStepsAsSoonAsMostMachinesAgree() {
    run(
        cluster -> {
          cluster.set("a:1", 0).set("b:1", 0).set("c:1", 0).beat(5);
          cluster.isUnused = false;
          cluster.servers.clear();
          cluster.truth.sleep(Duration.ofSeconds(HOUR));
          cluster.takeOver(cluster.record);
          cluster.set("a:1", 0).beat(100);
          assertThat(cluster.error()).isBetween(-HOUR - 1, -HOUR);
          assertThat(cluster.record.inDoubt()).isTrue();

          cluster.set("b:1", 0).beat(1);
          assertThat(cluster.error()).isZero();
          assertThat(cluster.record.inDoubt()).isFalse();
        });
  }

  @Test
  void aServerThatSleptThroughAColdStartDoesNotAddItsSleepToTheRunningTime() {
    run(
        cluster -> {
          cluster.set("a:1", 0).set("b:1", 0).beat(5);
          var asleep = ClockReport.newBuilder().setSteps(cluster.record.steps().count());
          cluster.truth.sleep(Duration.ofSeconds(HOUR));
          cluster.takeOver(cluster.record);
          cluster.beat(5);

          cluster.takeOver(cluster.record);
          long now = cluster.truth.wallMicros() + HOUR * 1_000_000;
          cluster.clock.heard("c:1", "c", "r", asleep.setClusterMicros(now).build());
          cluster.beat(5);

          assertThat(cluster.error()).isZero();
        });
  }

  @Test
  void aServerWhoseMonotonicClockHasLeaptDoesNotLeadANewCoordinatorAstray() {
    run(
        cluster -> {
          cluster.set("a:1", 0).set("b:1", 0).beat(5);
          cluster.takeOver(cluster.record);
          TimeSteps steps = cluster.record.steps();
          var report = ClockReport.newBuilder().setSteps(steps.count());
          long now = cluster.truth.wallMicros();
          report.setShiftMicros(steps.shiftMicros()).setWallMicros(now);
          cluster.clock.heard("a:1", "a", "r", report.setClusterMicros(now).build());
          cluster.clock.heard(
              "c:1", "c", "r", report.setClusterMicros(now + HOUR * 1_000_000).build());
          cluster.beat(1);

          assertThat(cluster.error()).isZero();
        });
  }

  private record NoLimits(boolean isUnused) implements Stakes {
    @Override
    public boolean forbidStepBack() {
      return false;
    }

    @Override
    public Set<Long> ages() {
      return Set.of();
    }
  }

  @Test
  void twoWitnessesTakeTheTimeBackOnlyIfBothAreALittleBehind() {
    run(
        cluster -> {
          cluster.set("a:1", 0).set("b:1", 0).set("c:1", 0).beat(5);
          long before = cluster.clock.time().getNowMicros();

          cluster.clock.awaitWitnesses().accept(List.of(cluster.behind(0), cluster.behind(900)));
          cluster
              .clock
              .awaitWitnesses()
              .accept(List.of(cluster.behind(2_100), cluster.behind(3_000)));
          assertThat(cluster.clock.time().getNowMicros()).isEqualTo(before);

          cluster.clock.awaitWitnesses().accept(List.of(cluster.behind(600), cluster.behind(900)));
          assertThat(cluster.clock.time().getNowMicros()).isEqualTo(before - 600_000);
        });
  }

  @Test
  void aServerThatASlowAnswerHasSetBehindIsNoWitnessUntilItHasCaughtUp() {
    run(
        cluster -> {
          cluster.set("a:1", 0).set("b:1", 0).set("c:1", 0).beat(5);

          cluster.clock.heard("b:1", "b", "r", cluster.behind(600));
          assertThat(cluster.clock.mayBeOutvotedBy("b:1")).isFalse();
          cluster.clock.heard("b:1", "b", "r", cluster.behind(1));
          assertThat(cluster.clock.mayBeOutvotedBy("b:1")).isTrue();
        });
  }

  private interface Script {
    void run(Cluster cluster) throws InterruptedException;
  }

  private static void run(Script script) {
    Simulation.run(1, simulation -> script.run(new Cluster(simulation)));
  }

  private static final class Cluster {
    final SimulatedNode truth;
    final SimulatedNode coordinator;
    final Map<Address, Long> servers = new LinkedHashMap<>();
    ClusterClock clock;
    TimeRecord record = TimeRecord.NONE;
    boolean isUnused = true;
    boolean logIsStalled;
    boolean toldBefore;
    ClusterTime last = ClusterTime.getDefaultInstance();

    Cluster(Simulation simulation) {
      truth = simulation.driver();
      coordinator = simulation.node("a");
      clock = new ClusterClock(coordinator, Timeouts.DEFAULT, record, MACHINE, List.of(), false);
    }

    void takeOver(TimeRecord recorded) {
      clock = new ClusterClock(coordinator, Timeouts.DEFAULT, recorded, MACHINE, List.of(), false);
      clock.marked(0);
    }

    Cluster set(String server, long errorSeconds) {
      servers.put(Address.parse(server), errorSeconds);
      return this;
    }

    void beat(int seconds) throws InterruptedException {
      for (int i = 0; i < 4 * seconds; i++) {
        truth.sleep(Duration.ofMillis(250));
        servers.forEach(
            (server, error) -> {
              long wall = truth.wallMicros() + error * 1_000_000;
              var report =
                  ClockReport.newBuilder()
                      .setWallMicros(wall)
                      .setClusterMicros(toldBefore ? wall : 0)
                      .build();
              clock.heard(server.toString(), server.host(), "r", report);
            });
        var own = new ClockReading("a:0", "a", "r", coordinator.wallMicros(), coordinator.nanos());
        clock.vote(own, Timeouts.DEFAULT.clockSkew());
        clock
            .advance(new NoLimits(isUnused), false)
            .filter(_ -> !logIsStalled)
            .ifPresent(this::store);
        if (clock.wantsLastMarks()) {
          clock.lastMarksRead(0);
        }
        last = clock.time();
      }
    }

    private void store(TimeRecord next) {
      record = next;
      clock.becameDurable(next);
    }

    ClockReport behind(long millis) {
      ClockReport own = clock.report(MACHINE);
      return own.toBuilder()
          .setClusterMicros(clock.time().getNowMicros() - millis * 1_000)
          .setWallMicros(truth.wallMicros())
          .build();
    }

    long error() {
      return Math.round((last.getNowMicros() - truth.wallMicros()) / 1e6);
    }

    long agreedLag() {
      return (truth.wallMicros() - last.getAgreedMicros()) / 1_000_000;
    }
  }
}
