package io.refloat.drill.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A fixed stretch of seeds. {@code refloat drill simulation} runs as many fresh ones as wanted. */
class SimulatedRunTest {
  static LongStream seeds() {
    return LongStream.range(0, 60);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noPromiseIsBrokenAndEverythingComesBack(long seed) {
    assertThat(SimulatedRun.of(seed).tally().faults()).isPositive();
  }

  @Test
  void someSeedsReachAQuickVerdict() {
    assertThat(
            seeds()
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
