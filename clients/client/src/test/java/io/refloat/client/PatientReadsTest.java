package io.refloat.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Which reads a server may keep for its next beat. */
class PatientReadsTest {
  private static final ByteString ROW = ByteString.copyFromUtf8("r");

  @Test
  void onlyThoseThatNoCallerWaitsFor() {
    Simulation.run(
        1,
        simulation -> {
          var cluster = new ScriptedCluster(simulation);
          ScriptedCluster.Server server = cluster.addServer();
          cluster.assign(1, "", "", server);
          Table table = cluster.table();

          var _ = table.get("r");
          var _ = table.awaited().getAsync(ROW, Cells.NEWEST).join();
          var _ = table.getAsync(ROW, Cells.NEWEST);
          simulation.driver().sleep(Duration.ofMillis(100));

          assertThat(server.reads)
              .map(it -> it.getOrigin().getPatientReads())
              .containsExactly(false, false, true);
        });
  }

  @Test
  void aCallerThatJoinsEachFutureIsSoonFoundToWait() {
    Simulation.run(
        1,
        simulation -> {
          var cluster = new ScriptedCluster(simulation);
          ScriptedCluster.Server server = cluster.addServer();
          cluster.assign(1, "", "", server);
          Table table = cluster.table();

          for (int i = 0; i < 100; i++) {
            var _ = table.getAsync(ROW, Cells.NEWEST).join();
          }

          assertThat(server.reads)
              .filteredOn(it -> it.getOrigin().getPatientReads())
              .hasSizeBetween(1, 10);
        });
  }
}
