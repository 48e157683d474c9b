package io.refloat.drill.simulated.files;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Processors cost nothing here, so whatever a surviving shard's client waits is a timer's fault.
 */
class BystandersTest {
  @TempDir Path scratch;

  @Test
  void mostRacksHardlyNoticeTheLossOfOneWithBothLeaders() {
    RackedCluster.run(
        3,
        scratch,
        UnaryOperator.identity(),
        it ->
            assertThat(loseBothLeaders(it))
                .allMatch(millis -> millis < 150)
                .filteredOn(millis -> millis < 70)
                .hasSizeGreaterThanOrEqualTo(2));
  }

  /** Every log loses a copy, and needs the catalog's next leader to let it use a narrow spare. */
  @Test
  void nobodyWaitsAQuarterOfASecondWhenAZoneOfThreeIsLostWithThem() {
    RackedCluster.run(
        3,
        3,
        scratch,
        UnaryOperator.identity(),
        it -> assertThat(loseBothLeaders(it)).hasSize(2).allMatch(millis -> millis < 250));
  }

  /** Returns the longest wait in each of the other racks. */
  private static Collection<Long> loseBothLeaders(RackedCluster cluster)
      throws InterruptedException {
    ConsensusModel catalog = cluster.files.consensus;
    while (!catalog.leader().orElseThrow().rack.equals(cluster.activeCoordinator().rack)) {
      cluster.pauseFor(List.of(catalog.leader().orElseThrow()), 800);
    }
    cluster.sleep(3_000); // until each writer can afford to move early
    String lost = cluster.activeCoordinator().rack;
    var load = new LiveLoad(cluster);

    RackedCluster.pause(cluster.rack(lost));
    cluster.sleep(1_000);

    Map<String, Long> longest = load.stop();
    assertThat(longest.remove(lost)).isLessThan(350);

    assertThat(cluster.coordinators)
        .anyMatch(it -> it.process().metrics().value("refloat_fences_prepared_total") > 2);
    return longest.values();
  }
}
