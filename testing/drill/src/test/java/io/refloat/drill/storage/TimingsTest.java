package io.refloat.drill.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.refloat.drill.storage.Fault.Harm;
import io.refloat.drill.storage.Fault.Target;
import io.refloat.storage.StoragePath;
import org.junit.jupiter.api.Test;

class TimingsTest {
  private final Timings timings = new Timings();
  private final long origin = System.nanoTime();

  @Test
  void onlyWaitsThatOverlapAnOutageAreSetApart() {
    timings.append(at(0), at(900));
    timings.faultBegins(new Fault(Harm.PAUSE, Target.RACK));
    timings.outageBegins(at(2_000));
    timings.append(at(1_700), at(1_990));
    timings.append(at(1_990), at(2_500));
    timings.outageEnds(at(3_000));
    timings.append(at(2_400), at(3_100));
    timings.fence(new StoragePath("log"), at(3_010), at(3_050));

    StorageFigures figures = timings.figures(0, 0);

    assertThat(figures.longestAppendStallMs()).isCloseTo(290, withinPercentage(1));
    assertThat(figures.fenceP99Ms()).isCloseTo(40, withinPercentage(1));
    assertThat(figures.catalogOutages().longestAppendStallMs()).isCloseTo(700, withinPercentage(1));
    assertThat(figures.catalogOutages().totalS()).isEqualTo(1);
  }

  private long at(long millis) {
    return origin + millis * 1_000_000;
  }
}
