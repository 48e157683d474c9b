package io.refloat.drill.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import io.refloat.drill.simulated.Machines.Machine;
import io.refloat.environment.TimeSteps;
import io.refloat.environment.Timeouts;
import io.refloat.environment.clock.Anchor;
import io.refloat.environment.clock.AnchoredClock;
import io.refloat.environment.clock.Bounds;
import io.refloat.environment.clock.ClockLimits;
import io.refloat.environment.clock.ClockReading;
import io.refloat.environment.clock.Peers;
import io.refloat.environment.clock.ProcessClocks;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leap of one machine's clocks must not pass for time. */
class BelievedLeapTest {
  private static final Duration LEAP = Duration.ofHours(2);
  private static final Duration WHILE = Duration.ofSeconds(10);

  /** A process that shows its clocks and keeps no time, as a standby or a file node does. */
  private record Witness(SimulatedNode node, ProcessClocks clocks) {
    Witness(SimulatedNode node) {
      this(node, new ProcessClocks(node));
    }

    Bounds offset() {
      return Bounds.exactly(node.wallMicros() - clocks.monotonic());
    }

    Anchor anchor() {
      return new Anchor(
          clocks.process(), node.host(), node.host(), false, offset(), clocks.monotonic());
    }

    ClockReading readAt(long asked) {
      return new ClockReading(
          node.host(), node.host(), false, clocks.read(), Bounds.exactly(asked), null);
    }
  }

  @Test
  void aStandbysAnchorFromBeforeItsLeapSecondsNoOtherLeap() {
    Simulation.run(
        1,
        simulation -> {
          var server = new Witness(simulation.node("a"));
          var standby = new Witness(simulation.node("a"));
          var second = new Witness(simulation.node("b"));
          var third = new Witness(simulation.node("c"));
          var clock =
              new AnchoredClock(
                  server.clocks(), "a", ClockLimits.of(Timeouts.DEFAULT), TimeSteps.NONE);
          clock.restart(TimeSteps.NONE, server.offset());
          Stream.of(standby, second, third).map(Witness::anchor).forEach(clock::hold);
          long truth = clock.now().running();

          server.node().leap(LEAP);
          standby.node().leap(LEAP);
          assertThat(decidedBy(clock, second, third)).isEqualTo(truth);
          second.node().leap(LEAP);

          assertThat(decidedBy(clock, standby, second, third))
              .as("the time after the second leap")
              .isEqualTo(truth);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aStandbyThatIsLeftAloneDoesNotTakeItsLeapForTime(boolean wallLeapsToo) {
    Simulation.run(
        1,
        simulation -> {
          SimulatedNode driver = simulation.driver();
          var machines = new Machines(simulation, 2, Machines.Storage.ON_THE_SAME_MACHINES);
          Machine standby = machines.all.getFirst();
          standby.killCoordinator();
          driver.sleep(WHILE);
          standby.restore();
          Family family = Family.named("f").withMaxAge(Duration.ofHours(1));
          machines
              .client
              .admin()
              .run(OperationRequest.createTable("t", List.of(family), List.of()));
          Table table = machines.client.table("t");
          table.write(RowChange.of("row").put("f", "q", "v"));
          driver.sleep(WHILE);

          standby.processes().forEach(it -> it.leap(LEAP));
          if (!wallLeapsToo) {
            standby.processes().forEach(it -> it.jumpClock(LEAP.negated()));
          }
          machines.all.getLast().cutPower();
          driver.sleep(WHILE);

          assertThat(table.get("row")).as("the young cell").isPresent();
        });
  }

  private static long decidedBy(AnchoredClock clock, Witness... witnesses) {
    long asked = clock.now().monotonic();
    List<ClockReading> readings = Stream.of(witnesses).map(it -> it.readAt(asked)).toList();
    clock.decide(readings, asked, new Peers(List.of(), true, true), true);
    return clock.now().running();
  }
}
