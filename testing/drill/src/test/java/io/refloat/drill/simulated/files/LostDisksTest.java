package io.refloat.drill.simulated.files;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One seed for each kind of harm. */
class LostDisksTest {
  @TempDir Path scratch;

  @ParameterizedTest
  @ValueSource(longs = {3, 4, 5, 6})
  void nothingIsLostThatWasNotListedOrThatCameAfterTheOrder(long seed) {
    LostDisksRun.of(seed, scratch);
  }
}
