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
  @KnownBug(id = "SD2", failsWith = "ms ahead")
  void aSecondLeapOnAnotherMachinePutsNoStampAhead() {
    StoppedClocksRun.of(710_005);
  }

  @Test
  @KnownBug(id = "SD3", failsWith = "ms ahead")
  void aLeapAsTheOtherMachineLosesPowerPutsNoStampAhead() {
    StoppedClocksRun.of(710_009);
  }

  @Test
  @KnownBug(id = "SD3", failsWith = "ms early")
  void aLeapAsTheOtherMachineLosesPowerExpiresNothingEarly() {
    StoppedClocksRun.of(710_091);
  }
}
