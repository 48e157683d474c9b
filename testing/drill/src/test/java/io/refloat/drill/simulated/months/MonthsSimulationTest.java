package io.refloat.drill.simulated.months;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.drill.DrillRun;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class MonthsSimulationTest {
  @Test
  void nothingKeepsGrowingInSixteenDays() {
    var observer =
        new DrillRun.Observer() {
          @Override
          public void progress(String line) {}

          @Override
          public void logsGoTo(Path folder) {}
        };
    var run = new DrillRun(1, new DrillRun.Elsewhere(), observer);

    assertThat(run.judge(new MonthsSimulation(16)).violations()).isEmpty();
  }

  @Test
  void aSteadyRiseIsGrowthAndASawToothIsNot() {
    var growth = new Growth(40);
    for (int day = 0; day < 40; day++) {
      growth.note(day, "leak", 50 + day, 0);
      growth.note(day, "saw tooth", 10L * (day % 7), 0);
      growth.note(day, "filled once", Math.min(day, 12), 0);
    }

    assertThat(growth.growing()).extracting(Growth.Trend::name).containsExactly("leak");
  }
}
