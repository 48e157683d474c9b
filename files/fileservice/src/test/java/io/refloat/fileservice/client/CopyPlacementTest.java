package io.refloat.fileservice.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.fileservice.copysets.Spread;
import io.refloat.fileservice.copysets.Topology;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CopyPlacementTest {
  /** A log's spares ask this a dozen times every 200 ms, under a lock that its writer takes. */
  @ParameterizedTest
  @CsvSource({"30, 15, 3, 3, 3", "600, 15, 3, 3, 3", "6, 2, 3, 2, 6", "2, 2, 2, 2, 2"})
  void theBestSpreadIsKnownOnceThreeRacksHaveBeenSeen(
      int nodes, int racks, int bestCopies, int bestRacks, int visits) {
    var visited = new AtomicInteger();

    Spread best =
        Topology.ONE_ZONE.spreadOf(
            IntStream.range(0, nodes)
                .peek(_ -> visited.incrementAndGet())
                .mapToObj(n -> "r" + n % racks));

    assertThat(best).isEqualTo(new Spread(bestCopies, bestRacks, 1));
    assertThat(visited).hasValue(visits);
  }
}
