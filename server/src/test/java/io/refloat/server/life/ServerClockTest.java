package io.refloat.server.life;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.environment.Timeouts;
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
}
