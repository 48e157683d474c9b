package io.refloat.drill.simulated.files;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Processors cost nothing here, so whatever a client waits beyond detection is a timer's fault. */
class RackBlackoutTest {
  @ParameterizedTest
  @CsvSource({"1, false, 320", "2, true, 500"})
  void everyShardIsBackSoonAfterTheVerdict(
      long seed, boolean withCoordinator, int mostMillis, @TempDir Path scratch) {
    RackedCluster.run(
        seed,
        scratch,
        UnaryOperator.identity(),
        cluster -> {
          Duration fault = cluster.simulation.elapsed();
          RackedCluster.pause(
              cluster.rack(withCoordinator ? cluster.activeCoordinator().rack : "rack-5"));
          cluster.incrementEveryShard();

          assertThat(cluster.simulation.elapsed().minus(fault))
              .isLessThan(Duration.ofMillis(mostMillis));
        });
  }
}
