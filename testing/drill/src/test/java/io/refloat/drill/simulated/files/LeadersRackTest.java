package io.refloat.drill.simulated.files;

import io.refloat.drill.Violations;
import io.refloat.drill.WaitTimes;
import io.refloat.drill.storage.workload.Workload;
import io.refloat.environment.Timeouts;
import io.refloat.simulation.Simulation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * On three racks, a writer needs the catalog in order to leave one, and so waits for an election.
 */
class LeadersRackTest {
  private static final FileServiceKnobs THREE_RACKS =
      new FileServiceKnobs(
          3,
          3,
          3,
          Duration.ofMillis(8),
          Duration.ofSeconds(1),
          Duration.ofMillis(150),
          1,
          Timeouts.DEFAULT);
  private static final int CUTS = 40;

  @TempDir Path scratch;
  private @Nullable SimulatedFileService started;

  @AfterEach
  void release() throws IOException {
    if (started != null) {
      started.release();
    }
  }

  /** About one cut in seven showed F60, so the test does not depend on one schedule. */
  @Test
  void noAppendWaitsOverASecondNorAFenceOverThreeWhenTheLeadersRackLosesPower() {
    Simulation.run(1, this::cutAgainAndAgain);
  }

  private void cutAgainAndAgain(Simulation simulation) throws IOException, InterruptedException {
    var service = new SimulatedFileService(simulation, THREE_RACKS, scratch);
    started = service;
    service.start();
    var waits =
        new MaskedWaits(simulation.driver(), Timeouts.DEFAULT, new WaitTimes(), new WaitTimes());

    new Workload(simulation.driver(), THREE_RACKS.load(), service::connect, waits, new Violations())
        .start(new SplittableRandom(simulation.random().nextLong()));
    for (int cut = 0; cut < CUTS; cut++) {
      simulation.driver().sleep(Duration.ofSeconds(1));
      List<StorageHost> rack = service.inRack(service.consensus.leader().orElseThrow().rack);
      for (StorageHost host : rack) {
        host.losePower();
      }
      simulation.driver().sleep(Duration.ofSeconds(2));
      for (StorageHost host : rack) {
        simulation.links().reconnect(host.name);
        host.start();
      }
    }
  }
}
