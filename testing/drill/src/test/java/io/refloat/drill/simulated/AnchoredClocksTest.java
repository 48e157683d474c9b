package io.refloat.drill.simulated;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.client.RowChange;
import io.refloat.client.Table;
import io.refloat.drill.simulated.Machines.Machine;
import io.refloat.drill.simulated.Machines.Storage;
import io.refloat.drill.simulated.TimedCluster.Script;
import io.refloat.knownbug.KnownBug;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The edges of what the cluster's time can tell apart. */
class AnchoredClocksTest {
  @ParameterizedTest
  @EnumSource(Storage.class)
  void overlappingFaultsAndOneBadClockExpireNothingEarly(Storage storage) {
    TimeErrors.Worst worst = MixedFaultsRun.of(1, MixedFaultsRun.World.STOPS, storage);

    assertThat(worst.cellsBack()).isZero();
    assertThat(worst.early()).isLessThanOrEqualTo(2_000);
    assertThat(worst.ahead()).isLessThanOrEqualTo(2_000);
  }

  @Test
  void twoRightClocksOfFiveGiveTrueTimestampsAfterAnOutageIfAThirdIsAhead() {
    run(
        5,
        Storage.WITHOUT_CLOCKS,
        cluster -> {
          cluster.cutPower(ofMinutes(1));
          cluster.start(Duration.ZERO, 0, 1);
          cluster.start(ofHours(2), 2);

          assertThat(cluster.errorOfANewTimestamp()).isZero();
        });
  }

  @Test
  void twoShortJumpsOfAllClocksDoNotPassForALongOneAcrossATakeover() {
    run(
        3,
        Storage.WITHOUT_CLOCKS,
        cluster -> {
          cluster.setClocks(ofHours(2));
          cluster.sleep(ofSeconds(40));
          cluster.machines.all.forEach(Machine::killCoordinator);
          cluster.setClocks(Duration.ZERO);
          cluster.sleep(ofSeconds(2));
          cluster.setClocks(ofHours(2));
          cluster.machines.all.forEach(Machine::restore);
          cluster.sleep(ofSeconds(40));

          assertThat(cluster.errorOfANewTimestamp()).isZero();
        });
  }

  /** The faults that seed 4100053 of {@link StoppedClocksRun} once drew. */
  @Test
  void oneOfTwoMachinesWakesToTrueTimestampsThoughTheOtherLostPowerMeanwhile() {
    run(
        2,
        Storage.ON_OTHER_MACHINES,
        cluster -> {
          List<Machine> all = cluster.machines.all;
          cluster.leaveOneCoordinator();
          cluster.moveTo(all.getFirst());
          all.getFirst().processes().forEach(SimulatedNode::suspend);
          all.getLast().cutPower();
          cluster.sleep(ofMillis(5_184));
          all.getFirst().processes().forEach(SimulatedNode::resume);
          all.getLast().start();

          assertThat(cluster.errorOfANewTimestamp()).isZero();
        });
  }

  /** Those of seed 9302016. The first client tells the cluster, for the sake of later ones. */
  @Test
  void soItDoesIfOnlyAClientHasRunOn() {
    run(
        2,
        Storage.WITHOUT_CLOCKS,
        cluster -> {
          List<Machine> all = cluster.machines.all;
          cluster.put("r");
          all.getFirst().cutPower();
          all.getLast().processes().forEach(SimulatedNode::suspend);
          cluster.sleep(ofSeconds(11));
          all.getLast().processes().forEach(SimulatedNode::resume);
          all.getFirst().start();
          assertThat(cluster.errorOfANewTimestamp()).isZero();

          cluster.sleep(ofSeconds(2));
          for (Machine machine : all) {
            assertThat(machine.server().metrics().value("refloat_clock_skew_seconds"))
                .isBetween(-0.5, 0.5);
          }
        });
  }

  @Test
  void briefSuspensionsOfEitherOfTwoMachinesDoNotAddUp() {
    for (int machine : List.of(0, 1)) {
      staysTrueAfterSuspensions(Storage.WITHOUT_CLOCKS, machine, ofMillis(700));
    }
  }

  @Test
  void norDoBrieferOnesIfTwoOtherMachinesRunOn() {
    staysTrueAfterSuspensions(Storage.ON_OTHER_MACHINES, 1, ofMillis(200));
  }

  @Test
  void norDoBrieferOnesIfOnlyOneRunsOn() {
    staysTrueAfterSuspensions(Storage.WITHOUT_CLOCKS, 1, ofMillis(200));
  }

  @Test
  void aFastClockThatNoOtherAnswersExpiresNothingEarly() {
    expiresNothingEarlyOnTheLastMachine(Storage.WITHOUT_CLOCKS);
  }

  @Test
  void norDoesOneThatOnlyFileNodesAnswer() {
    expiresNothingEarlyOnTheLastMachine(Storage.ON_OTHER_MACHINES);
  }

  @Test
  void aLaptopThatSleptWithItsClientGivesTrueTimestampsAndExpiresCellsAtOnce() {
    wakesWithItsClient(SimulatedNode::wakeFromSleep, Duration.ZERO, Duration.ZERO);
  }

  /** Every process sees just what it sees in a short jump of the wall clock. */
  @Test
  void aVirtualMachineThatWasStoppedWithItsClientTakesAMinuteAndExpiresCellsLate() {
    wakesWithItsClient(SimulatedNode::resume, ofSeconds(65), ofMinutes(4));
  }

  @Test
  @KnownBug(id = "C44", failsWith = "[seconds behind]")
  void norAreItsTimestampsBehindMeanwhile() {
    wakesWithItsClient(SimulatedNode::resume, ofSeconds(30), ofMinutes(4));
  }

  private static void wakesWithItsClient(
      Consumer<SimulatedNode> wake, Duration thenWait, Duration untilExpiry) {
    run(
        1,
        Storage.ON_THE_SAME_MACHINES,
        cluster -> {
          Machine only = cluster.machines.all.getFirst();
          var all = new ArrayList<>(only.processes());
          all.add(cluster.simulation.node(only.toString()));
          Table table = cluster.machines.clientOn(all.getLast()).table("t");
          table.write(RowChange.of("old").put("f", "q", "v"));
          all.forEach(SimulatedNode::suspend);
          cluster.sleep(ofMinutes(10));
          all.forEach(wake);
          cluster.sleep(thenWait);

          long sent = cluster.simulation.driver().wallMicros();
          table.write(RowChange.of("new").put("f", "q", "v"));
          long stamp = table.get("new").orElseThrow().cells().getFirst().timestampMicros();
          assertThat((sent - stamp) / 1_000_000).as("seconds behind").isZero();
          cluster.sleep(untilExpiry);
          assertThat(table.get("old")).isEmpty();
        });
  }

  /** As on virtual machines of one host. Only its client has run on. */
  @Test
  void aClusterThatWasSuspendedAsAWholeWakesToTrueTimestamps() {
    run(
        1,
        Storage.ON_THE_SAME_MACHINES,
        cluster -> {
          List<SimulatedNode> all = cluster.machines.all.getFirst().processes();
          cluster.put("r");
          all.forEach(SimulatedNode::suspend);
          cluster.sleep(ofMinutes(10));
          all.forEach(SimulatedNode::resume);
          cluster.sleep(ofSeconds(30));

          assertThat(cluster.errorOfANewTimestamp()).isZero();
        });
  }

  @Test
  void aCoordinatorThatKeepsStallingStillMakesItsColdStart() {
    run(
        1,
        Storage.ON_THE_SAME_MACHINES,
        cluster -> {
          long before = cluster.machines.mostColdStartsTold;
          cluster.restartAfter(Duration.ZERO);
          SimulatedNode coordinator = cluster.machines.all.getFirst().coordinator();
          for (int stall = 0; stall < 40; stall++) {
            coordinator.pause();
            cluster.sleep(ofMillis(600));
            coordinator.resume();
            cluster.sleep(ofMillis(200));
          }

          assertThat(cluster.machines.mostColdStartsTold).isGreaterThan(before);
        });
  }

  private static void expiresNothingEarlyOnTheLastMachine(Storage storage) {
    run(
        2,
        storage,
        cluster -> {
          cluster.machines.all.getLast().cutPower();
          cluster.sleep(ofSeconds(30));
          cluster.put("r");
          cluster.machines.all.getFirst().processes().forEach(it -> it.runAt(2));
          cluster.sleep(ofMinutes(4));

          assertThat(cluster.has("r")).as("after four minutes of five").isTrue();
        });
  }

  private static void staysTrueAfterSuspensions(Storage storage, int machine, Duration length) {
    run(
        2,
        storage,
        cluster -> {
          cluster.leaveOneCoordinator();
          List<SimulatedNode> stopped = cluster.machines.all.get(machine).processes();
          for (int time = 0; time < 30; time++) {
            stopped.forEach(SimulatedNode::suspend);
            cluster.sleep(length);
            stopped.forEach(SimulatedNode::resume);
            cluster.sleep(ofMillis(1_330));
          }

          assertThat(cluster.errorOfANewTimestamp()).isZero();
        });
  }

  private static void run(int machines, Storage storage, Script script) {
    Simulation.run(
        1,
        it -> script.run(new TimedCluster(it, new Machines(it, machines, storage), ofMinutes(5))));
  }
}
