package io.refloat.drill.simulated;

import io.refloat.knownbug.KnownBug;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A fixed stretch of seeds. {@code refloat drill simulation} runs as many fresh ones as wanted. */
class StoppedClocksRunTest {
  static LongStream seeds() {
    return LongStream.range(0, 16);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noCellGoesEarlyOrComesBackAndTheTablesServe(long seed) {
    StoppedClocksRun.of(seed);
  }

  @Test
  @KnownBug(id = "SD8", failsWith = "ms ahead")
  void noStampIsAheadAtSeed920040() {
    StoppedClocksRun.of(920040);
  }

  @Test
  @KnownBug(id = "SD8", failsWith = "ms ahead")
  void noStampIsAheadAtSeed920366() {
    StoppedClocksRun.of(920366);
  }
}
