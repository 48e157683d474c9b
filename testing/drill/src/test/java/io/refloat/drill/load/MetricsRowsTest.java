package io.refloat.drill.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.client.RefloatClient;
import io.refloat.drill.clients.DrillClients;
import io.refloat.drill.history.RowRange;
import io.refloat.drill.history.Violation;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class MetricsRowsTest {
  @Test
  void aRightStorePasses() {
    run(null, broken -> assertThat(broken).isEmpty());
  }

  @ParameterizedTest
  @EnumSource(names = {"TEARS_A_ROW", "ALTERS_A_BYTE", "DOUBLES_A_PUT"})
  void aFlawInOneCellOfManyIsCaught(Flaw flaw) {
    run(flaw, broken -> assertThat(broken).extracting(Violation::promise).contains(flaw.caughtBy));
  }

  private static void run(@Nullable Flaw flaw, Consumer<List<Violation>> judge) {
    Simulation.run(
        1,
        simulation -> {
          SimulatedNode driver = simulation.driver();
          ToyStore.start(simulation.node("toy"), flaw);
          LoadPlan plan =
              LoadPlan.of(1, 2, 100).withSchema(new LoadSchema(Duration.ZERO, RowStyle.METRICS));
          try (var client =
                  RefloatClient.connect(
                      List.of(ToyStore.COORDINATOR),
                      DrillClients.OPTIONS,
                      driver.network(),
                      driver);
              Load load = Load.create(driver, client, plan)) {
            load.fill(List.of(List.of(RowRange.ALL)), 100, plan.bulkRowBytes());
            judge.accept(load.verify().violations());
          }
        });
  }
}
