package io.refloat.drill.simulated;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The 33rd step of the time merges two of its lines, which makes the cells of one younger. */
class ManyStepsTest {
  private static final Duration MAX_AGE = ofMinutes(55);

  @Test
  void whatAServerHidBeforeItHeardOfAMergerStaysHidden() {
    Simulation.run(
        1,
        simulation -> {
          var machines = new Machines(simulation, 3);
          var cluster = new TimedCluster(simulation, machines, MAX_AGE);
          var aged = List.of(Family.named("f").withMaxAge(MAX_AGE));
          machines.client.admin().run(OperationRequest.createTable("unread", aged, List.of()));
          Table unread = machines.client.table("unread");

          // The first two steps are the closest, so the line of these cells is the one to go.
          cluster.setClocks(ofHours(2));
          cluster.sleep(ofSeconds(70));
          unread.write(RowChange.of("r").put("f", "q", "v"));
          cluster.put("r");
          Duration expired = simulation.elapsed().plus(MAX_AGE).plusSeconds(5);
          cluster.sleep(ofSeconds(5));
          for (int step = 2; step <= 32; step++) {
            cluster.setClocks(ofHours(2L * step));
            cluster.sleep(ofSeconds(90));
          }
          cluster.setClocks(ofHours(66));
          cluster.sleep(ofSeconds(50));
          machines.loseRepliesToHeartbeats = true;
          cluster.sleep(expired.minus(simulation.elapsed()));
          assertThat(cluster.has("r")).as("before it has heard").isFalse();

          machines.loseRepliesToHeartbeats = false;
          cluster.sleep(ofSeconds(20));

          assertThat(cluster.has("r")).as("after it has heard").isFalse();
          assertThat(unread.get("r")).as("an older cell, which the merger keeps").isPresent();
        });
  }
}
