package io.refloat.drill.simulated;

import static io.refloat.client.OperationRequest.createTable;
import static io.refloat.client.OperationRequest.dropTable;
import static io.refloat.client.OperationRequest.holdTable;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.client.Admin;
import io.refloat.client.Family;
import io.refloat.drill.simulated.Machines.Machine;
import io.refloat.protocol.admin.Operation.State;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Only file nodes and standbys can check its clock. A new coordinator decides no running time at
 * all.
 */
class FastCoordinatorWithNoServerTest {
  private static final Duration WHILE = Duration.ofSeconds(30);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fileNodesKeepDeadlinesOnTime(boolean isNew) {
    Simulation.run(
        1,
        simulation -> {
          var machines = new Machines(simulation, 3, Machines.Storage.ON_OTHER_MACHINES);
          SimulatedNode coordinator = leaveOneCoordinator(simulation, machines, isNew);
          Admin admin = machines.client.admin();
          long id = admin.submit(holdTable("held").withDeadline(Duration.ofSeconds(60)));
          coordinator.runAt(3);

          simulation.driver().sleep(Duration.ofSeconds(57));
          assertThat(admin.operation(id).getState()).isNotEqualTo(State.ROLLED_BACK);
          // It keeps resigning, and the time between two terms does not shorten a hold.
          simulation.driver().sleep(Duration.ofSeconds(15));
          assertThat(admin.operation(id).getState()).isEqualTo(State.ROLLED_BACK);
        });
  }

  @ParameterizedTest
  @CsvSource({
    "ON_OTHER_MACHINES, false, 120",
    "ON_OTHER_MACHINES, true, 120",
    "WITHOUT_CLOCKS, false, 0",
    "WITHOUT_CLOCKS, true, 0",
    "ON_THE_SAME_MACHINES, false, 0"
  })
  void anUndoAgesOnlyByWhatAnotherMachineShows(
      Machines.Storage storage, boolean isNew, long seconds) {
    Simulation.run(
        1,
        simulation -> {
          var machines = new Machines(simulation, 3, storage);
          SimulatedNode coordinator = leaveOneCoordinator(simulation, machines, isNew);
          Duration before = undoLeft(machines, coordinator);
          coordinator.runAt(3);
          simulation.driver().sleep(Duration.ofMinutes(2));

          // The time between its terms does not count.
          assertThat(before.minus(undoLeft(machines, coordinator)))
              .isBetween(Duration.ofSeconds(seconds * 3 / 4 - 1), Duration.ofSeconds(seconds + 3));
        });
  }

  @Test
  void coordinatorsThatTakeTurnsPassADeadlineThoughStorageShowsNoClock() {
    Simulation.run(
        1,
        simulation -> {
          var machines = new Machines(simulation, 3);
          Admin admin = machines.client.admin();
          admin.run(createTable("held", List.of(Family.named("f")), List.of()));
          machines.all.forEach(it -> it.server().kill());
          simulation.driver().sleep(WHILE);
          long id = admin.submit(holdTable("held").withDeadline(Duration.ofSeconds(60)));

          simulation.driver().sleep(Duration.ofSeconds(59));
          assertThat(admin.operation(id).getState()).isNotEqualTo(State.ROLLED_BACK);
          simulation.driver().sleep(Duration.ofSeconds(13));
          assertThat(admin.operation(id).getState()).isEqualTo(State.ROLLED_BACK);
        });
  }

  private static Duration undoLeft(Machines machines, SimulatedNode coordinator) {
    long expires = machines.client.admin().snapshots().getFirst().getExpiresMicros();
    return Duration.of(expires - coordinator.wallMicros(), ChronoUnit.MICROS);
  }

  private static SimulatedNode leaveOneCoordinator(
      Simulation simulation, Machines machines, boolean isNew) throws InterruptedException {
    Machine last = machines.all.getFirst();
    machines.all.get(1).killCoordinator();
    for (String table : List.of("held", "dropped")) {
      machines.client.admin().run(createTable(table, List.of(Family.named("f")), List.of()));
    }
    machines.client.admin().run(dropTable("dropped"));
    simulation.driver().sleep(WHILE);
    machines.all.stream().skip(1).forEach(Machine::cutPower);
    last.server().kill();
    if (isNew) {
      last.killCoordinator();
      last.startCoordinator();
    }
    simulation.driver().sleep(WHILE);
    return last.coordinator();
  }
}
