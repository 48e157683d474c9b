package io.refloat.drill.storage;

import io.refloat.drill.Drill;
import io.refloat.drill.DrillRun;
import io.refloat.drill.storage.workload.Workload;
import io.refloat.environment.Environment;
import io.refloat.fileservice.client.FileService;
import io.refloat.localcluster.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Holds the file service to its contract through {@code rounds} of faults, and a restart of
 * everything. Waits are reported and not judged, short of storage never coming back.
 */
public record StorageDrill(StorageShape shape, int rounds) implements Drill {
  /** Checked like the rest, but not timed. */
  private static final Duration WARM_UP = Duration.ofSeconds(5);

  public StorageDrill {
    if (rounds < 1) {
      throw new IllegalArgumentException("a drill has at least one round");
    }
  }

  @Override
  public Findings run(DrillRun run) throws IOException, InterruptedException {
    var random = new SplittableRandom(run.seed());
    LocalCluster cluster = run.startCluster(shape.cluster(), shape.tuning());
    if (cluster.layout().racks().size() < 3) {
      throw new IllegalArgumentException("with under three racks, one rack holds too many copies");
    }
    var timings = new Timings();
    try (var catalog = new CatalogWatch(cluster.layout(), shape.load().patience());
        var workload =
            new Workload(
                Environment.system(),
                shape.load(),
                () -> FileService.connect(cluster.layout().catalog()),
                timings,
                run.violations())) {
      var saboteur = new Saboteur(run, cluster, catalog, timings, random.split());
      run.step("warming up");
      workload.start(random.split());
      Thread.sleep(WARM_UP);
      List<Fault> faults = schedule(random.split());
      for (int i = 0; i < faults.size() && run.violations().isEmpty(); i++) {
        saboteur.inflict(faults.get(i), "fault " + (i + 1) + " of " + faults.size());
      }
      run.step("letting the writers finish");
      workload.finish();
      timings.stop();
      run.step("killing everything");
      saboteur.restartEverything();
      run.step("reading everything again");
      int reread = workload.verifyEverything(random.split());
      workload.deleteEverything();
      return new Findings(
          workload.acknowledgedWrites(), timings.figures(reread, saboteur.disksRefused()));
    }
  }

  private List<Fault> schedule(SplittableRandom random) {
    var faults = new ArrayList<Fault>();
    for (int round = 0; round < rounds; round++) {
      var deck = new ArrayList<>(shape.faults());
      Collections.shuffle(deck, random);
      faults.addAll(deck);
    }
    return faults;
  }
}
