package io.refloat.drill.neighbours;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import org.junit.jupiter.api.Test;

class NeighbourTest {
  @Test
  void aJobsNameStandsForBothOfItsCases() {
    assertThat(Neighbour.named(List.of("hot-row", "flood/same-table", "hot-row/same-table")))
        .map(Neighbour::toString)
        .containsExactly("flood/same-table", "hot-row/other-table", "hot-row/same-table");
  }

  @Test
  void anUnknownNameIsRefusedWithTheKnownOnes() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Neighbour.named(List.of("flood", "scan")))
        .withMessageContainingAll("'scan'", "scans/other-table");
  }
}
