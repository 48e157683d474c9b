package io.refloat.fileservice.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.refloat.environment.Environment;
import io.refloat.protocol.files.RepairSettings;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.util.function.IntConsumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RepairThrottleTest {
  private static final int MIB = 1 << 20;

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          an idle node goes as fast as it may   |  2 | false | 128
          or as fast as it can                  | 10 | false | 100
          a busy one leaves most of its time    |  5 | true  |  50
          and yields more when pieces slow down | 10 | true  |  25
          but not below the least rate          | 40 | true  |  16
          """)
  void followsTheLoad(String situation, int millisAPiece, boolean busy, double mibPerSecond) {
    Simulation.run(
        1,
        simulation -> {
          Environment time = simulation.driver();
          var pace = new RepairThrottle(time, MIB);
          pace.follow(
              RepairSettings.newBuilder()
                  .setMinBytesPerSecond(16 * MIB)
                  .setMaxBytesPerSecond(128 * MIB)
                  .build());
          IntConsumer fetch = pace.forFetch(false, () -> busy);
          long warm = 0;
          for (int piece = 0; piece < 1_500; piece++) {
            warm = piece == 1_000 ? time.nanos() : warm;
            time.sleep(Duration.ofMillis(millisAPiece));
            fetch.accept(MIB);
          }
          assertThat(500e9 / (time.nanos() - warm))
              .as(situation)
              .isCloseTo(mibPerSecond, withinPercentage(5));
        });
  }
}
