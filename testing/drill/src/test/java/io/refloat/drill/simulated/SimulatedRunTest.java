package io.refloat.drill.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SimulatedRunTest {
  @Test
  void someSeedsReachAQuickVerdict() {
    assertThat(
            LongStream.range(0, SeedsTestCase.SEEDS)
                .filter(seed -> seed % 2 == 1)
                .anyMatch(seed -> SimulatedRun.of(seed).tally().reached().quickVerdicts() > 0))
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {101, 102, 103, 104})
  void oneSeedRepeatsARunExactly(long seed) {
    assertThat(SimulatedRun.of(seed)).isEqualTo(SimulatedRun.of(seed));
  }
}
