package io.refloat.server.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.environment.TimeSteps;
import io.refloat.environment.Timeouts;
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

class LastAnchorsTest {
  private static final ClockLimits LIMITS = ClockLimits.of(Timeouts.DEFAULT);
  private static final Duration LEAP = Duration.ofHours(2);

  private record Witness(SimulatedNode node, ProcessClocks clocks) {
    Witness(SimulatedNode node) {
      this(node, new ProcessClocks(node));
    }

    ClockReading readBy(AnchoredClock asker) {
      var asked = Bounds.exactly(asker.now().monotonic());
      return new ClockReading(node.host(), node.host(), false, clocks.read(), asked, null);
    }
  }

  @Test
  void anAnchorFromBeforeALeapIsNotBroughtBackToSecondAnother() {
    Simulation.run(
        1,
        simulation -> {
          var server = new Witness(simulation.node("a"));
          var standby = new Witness(simulation.node("a"));
          var second = new Witness(simulation.node("b"));
          var third = new Witness(simulation.node("c"));
          var clock = new AnchoredClock(server.clocks(), "a", LIMITS, TimeSteps.NONE);
          var last = new LastAnchors(clock, LIMITS);
          clock.restart(TimeSteps.NONE, server.readBy(clock).wallOffset());
          compareFor(10, simulation, clock, standby, second, third);
          last.keepOrRestoreFor(standby.readBy(clock));

          server.node().leap(LEAP);
          standby.node().leap(LEAP);
          compareFor(100, simulation, clock, second, third);
          second.node().leap(LEAP);
          last.keepOrRestoreFor(standby.readBy(clock));
          compareFor(1, simulation, clock, standby, second, third);

          assertThat(clock.now().running()).isEqualTo(simulation.driver().wallMicros());
        });
  }

  /** The coordinator has set this clock back by the length of a suspension. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAnchorThatShowsAStopIsBroughtBackUnlessAStepHasMadeUpForThat(boolean hasStepped) {
    Simulation.run(
        1,
        simulation -> {
          var server = new Witness(simulation.node("a"));
          var other = new Witness(simulation.node("b"));
          var clock = new AnchoredClock(server.clocks(), "a", LIMITS, TimeSteps.NONE);
          var last = new LastAnchors(clock, LIMITS);
          Bounds right = server.readBy(clock).wallOffset();
          clock.restart(TimeSteps.NONE, right);
          compareFor(10, simulation, clock, other);
          last.keepOrRestoreFor(other.readBy(clock));

          long stop = 21_000_000;
          clock.restart(
              hasStepped ? TimeSteps.NONE.after(stop) : TimeSteps.NONE, right.plus(-stop));
          last.keepOrRestoreFor(other.readBy(clock));

          assertThat(clock.anchorOf(other.clocks().process()).isEmpty()).isEqualTo(hasStepped);
        });
  }

  private static void compareFor(
      int rounds, Simulation simulation, AnchoredClock clock, Witness... witnesses)
      throws InterruptedException {
    for (int round = 0; round < rounds; round++) {
      simulation.driver().sleep(Timeouts.DEFAULT.heartbeat());
      List<ClockReading> readings = Stream.of(witnesses).map(it -> it.readBy(clock)).toList();
      clock.decide(readings, clock.now().monotonic(), new Peers(List.of(), true, true), true);
    }
  }
}
