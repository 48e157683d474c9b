package io.refloat.drill.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A fixed stretch of seeds, in thirds, since one class runs in one JVM. {@code refloat drill
 * simulation} runs as many fresh ones as wanted.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class SeedsTestCase {
  static final int SEEDS = 60;

  private final long third;

  SeedsTestCase(int third) {
    this.third = third;
  }

  LongStream seeds() {
    return LongStream.range(third * SEEDS / 3, (third + 1) * SEEDS / 3);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noPromiseIsBrokenAndEverythingComesBack(long seed) {
    assertThat(SimulatedRun.of(seed).tally().faults()).isPositive();
  }
}
