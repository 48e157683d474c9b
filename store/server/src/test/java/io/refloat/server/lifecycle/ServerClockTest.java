package io.refloat.server.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.environment.TimeSteps;
import io.refloat.environment.Timeouts;
import io.refloat.environment.clock.Bounds;
import io.refloat.environment.clock.ProcessClocks;
import io.refloat.protocol.control.ClusterTime;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ServerClockTest {
  /** A new coordinator would take that time over, and every cell would be older by as much. */
  @Test
  void aSlowJoinDoesNotLetAWallClockThatIsAheadIntoTheRunningTime() {
    Simulation.run(
        1,
        simulation -> {
          SimulatedNode truth = simulation.driver();
          SimulatedNode server = simulation.node("server");
          server.jumpClock(Duration.ofHours(2));
          var clock = new ServerClock(server, "machine", Timeouts.DEFAULT);

          ClusterTime late = ToldTime.of(clock, truth.wallMicros(), TimeSteps.NONE);
          truth.sleep(Duration.ofMinutes(10));
          clock.adjust(late);
          assertThat(clock.report().hasOffset()).isFalse();

          clock.adjust(ToldTime.of(clock, truth.wallMicros(), TimeSteps.NONE));
          assertThat(clock.now().micros()).isEqualTo(truth.wallMicros());
        });
  }

  /** The others were suspended meanwhile, and outvote this clock. A step then makes up the time. */
  @Test
  void aTimeThatWasConfirmedAndThenTakenBackDoesNotCountTwice() {
    Simulation.run(
        1,
        simulation -> {
          SimulatedNode server = simulation.node("server");
          var clock = new ServerClock(server, "machine", Timeouts.DEFAULT);
          long before = server.wallMicros();
          clock.adjust(ToldTime.of(clock, before, TimeSteps.NONE));
          while (server.wallMicros() < before + 23_000_000) {
            simulation.driver().sleep(Timeouts.DEFAULT.heartbeat());
            ToldTime.confirm(clock);
          }

          TimeSteps stepped = TimeSteps.NONE.after(server.wallMicros() - before);
          clock.adjust(ToldTime.of(clock, before, stepped));

          assertThat(clock.stampMicros()).as("the stamp").isEqualTo(server.wallMicros());
          assertThat(clock.expiry().micros()).as("expiry").isEqualTo(server.wallMicros());
        });
  }

  /** A request that has had the time confirmed may yet wait for a processor or for storage. */
  @Test
  void aColdStartTakesExpiryNeitherBackNorPastTheNewTime() {
    Simulation.run(
        1,
        simulation -> {
          SimulatedNode server = simulation.node("server");
          var clock = new ServerClock(server, "machine", Timeouts.DEFAULT);
          long now = server.wallMicros();
          clock.adjust(ToldTime.of(clock, now, TimeSteps.NONE));
          clock.confirm(0, Bounds.exactly(now - ProcessClocks.monotonicMicros(server)));

          TimeSteps next = TimeSteps.NONE.afterColdStart();
          clock.adjust(ToldTime.of(clock, now + 1_000_000, next));
          assertThat(clock.expiry().micros()).isEqualTo(now);

          clock.adjust(ToldTime.of(clock, now - 1_000_000, next.afterColdStart()));
          assertThat(clock.expiry().micros()).isEqualTo(now - 1_000_000);
        });
  }
}
