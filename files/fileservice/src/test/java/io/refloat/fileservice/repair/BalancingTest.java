package io.refloat.fileservice.repair;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.refloat.fileservice.copysets.CopysetPlanner;
import io.refloat.protocol.files.RepairSettings;
import io.refloat.protocol.files.group.Command;
import io.refloat.simulation.Simulation;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What repair and balancing make of changes among 60 nodes in 6 racks. With the shipped number of
 * copysets they have the smallest table, and with 20 new nodes bring new ones, as in a large
 * cluster.
 */
@ParameterizedClass
@ValueSource(ints = {CopysetPlanner.USUAL_COPYSETS_PER_NODE, 20})
class BalancingTest {
  private static final int NODES = 60;
  private static final int FEWEST_COPYSETS = 512;
  private static final int FILES = 6_000;
  private static final long FILE_BYTES = 50 << 20;
  private static final double ONE_NODE = 3.0 * FILES * FILE_BYTES / NODES;

  @Parameter private int copysetsPerNode;

  private interface Script {
    void play(ModelFleet fleet) throws InterruptedException;
  }

  @Test
  void racksThatAreLostAndReturnLeaveTheCopysetsAsTheyWereAndTheDisksEven() {
    run(
        fleet -> {
          List<List<String>> before = fleet.state().copysets().all();
          for (int rack = 0; rack < 3; rack++) {
            fleet.setRackAlive(rack, false);
            fleet.awaitWhole();
            fleet.settle();
            assertKeepsToCopysets(fleet);
            assertThat(fleet.bytesOn(rack)).isZero();

            fleet.setRackAlive(rack, true);
            fleet.settle();
            assertKeepsToCopysets(fleet);
            assertEven(fleet);
          }
          assertThat(fleet.state().copysets().all()).isEqualTo(before);
          assertThat(fleet.fetches.takeBytes() / ONE_NODE).isLessThan(3 * 2 * 10 * 1.2);
        });
  }

  @Test
  void allThatTwoLostRacksHeldIsMissedBeforeAnyOfItIsRepaired() {
    run(
        fleet -> {
          fleet.setRackAlive(0, false);
          fleet.setRackAlive(1, false);
          long bytes =
              IntStream.range(0, NODES).filter(it -> it % 6 < 2).mapToLong(fleet::bytesOn).sum();
          Repair.Missing missing = fleet.repair.progress().join().missing();
          assertThat(missing.bytes()).isEqualTo(bytes);
          assertThat(missing.singleCopy())
              .isPositive()
              .isEqualTo(missing.copies() - missing.segments());
          fleet.awaitWhole();

          assertThat(fleet.bytesOn(0) + fleet.bytesOn(1)).isZero();
        });
  }

  @Test
  void newNodesGetTheirShareAndLittleElseMoves() {
    run(
        fleet -> {
          for (int node = NODES; node < 2 * NODES; node++) {
            fleet.setAlive(node, true);
          }
          fleet.settle();

          assertEven(fleet);
          assertKeepsToCopysets(fleet);
          assertThat(fleet.state().copysets().all())
              .hasSize(Math.max(2 * NODES * copysetsPerNode / 3, FEWEST_COPYSETS));
          assertThat(fleet.fetches.takeBytes() / ONE_NODE).isLessThan(NODES / 2 * 1.5);
          assertThat(fleet.settle()).isZero();
        });
  }

  @Test
  void aDiskOfTwiceTheSizeGetsTwiceAsMuch() {
    run(
        fleet -> {
          fleet.join(NODES, true, 2 * ModelFleet.DISK_BYTES);
          fleet.settle();

          assertThat((double) fleet.bytesOn(NODES)).isCloseTo(2 * ONE_NODE, withinPercentage(15));
        });
  }

  @Test
  void nothingMovesWhileBalancingIsOff() {
    run(
        fleet -> {
          setBalance(fleet, false);
          fleet.setAlive(NODES, true);
          assertThat(fleet.settle()).isZero();

          setBalance(fleet, true);
          fleet.settle();
          assertEven(fleet);
        });
  }

  private static void setBalance(ModelFleet fleet, boolean on) {
    fleet.submit(Command.newBuilder().setSetRepair(RepairSettings.newBuilder().setBalance(on)));
  }

  private static void assertEven(ModelFleet fleet) {
    LongSummaryStatistics disks = fleet.disks();
    assertThat(disks.getMin() / disks.getAverage()).isGreaterThan(0.9);
    assertThat(disks.getMax() / disks.getAverage()).isLessThan(1.1);
  }

  private static void assertKeepsToCopysets(ModelFleet fleet) {
    assertThat(fleet.state().copysets().all().stream().map(Set::copyOf))
        .containsAll(fleet.groupsInUse());
  }

  private void run(Script script) {
    Simulation.run(
        1,
        simulation -> {
          try (var fleet = new ModelFleet(simulation.driver(), NODES, 6, copysetsPerNode)) {
            fleet.write(FILES, FILE_BYTES);
            fleet.settle();
            fleet.fetches.takeBytes();
            script.play(fleet);
          }
        });
  }
}
