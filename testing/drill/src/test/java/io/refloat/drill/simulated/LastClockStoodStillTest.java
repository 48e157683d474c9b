package io.refloat.drill.simulated;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import io.refloat.drill.simulated.Machines.Machine;
import io.refloat.knownbug.KnownBug;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The only machine whose processes have survived was suspended while the others were off. */
class LastClockStoodStillTest {
  @ParameterizedTest
  @EnumSource(names = {"ON_THE_SAME_MACHINES", "WITHOUT_CLOCKS"})
  void timestampsAreBehindByNoMoreThanThatAndForAMinuteAtMost(Machines.Storage storage) {
    afterTheColdStart(storage, 35_000_000L);
  }

  @Test
  @KnownBug(id = "C44", failsWith = "the picked timestamp")
  void timestampsAreRightAtOnce() {
    afterTheColdStart(Machines.Storage.ON_THE_SAME_MACHINES, 5_000_000L);
  }

  @Test
  @KnownBug(id = "C44", failsWith = "the picked timestamp")
  void soTheyAreIfStorageShowsNoClocks() {
    afterTheColdStart(Machines.Storage.WITHOUT_CLOCKS, 5_000_000L);
  }

  private static void afterTheColdStart(Machines.Storage storage, long mostMicrosBehind) {
    Simulation.run(
        1,
        simulation -> {
          SimulatedNode driver = simulation.driver();
          var machines = new Machines(simulation, 3, storage);
          machines
              .client
              .admin()
              .run(OperationRequest.createTable("t", List.of(Family.named("f")), List.of()));
          driver.sleep(Duration.ofSeconds(10));

          List<SimulatedNode> survivors = machines.all.getLast().processes();
          List<Machine> others = machines.all.subList(0, 2);
          others.forEach(Machine::cutPower);
          survivors.forEach(SimulatedNode::suspend);
          driver.sleep(Duration.ofSeconds(30));
          survivors.forEach(SimulatedNode::resume);
          others.forEach(Machine::restore);
          driver.sleep(Duration.ofSeconds(15));

          Table table = machines.clientOn(simulation.node("new-client")).table("t");
          assertThat(stampOfAPut(table) - driver.wallMicros())
              .as("the picked timestamp")
              .isBetween(-mostMicrosBehind, 0L);
          driver.sleep(Duration.ofSeconds(50));
          assertThat(stampOfAPut(table)).isCloseTo(driver.wallMicros(), within(5_000_000L));
        });
  }

  private static long stampOfAPut(Table table) {
    table.write(RowChange.of("row").put("f", "q", "v"));
    return table.get("row").orElseThrow().cells().getFirst().timestampMicros();
  }
}
