package io.refloat.drill.neighbours;

import io.refloat.client.ClientOptions;
import io.refloat.client.RefloatClient;
import io.refloat.drill.Drill;
import io.refloat.drill.DrillRun;
import io.refloat.drill.history.Window;
import io.refloat.drill.load.Culprit;
import io.refloat.drill.load.Job;
import io.refloat.drill.load.Load;
import io.refloat.drill.load.LoadPlan;
import io.refloat.drill.load.LoadReport;
import io.refloat.drill.neighbours.NeighboursDrill.NeighbourResult;
import io.refloat.drill.stage.CasePlan;
import io.refloat.drill.stage.Impact;
import io.refloat.drill.stage.ProcessorSplit;
import io.refloat.drill.stage.Stage;
import io.refloat.drill.stage.Units;
import io.refloat.environment.Environment;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Tuning;
import io.refloat.protocol.admin.ServerStatus;
import java.io.IOException;
import java.util.List;

/** Runs one job beside live traffic, and then checks what both were told and have written. */
record NeighbourCaseDrill(Neighbour neighbour, CasePlan plan) implements Drill {
  /** So that a scan has something to go through. */
  private static final int SCANNED_ROWS_PER_SHARD = 2_000;

  /** What was noted while the job ran. */
  private record Watch(
      Window calm, Window trouble, Culprit culprit, long done, long evicted, int processors) {}

  @Override
  public Findings run(DrillRun run) throws IOException, InterruptedException {
    LocalCluster cluster =
        run.startCluster(run.shapeOr(plan.shape()::cluster), plan.options().after(Tuning.DEFAULTS));
    try (var stage = new Stage(run, cluster, plan.load(run.seed()));
        var own = RefloatClient.connect(stage.coordinators(), ClientOptions.DEFAULT)) {
      if (neighbour.sharesTheTable()) {
        return judge(run, stage, watch(run, stage, stage.load(), own), 0);
      }
      LoadPlan other =
          plan.load(~run.seed())
              .withClients(1)
              .withTable("neighbour-" + stage.table())
              .withHistoryFile(run.newHistoryFile(cluster.logs()));
      try (Load jobs = Load.create(Environment.system(), own, other)) {
        Watch watch = watch(run, stage, jobs, own);
        stage.load().stop();
        return judge(run, stage, watch, run.verify(jobs).acknowledgedWrites());
      }
    }
  }

  /** Returns once the job has stopped. It works in the table of {@code host}. */
  private Watch watch(DrillRun run, Stage stage, Load host, RefloatClient own)
      throws IOException, InterruptedException {
    if (neighbour.job() == Job.SCANS) {
      run.step("writing the rows that are to be scanned");
      LoadPlan load = plan.load(run.seed());
      host.fill(
          List.of(host.shards().stream().map(Load::rowsOf).toList()),
          (long) SCANNED_ROWS_PER_SHARD * load.shards(),
          load.rowBytes());
    }
    ProcessorSplit split = ProcessorSplit.between(stage.cluster());
    try {
      Window calm = plan.warmUp(run, stage.load());
      List<ServerStatus> servers = stage.liveServers();
      long from = stage.load().now();
      Culprit culprit = host.startCulprit(neighbour.job(), own);
      run.pass(plan.hold(), "the job is running");
      var trouble = new Window(from, stage.load().now());
      long done = culprit.done();
      host.stop();
      return new Watch(calm, trouble, culprit, done, stage.countGone(servers), split.ofCluster());
    } finally {
      split.end();
    }
  }

  private Findings judge(DrillRun run, Stage stage, Watch watch, long writesElsewhere)
      throws IOException, InterruptedException {
    LoadReport report = stage.verify();
    stage.requireAllRunning(run.violations());
    Impact others =
        Impact.of(
            report.history(), watch.calm(), watch.trouble(), call -> !watch.culprit().sent(call));
    return new Findings(
        report.acknowledgedWrites() + writesElsewhere,
        new NeighbourResult(
            neighbour.toString(),
            others.p99Ratio(),
            others,
            null,
            Units.ratio(1_000 * watch.done(), watch.trouble().length().toMillis()),
            watch.evicted(),
            watch.processors()));
  }
}
