package io.refloat.drill.simulated.files;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.drill.WaitTimes;
import io.refloat.environment.Timeouts;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import io.refloat.storage.StoragePath;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MaskedWaitsTest {
  @ParameterizedTest
  @CsvSource({
    "other,      2000, 3000",
    "no-witness,    0, 3000",
    "no-witness,  500, 3500",
    "no-witness, 4000, 6000"
  })
  void onlyAFenceWithNoWitnessIsExcusedASilenceAndAtMostForACall(
      String log, int silentMillis, int limitMillis) {
    judgeFence(log, silentMillis, limitMillis);

    assertThatThrownBy(() -> judgeFence(log, silentMillis, limitMillis + 1))
        .hasMessageContaining("a fence took");
  }

  /** The fence begins a second into a fault, which then lasts for {@code silentMillis} more. */
  private static void judgeFence(String log, int silentMillis, int tookMillis) {
    Simulation.run(
        1,
        simulation -> {
          SimulatedNode driver = simulation.driver();
          var waits = new MaskedWaits(driver, Timeouts.DEFAULT, new WaitTimes(), new WaitTimes());
          waits.silenceBegins(Set.of("no-witness"));
          driver.sleep(ofSeconds(1));
          long start = driver.nanos();
          driver.sleep(ofMillis(silentMillis));
          waits.silenceEnds();
          driver.sleep(ofMillis(tookMillis - silentMillis));

          waits.fence(new StoragePath(log), start, driver.nanos());
          driver.sleep(ofMillis(1));
        });
  }
}
