package io.refloat.server.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.environment.TimeSteps;
import io.refloat.environment.Timeouts;
import io.refloat.protocol.TimeWire;
import io.refloat.protocol.control.ClusterTime;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.util.List;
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
          var clock = new ServerClock(server, Timeouts.DEFAULT);

          long sent = server.nanos();
          truth.sleep(Duration.ofMinutes(10));
          clock.adjust(sent, ClusterTime.newBuilder().setNowMicros(truth.wallMicros()).build());
          assertThat(clock.report().getClusterMicros()).isLessThanOrEqualTo(truth.wallMicros());

          sent = server.nanos();
          clock.adjust(sent, ClusterTime.newBuilder().setNowMicros(truth.wallMicros()).build());
          assertThat(clock.report().getClusterMicros()).isEqualTo(truth.wallMicros());
        });
  }

  /** A request that has had the time confirmed may yet wait for a processor or for storage. */
  @Test
  void aColdStartTakesExpiryNeitherBackNorPastTheNewTime() {
    Simulation.run(
        1,
        simulation -> {
          SimulatedNode server = simulation.node("server");
          var clock = new ServerClock(server, Timeouts.DEFAULT);
          long now = server.wallMicros();
          clock.adjust(server.nanos(), timeOf(now, TimeSteps.NONE));
          clock.confirmed(List.of());

          TimeSteps next = TimeSteps.NONE.afterColdStart();
          clock.adjust(server.nanos(), timeOf(now + 1_000_000, next));
          assertThat(clock.expiry().micros()).isEqualTo(now);

          clock.adjust(server.nanos(), timeOf(now - 1_000_000, next.afterColdStart()));
          assertThat(clock.expiry().micros()).isEqualTo(now - 1_000_000);
        });
  }

  private static ClusterTime timeOf(long micros, TimeSteps steps) {
    return ClusterTime.newBuilder().setNowMicros(micros).setSteps(TimeWire.encode(steps)).build();
  }
}
