package io.refloat.drill.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A fixed stretch of seeds. {@code refloat drill simulation} runs as many fresh ones as wanted. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class WideRunTest {
  private final List<WideRun.Figures> runs = new ArrayList<>();

  static LongStream seeds() {
    return LongStream.range(0, 12);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyAnswerFitsTheModel(long seed) {
    runs.add(WideRun.of(seed));
  }

  @AfterAll
  void theSeedsReachWhatOnlyWideRunsCan() {
    WideRun.Figures all = runs.stream().reduce(WideRun.Figures::plus).orElseThrow();

    assertThat(all.model().alterations()).isPositive();
    assertThat(all.model().rowsInPieces()).isPositive();
    assertThat(all.laterMapPages()).isPositive();
    assertThat(all.gatheredWrites()).isPositive();
  }
}
