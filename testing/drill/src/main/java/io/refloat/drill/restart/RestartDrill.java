package io.refloat.drill.restart;

import io.refloat.drill.Drill;
import io.refloat.drill.DrillRun;
import io.refloat.localcluster.ClusterShape;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Role;
import io.refloat.localcluster.Tuning;

/**
 * Writes a long procedure log, and times how soon a new operation completes: after a restart that
 * reads all of it, after one from a snapshot, and after a standby has replaced a frozen
 * coordinator. The coordinators and the file service are real processes, and the servers are
 * stand-ins.
 */
public final class RestartDrill implements Drill {
  private static final ClusterShape CLUSTER = new ClusterShape(3, 0, 3, 2);

  private final RestartPlan plan;

  /**
   * Each time runs from the launch, or the freeze, until a newly submitted split has completed.
   * Beside it is the processor time that the coordinator used meanwhile, on all its threads.
   *
   * @param standInServers which hold no data
   * @param entriesRead by the full replay
   */
  public record Figures(
      int standInServers,
      int shards,
      int liveProcedures,
      long entriesWritten,
      long entriesRead,
      double fullReplayS,
      double fullReplayCpuS,
      long entriesAfterSnapshot,
      double restartS,
      double restartCpuS,
      double takeoverS,
      double takeoverCpuS) {}

  public RestartDrill(RestartPlan plan) {
    this.plan = plan;
  }

  @Override
  public Findings run(DrillRun run) throws Exception {
    if (!run.shapeOr(() -> CLUSTER).equals(CLUSTER)) {
      throw new IllegalStateException("it brings its own servers, so leave out --cluster");
    }
    LocalCluster cluster =
        run.startCluster(
            CLUSTER,
            Tuning.DEFAULTS.withArguments(
                node -> node.role() == Role.COORDINATOR, "--no-snapshots"));
    try (var workload = new RestartWorkload(run, plan, cluster.layout().coordinators())) {
      Figures figures = new Trial(run, plan, cluster, workload).run();
      return new Findings(workload.churn.acknowledged(), figures);
    }
  }
}
