package io.refloat.drill.simulated;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A fixed stretch of seeds. {@code refloat drill simulation} runs as many fresh ones as wanted. */
class StoppedClocksRunTest {
  static LongStream seeds() {
    return LongStream.concat(LongStream.range(0, 16), LongStream.of(920040, 920366));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noCellGoesEarlyOrComesBackAndTheTablesServe(long seed) {
    StoppedClocksRun.of(seed);
  }
}
