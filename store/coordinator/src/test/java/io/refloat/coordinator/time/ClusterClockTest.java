package io.refloat.coordinator.time;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.coordinator.state.TimeRecord;
import io.refloat.environment.TimeSteps;
import io.refloat.environment.Timeouts;
import io.refloat.environment.clock.Bounds;
import io.refloat.environment.clock.ClockReading;
import io.refloat.environment.clock.Peers;
import io.refloat.environment.clock.ProcessClocks;
import io.refloat.protocol.Address;
import io.refloat.protocol.TimeWire;
import io.refloat.protocol.control.ClusterTime;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
    keepsTheTimeThoughReportsWait(false);
  }

  @Test
  void norIfNoAnswerToAPollReplacesThem() {
    keepsTheTimeThoughReportsWait(true);
  }

  private static void keepsTheTimeThoughReportsWait(boolean pollsGoUnanswered) {
    for (boolean toldBefore : List.of(false, true)) {
      run(
          cluster -> {
            cluster.set("b:1", 0).set("c:1", 0);
            if (toldBefore) {
              cluster.beat(5);
              cluster.takeOver(cluster.record);
            }
            cluster.reportsWait = Duration.ofSeconds(4);
            cluster.pollsGoUnanswered = pollsGoUnanswered;
            cluster.isUnused = !pollsGoUnanswered; // an unused one would mend its time at once
            cluster.beat(1);
            cluster.pollsGoUnanswered = false;
            cluster.reportsWait = Duration.ZERO;
            cluster.beat(1);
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

          assertThat(cluster.last).isEqualTo(ClusterTime.getDefaultInstance());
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
          assertThat(cluster.last).isEqualTo(ClusterTime.getDefaultInstance());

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
          cluster.switchOffFor(Duration.ofSeconds(HOUR));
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
          ClockReading.OwnAnchor asleep = cluster.anchorAheadBy(HOUR * 1_000);
          cluster.switchOffFor(Duration.ofSeconds(HOUR));
          cluster.beat(5);

          cluster.takeOver(cluster.record);
          cluster.set("c:1", 0).set("d:1", 0);
          cluster.anchors.put("c:1", asleep);
          cluster.anchors.put("d:1", asleep);
          cluster.beat(5);

          assertThat(cluster.error()).isZero();
        });
  }

  @Test
  void aServerWhoseMonotonicClockHasLeaptDoesNotLeadANewCoordinatorAstray() {
    run(
        cluster -> {
          cluster.set("a:1", 0).set("b:1", 0).beat(5);
          cluster.set("c:1", 0).anchors.put("c:1", cluster.anchorAheadBy(HOUR * 1_000));
          cluster.takeOver(cluster.record);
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
          cluster.set("b:1", 0).set("c:1", 0).beat(5);
          long before = cluster.nowMicros();

          cluster.hearsTwoBehindBy(0, 900);
          cluster.hearsTwoBehindBy(2_100, 3_000);
          assertThat(cluster.nowMicros()).isEqualTo(before);

          cluster.hearsTwoBehindBy(600, 900);
          assertThat(cluster.nowMicros()).isEqualTo(before - 600_000);
        });
  }

  @Test
  void aServerThatASlowAnswerHasSetBehindIsNoWitnessUntilItHasCaughtUp() {
    run(
        cluster -> {
          cluster.set("b:1", 0).set("c:1", 0).beat(5);
          long before = cluster.nowMicros();

          ClockReading.OwnAnchor rough = cluster.anchorAheadBy(new Bounds(-600_000, 0));
          cluster.anchors.replaceAll((_, _) -> rough);
          cluster.poll();
          assertThat(cluster.nowMicros()).isEqualTo(before);

          cluster.hearsTwoBehindBy(600, 600);
          assertThat(cluster.nowMicros()).isEqualTo(before - 600_000);
        });
  }

  private interface Script {
    void run(Cluster cluster) throws InterruptedException;
  }

  private static void run(Script script) {
    Simulation.run(1, simulation -> script.run(new Cluster(simulation)));
  }

  /**
   * The servers' monotonic clocks all show the true time, so their anchors say how wrong they are.
   */
  private static final class Cluster {
    final SimulatedNode truth;
    final SimulatedNode coordinator;
    final Map<Address, Long> servers = new LinkedHashMap<>();
    final Map<String, ClockReading.OwnAnchor> anchors = new HashMap<>();
    ClusterClock clock;
    TimeRecord record = TimeRecord.NONE;
    boolean isUnused = true;
    boolean logIsStalled;
    boolean pollsGoUnanswered;
    Duration reportsWait = Duration.ZERO;
    ClusterTime last = ClusterTime.getDefaultInstance();

    Cluster(Simulation simulation) {
      truth = simulation.driver();
      coordinator = simulation.node("a");
      takeOver(record);
    }

    private void takeOver(TimeRecord recorded) {
      clock =
          new ClusterClock(
              new ProcessClocks(coordinator), MACHINE, Timeouts.DEFAULT, recorded, false);
    }

    void switchOffFor(Duration outage) throws InterruptedException {
      anchors.clear();
      truth.sleep(outage);
      takeOver(record);
    }

    Cluster set(String server, long errorSeconds) {
      servers.put(Address.parse(server), errorSeconds);
      return this;
    }

    void beat(int seconds) throws InterruptedException {
      for (int i = 0; i < 4 * seconds; i++) {
        truth.sleep(Duration.ofMillis(250));
        for (Address server : servers.keySet()) {
          clock.heard(server.toString(), TimeWire.encode(read(server, reportsWait)));
        }
        poll();
        last = clock.time();
        if (last.hasSteps()) {
          servers.keySet().forEach(it -> anchors.put(it.toString(), anchorAheadBy(0)));
        }
      }
    }

    void hearsTwoBehindBy(long oneMillis, long otherMillis) {
      anchors.put("b:1", anchorAheadBy(-oneMillis));
      anchors.put("c:1", anchorAheadBy(-otherMillis));
      poll();
    }

    void poll() {
      ClusterClock.Round round = clock.beginRound();
      clock.marked(0, round.asked());
      List<ClockReading> readings =
          pollsGoUnanswered
              ? List.of()
              : servers.keySet().stream().map(it -> read(it, Duration.ZERO)).toList();
      readings.forEach(it -> clock.vote(it, Timeouts.DEFAULT.clockSkew()));
      var peers =
          new Peers(
              anchors.keySet(),
              true,
              anchors.keySet().stream().anyMatch(it -> !it.startsWith("a:")));
      var stakes = new NoLimits(isUnused);
      Optional<TimeRecord> due;
      if (clock.anchored().decide(readings, round.asked().monotonic(), peers, true).isPresent()) {
        due = clock.decided(round, stakes, false);
      } else {
        due = clock.failed(round, readings, stakes, false, false);
        due.ifPresent(_ -> anchors.clear());
      }
      due.filter(_ -> !logIsStalled).ifPresent(this::store);
    }

    private ClockReading read(Address server, Duration ago) {
      long now = truth.wallMicros() - ago.toNanos() / 1_000;
      long wall = now + servers.getOrDefault(server, 0L) * 1_000_000;
      return new ClockReading(
          server.toString(),
          TimeWire.machine(server.host(), "r"),
          false,
          new ProcessClocks.Values(server.toString().hashCode(), now, wall, 0),
          Bounds.exactly(ProcessClocks.monotonicMicros(coordinator)),
          anchors.get(server.toString()));
    }

    private void store(TimeRecord next) {
      record = next;
      clock.becameDurable(next);
    }

    ClockReading.OwnAnchor anchorAheadBy(long millis) {
      return anchorAheadBy(Bounds.exactly(millis * 1_000));
    }

    ClockReading.OwnAnchor anchorAheadBy(Bounds lead) {
      TimeSteps steps = record.steps();
      long offset = clock.anchored().now().running() - truth.wallMicros();
      return new ClockReading.OwnAnchor(
          steps.count(), steps.shiftMicros(), lead.plus(offset), 0, 0);
    }

    long nowMicros() {
      assertThat(last.hasSteps()).as("servers are told the time").isTrue();
      return clock.anchored().now().running() + last.getSteps().getShiftMicros();
    }

    long error() {
      return Math.round((nowMicros() - truth.wallMicros()) / 1e6);
    }

    long agreedLag() {
      return (truth.wallMicros() - last.getAgreedMicros()) / 1_000_000;
    }
  }
}
