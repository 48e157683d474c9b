package io.refloat.drill.neighbours;

import io.refloat.client.RefloatClient;
import io.refloat.drill.Drill;
import io.refloat.drill.DrillRun;
import io.refloat.drill.clients.DrillClients;
import io.refloat.drill.history.Window;
import io.refloat.drill.load.Culprit;
import io.refloat.drill.load.Job;
import io.refloat.drill.load.Load;
import io.refloat.drill.load.LoadPlan;
import io.refloat.drill.load.LoadReport;
import io.refloat.drill.neighbours.NeighboursDrill.NeighbourResult;
import io.refloat.drill.stage.CasePlan;
import io.refloat.drill.stage.GatewayDetour;
import io.refloat.drill.stage.Impact;
import io.refloat.drill.stage.ProcessorSplit;
import io.refloat.drill.stage.Stage;
import io.refloat.drill.stage.Units;
import io.refloat.environment.Environment;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Tuning;
import io.refloat.protocol.admin.ServerStatus;
import io.refloat.protocol.security.AccessRole;
import io.refloat.protocol.security.CertificateHolder;
import io.refloat.protocol.security.Proxies;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs one job beside live traffic, and then checks what both were told and have written. */
record NeighbourCaseDrill(Neighbour.Alone neighbour, CasePlan plan, boolean throughGateway)
    implements Drill {
  /** So that a scan has something to go through. */
  private static final int SCANNED_ROWS_PER_SHARD = 2_000;

  /** What was noted while the job ran. */
  private record Watch(
      Window calm,
      Window trouble,
      Culprit culprit,
      long done,
      long evicted,
      int processors,
      @Nullable Double namedAfterS) {}

  @Override
  public Findings run(DrillRun run) throws IOException, InterruptedException {
    LocalCluster cluster =
        run.startCluster(run.shapeOr(plan.shape()::cluster), plan.options().after(Tuning.DEFAULTS));
    try (var stage = new Stage(run, cluster, plan.load(run.seed()));
        var own =
            RefloatClient.connect(
                stage.coordinators(), DrillClients.OPTIONS.withCaller(TopWatch.CULPRIT))) {
      if (neighbour.sharesTheTable()) {
        return judge(run, stage, watch(run, stage, stage.load(), stage.table(), own), 0);
      }
      LoadPlan other = otherTable(run, stage, plan);
      try (Load jobs = Load.create(Environment.system(), own, other)) {
        Watch watch = watch(run, stage, jobs, other.table(), own);
        stage.load().stop();
        return judge(run, stage, watch, run.verify(jobs).acknowledgedWrites());
      }
    }
  }

  static LoadPlan otherTable(DrillRun run, Stage stage, CasePlan plan) throws IOException {
    return plan.load(~run.seed())
        .withClients(1)
        .withTable("neighbour-" + stage.table())
        .withHistoryFile(run.newHistoryFile(stage.cluster().logs()));
  }

  static void fillForScans(DrillRun run, Load host, CasePlan plan) throws InterruptedException {
    run.step("writing the rows that are to be scanned");
    LoadPlan load = plan.load(run.seed());
    host.fill(
        List.of(host.shards().stream().map(Load::rowsOf).toList()),
        (long) SCANNED_ROWS_PER_SHARD * load.shards(),
        load.rowBytes());
  }

  /** Returns once the job has stopped. It works in the table of {@code host}. */
  private Watch watch(DrillRun run, Stage stage, Load host, String table, RefloatClient own)
      throws IOException, InterruptedException {
    if (neighbour.job() == Job.SCANS) {
      fillForScans(run, host, plan);
    }
    ProcessorSplit split = ProcessorSplit.between(stage.cluster());
    try (var detour = GatewayDetour.ownGateways(throughGateway ? 1 : 0, stage.coordinators())) {
      var name = Proxies.naming(new CertificateHolder(TopWatch.CULPRIT, AccessRole.READ_WRITE));
      RefloatClient sender = throughGateway ? detour.of(own).onBehalfOf(name) : own;
      Window calm = plan.warmUp(run, stage.load());
      List<ServerStatus> servers = stage.liveServers();
      long from = stage.load().now();
      var top = new TopWatch(own.admin(), neighbour.job(), table);
      Culprit culprit = host.startCulprit(neighbour.job(), sender);
      run.pass(plan.hold(), "the job is running");
      var trouble = new Window(from, stage.load().now());
      long done = culprit.done();
      Double namedAfterS = top.stop();
      host.stop();
      return new Watch(
          calm, trouble, culprit, done, stage.countGone(servers), split.ofCluster(), namedAfterS);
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
            watch.namedAfterS(),
            null,
            Units.ratio(1_000 * watch.done(), watch.trouble().length().toMillis()),
            watch.evicted(),
            watch.processors()));
  }
}
