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

/** The only machine whose processes have survived was suspended while the others were off. */
class LastClockStoodStillTest {
  @Test
  @KnownBug(id = "C44", failsWith = "the picked timestamp")
  void timestampsAreRightAtOnce() {
    putAfterTheColdStart(Machines.Storage.ON_THE_SAME_MACHINES);
  }

  @Test
  @KnownBug(id = "C44", failsWith = "the picked timestamp")
  void soTheyAreIfStorageShowsNoClocks() {
    putAfterTheColdStart(Machines.Storage.WITHOUT_CLOCKS);
  }

  private static void putAfterTheColdStart(Machines.Storage storage) {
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
          table.write(RowChange.of("row").put("f", "q", "v"));
          assertThat(table.get("row").orElseThrow().cells().getFirst().timestampMicros())
              .as("the picked timestamp")
              .isCloseTo(driver.wallMicros(), within(5_000_000L));
        });
  }
}
