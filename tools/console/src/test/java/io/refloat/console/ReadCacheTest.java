package io.refloat.console;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.environment.Environment;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReadCacheTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 40, 120})
  void howeverOftenViewersAskAQuestionCostsAboutTenCallsASecond(int callsForAnAnswer) {
    Simulation.run(
        1,
        simulation -> {
          Environment environment = simulation.driver();
          var cache = new ReadCache(environment);
          var made = new AtomicInteger();
          for (int i = 0; i < 6_000; i++) {
            var _ =
                cache.get("question", calls -> made.addAndGet(calls.addAndGet(callsForAnAnswer)));
            environment.sleep(Duration.ofMillis(10));
          }
          assertThat(made.get()).as("in a minute").isBetween(100, 600 + callsForAnAnswer);
        });
  }

  @ParameterizedTest
  @CsvSource({"1, 5, false", "40, 5, true", "40, 15, false"})
  void onlyALongAnswerIsKeptThroughARecoveryAndNotForEver(int calls, int seconds, boolean kept) {
    Simulation.run(
        1,
        simulation -> {
          var cache = new ReadCache(simulation.driver());
          int first = cache.get("question", count -> count.addAndGet(calls));
          cache.setRecovering(true);
          simulation.driver().sleep(Duration.ofSeconds(seconds));

          assertThat(cache.<Integer>get("question", _ -> 0)).isEqualTo(kept ? first : 0);
        });
  }
}
