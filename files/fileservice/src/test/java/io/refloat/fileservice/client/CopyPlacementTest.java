package io.refloat.fileservice.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.fileservice.LocalNode;
import io.refloat.fileservice.client.CopyPlacement.Spread;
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
        Spread.of(
            IntStream.range(0, nodes)
                .peek(_ -> visited.incrementAndGet())
                .mapToObj(
                    n ->
                        new FileNodeInfo(
                            "n" + n, "r" + n % racks, LocalNode.ANY_PORT, 1, true, true, false)));

    assertThat(best).isEqualTo(new Spread(bestCopies, bestRacks));
    assertThat(visited).hasValue(visits);
  }
}
