package io.refloat.drill.neighbours;

import io.refloat.client.RefloatClient;
import io.refloat.drill.Drill;
import io.refloat.drill.DrillRun;
import io.refloat.drill.clients.DrillClients;
import io.refloat.drill.history.Window;
import io.refloat.drill.load.Culprit;
import io.refloat.drill.load.Job;
import io.refloat.drill.load.Load;
import io.refloat.drill.load.LoadReport;
import io.refloat.drill.neighbours.NeighboursDrill.NeighbourResult;
import io.refloat.drill.rackloss.RackOutage;
import io.refloat.drill.stage.CasePlan;
import io.refloat.drill.stage.Impact;
import io.refloat.drill.stage.Leaders;
import io.refloat.drill.stage.ProcessorSplit;
import io.refloat.drill.stage.Stage;
import io.refloat.drill.stage.Units;
import io.refloat.environment.Environment;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Tuning;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Runs every job at once, each as a caller of its own, and has a rack fall silent half way. The
 * flood and the hot row are in the live load's table, and the others in another.
 */
record RackLossAmidJobs(CasePlan plan) implements Drill {
  @Override
  public Findings run(DrillRun run) throws Exception {
    LocalCluster cluster =
        run.startCluster(run.shapeOr(plan.shape()::cluster), plan.options().after(Tuning.DEFAULTS));
    Map<Job, RefloatClient> clients = new EnumMap<>(Job.class);
    try (var stage = new Stage(run, cluster, plan.load(run.seed()));
        Load other =
            Load.create(
                Environment.system(),
                stage.idleClient(),
                NeighbourCaseDrill.otherTable(run, stage, plan))) {
      for (Job job : Job.values()) {
        var options = DrillClients.OPTIONS.withCaller(job.toString());
        clients.put(job, RefloatClient.connect(stage.coordinators(), options));
      }
      NeighbourCaseDrill.fillForScans(run, other, plan);
      return loseARack(run, stage, other, clients);
    } finally {
      clients.values().forEach(RefloatClient::close);
    }
  }

  private Findings loseARack(DrillRun run, Stage stage, Load other, Map<Job, RefloatClient> clients)
      throws Exception {
    Load live = stage.load();
    String rack =
        Leaders.rackFor(stage.cluster().layout(), Leaders.Held.NOT_THE_COORDINATOR)
            .getFirst()
            .rack();
    ProcessorSplit split = ProcessorSplit.between(stage.cluster());
    try {
      Window calm = plan.warmUp(run, live);
      long from = live.now();
      List<Culprit> inLiveTable = start(live, clients, Job.FLOOD, Job.HOT_ROW);
      var all = new ArrayList<>(inLiveTable);
      all.addAll(start(other, clients, Job.SCANS, Job.BACKFILL));
      RackOutage outage = RackOutage.cause(run, stage, rack, plan.hold().dividedBy(2));
      var trouble = new Window(from, live.now());
      long done = all.stream().mapToLong(Culprit::done).sum();
      live.stop();
      other.stop();
      outage.bringBack();
      split.end();

      long writesElsewhere = run.verify(other).acknowledgedWrites();
      LoadReport report = stage.verify();
      stage.requireAllRunning(run.violations());
      Impact others =
          Impact.of(
              report.history(),
              calm,
              trouble,
              call -> inLiveTable.stream().noneMatch(it -> it.sent(call)));
      return new Findings(
          report.acknowledgedWrites() + writesElsewhere,
          new NeighbourResult(
              Neighbour.RACK_LOSS.toString(),
              others.p99Ratio(),
              others,
              null,
              Units.seconds(outage.blackout()),
              Units.ratio(1_000 * done, trouble.length().toMillis()),
              outage.healthyEvicted(),
              split.ofCluster()));
    } finally {
      split.end();
    }
  }

  private static List<Culprit> start(Load host, Map<Job, RefloatClient> clients, Job... jobs) {
    var culprits = new ArrayList<Culprit>();
    for (Job job : jobs) {
      culprits.add(host.startCulprit(job, Objects.requireNonNull(clients.get(job))));
    }
    return culprits;
  }
}
