package io.refloat.drill.fleet;

import io.refloat.drill.Drill;
import io.refloat.drill.DrillRun;
import io.refloat.drill.WaitTimes;
import io.refloat.localcluster.ClusterShape;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Role;
import io.refloat.localcluster.Tuning;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Takes a coordinator through the life of a very large cluster, and says what each part cost it.
 * The coordinators, their log and the file service are real processes. The servers are stand-ins,
 * and no file node is lost with their rack.
 */
public final class FleetDrill implements Drill {
  private static final ClusterShape CLUSTER = new ClusterShape(5, 0, 6, 2);

  /** The heap that it has to fit in, and otherwise what it gets on a machine of 8 cores. */
  private static final List<String> COORDINATOR_JVM =
      List.of("-Xms4g", "-Xmx4g", "-XX:+AlwaysPreTouch", "-Dio.netty.eventLoopThreads=8");

  private final FleetPlan plan;

  /**
   * What was measured.
   *
   * @param fileTerabytes what the files that the shards list would come to
   * @param fenceS from detection until the last log had been fenced
   * @param reassignS from detection until the last orphan's new server had been told to open it
   * @param followersKnowS from detection until every follower knew that all of them were open
   * @param followersKnowHeirsS from detection until every follower knew an heir for each
   * @param followersKnowFromFaultS the same from the fault
   * @param balancedS from the rack's return until each server had 90% of its share of shards
   * @param leastShareAfterRestart the emptiest server's, as placed when all had started afresh
   * @param operationsPerS the splits, merges and moves that completed, each with its flushes
   * @param snapshots those written meanwhile
   * @param snapshotDelayMs the longest that a query waited meanwhile, for whatever reason
   * @param liveHeapMb of the active coordinator, after a full collection
   * @param console how long its viewers waited for each path
   */
  public record Figures(
      int servers,
      boolean serversHoldData,
      int shards,
      long files,
      double fileTerabytes,
      int followers,
      int orphanedShards,
      double fenceS,
      double reassignS,
      double followersKnowS,
      double followersKnowHeirsS,
      double followersKnowFromFaultS,
      double balancedS,
      double leastShareAfterRestart,
      long operationsPerS,
      int snapshots,
      long snapshotMb,
      double snapshotDelayMs,
      long liveHeapMb,
      int healthyEvicted,
      Map<String, WaitTimes.Summary> console,
      List<String> jvmOptions,
      List<Cost> phases) {}

  /**
   * What one phase cost the coordinator that was active at its end.
   *
   * @param cpuS on all threads, of which the next two are single ones
   * @param pausedS by the garbage collector
   */
  public record Cost(
      String phase,
      double seconds,
      double cpuS,
      double coreCpuS,
      double snapshotCpuS,
      double pausedS,
      double sentMb,
      double queryP50Ms,
      double longestQueryMs) {}

  public FleetDrill(FleetPlan plan) {
    this.plan = plan;
  }

  @Override
  public Findings run(DrillRun run) throws Exception {
    if (!run.shapeOr(() -> CLUSTER).equals(CLUSTER)) {
      throw new IllegalStateException("it brings its own servers, so leave out --cluster");
    }
    var options = new ArrayList<>(COORDINATOR_JVM);
    options.addAll(plan.jvmOptions());
    Tuning tuning =
        Tuning.DEFAULTS
            .withJvmOptions(node -> node.role() == Role.COORDINATOR, Gauges.JVM_OPTION)
            .withJvmOptions(
                node -> node.role() == Role.COORDINATOR, options.toArray(String[]::new));
    LocalCluster cluster = run.startCluster(CLUSTER, tuning);
    try (var fleet = new FleetRun(run, plan, cluster)) {
      return fleet.run(options);
    }
  }
}
