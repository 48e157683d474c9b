package io.refloat.drill.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A fixed stretch of seeds. {@code refloat drill simulation} runs as many fresh ones as wanted. */
class AnyClocksRunTest {
  @Test
  void cellsExpireAndNoneComesBackWhateverTheClocksDo() {
    assertThat(LongStream.range(0, 8).mapToInt(AnyClocksRun::of).sum()).isGreaterThan(100);
  }
}
