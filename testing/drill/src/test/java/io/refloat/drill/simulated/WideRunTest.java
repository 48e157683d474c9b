package io.refloat.drill.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A fixed stretch of seeds. {@code refloat drill simulation} runs as many fresh ones as wanted. */
class WideRunTest {
  @Test
  void everyAnswerFitsTheModelAndTheSeedsReachWhatOnlyWideRunsCan() {
    WideRun.Figures all =
        LongStream.range(0, 12).mapToObj(WideRun::of).reduce(WideRun.Figures::plus).orElseThrow();

    assertThat(all.model().alterations()).isPositive();
    assertThat(all.model().rowsInPieces()).isPositive();
    assertThat(all.laterMapPages()).isPositive();
    assertThat(all.gatheredWrites()).isPositive();
  }
}
