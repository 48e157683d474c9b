package io.refloat.drill.fleet;

import io.refloat.drill.Drill;
import io.refloat.drill.Drill.Findings;
import io.refloat.drill.DrillRun;
import io.refloat.drill.WaitTimes;
import io.refloat.localcluster.ClusterShape;
import io.refloat.localcluster.Jvm;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Node;
import io.refloat.localcluster.Role;
import io.refloat.localcluster.Tuning;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Takes the coordinators and the catalog through the life of a very large cluster, and says what
 * each part cost them. They are real processes. The servers are stand-ins, and the file nodes are
 * real but for the bytes of the shards' files.
 */
public final class FleetDrill implements Drill {
  /** Each member's rack has a place for a coordinator, and two of those are started. */
  private static final ClusterShape CLUSTER = new ClusterShape(5, 0, 3, 5);

  /** The heap that a coordinator has to fit in. */
  private static final List<String> COORDINATOR_HEAP = List.of("-Xms4g", "-Xmx4g");

  /** What the manual advises for each million files. */
  private static final long CATALOG_MIB_PER_MILLION = 512;

  /** A smaller fleet is no measure of anything, so its nodes need not start slowly. */
  private static final int FEWEST_SERVERS_MEASURED = 100;

  /** What a node gets on a machine of 8 cores. */
  private static final List<String> AS_DEPLOYED =
      List.of(
          "-XX:+AlwaysPreTouch",
          "-XX:TieredStopAtLevel=4",
          "-XX:ActiveProcessorCount=8",
          "-Dio.netty.eventLoopThreads=8",
          "-D" + Jvm.NO_REHEARSAL_PROPERTY + "=false");

  private final FleetPlan plan;

  /**
   * What was measured.
   *
   * @param fileTerabytes what the files that the shards list would come to
   * @param lastCommandFromFaultS until the last orphan's new server had been told to open it
   * @param fenceS from detection until the last log had been fenced
   * @param reassignS from detection until that last command
   * @param followersKnowS from detection until every follower knew that all of them were open
   * @param followersKnowHeirsS from detection until every follower knew an heir for each
   * @param followersKnowFromFaultS the same from the fault
   * @param balancedS from the rack's return until each server had 90% of its share of shards
   * @param leastShareAfterRestart the emptiest server's, as placed when all had started afresh
   * @param snapshots of the largest table
   * @param operationsPerS the splits, merges and moves that completed, each with its flushes
   * @param logSnapshots those of the procedure log that were written meanwhile
   * @param snapshotDelayMs the longest that a query waited meanwhile, for whatever reason
   * @param liveHeapMb of the active coordinator, after a full collection
   * @param repair of the first rack's files, if that was asked for
   * @param catalog what some phases cost the catalog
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
      double lastCommandFromFaultS,
      double fenceS,
      double reassignS,
      double followersKnowS,
      double followersKnowHeirsS,
      double followersKnowFromFaultS,
      double balancedS,
      double leastShareAfterRestart,
      int snapshots,
      double longestSnapshotS,
      long operationsPerS,
      int logSnapshots,
      long snapshotMb,
      double snapshotDelayMs,
      long liveHeapMb,
      int healthyEvicted,
      List<LostRack.Timeline> losses,
      CatalogTrials.@Nullable Repair repair,
      Map<String, CatalogTrials.Spell> catalog,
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
    var common = plan.servers() < FEWEST_SERVERS_MEASURED ? List.<String>of() : AS_DEPLOYED;
    var options = new ArrayList<>(common);
    options.addAll(COORDINATOR_HEAP);
    options.addAll(plan.jvmOptions());
    long catalogMib = 256 + plan.files() * CATALOG_MIB_PER_MILLION / 1_000_000;
    Predicate<Node> coordinators = node -> node.role() == Role.COORDINATOR;
    Predicate<Node> members = node -> node.role() == Role.CATALOG;
    LocalCluster local = run.prepareCluster(CLUSTER);
    local.tune(
        Tuning.DEFAULTS
            .withJvmOptions(coordinators, Gauges.JVM_OPTION)
            .withJvmOptions(coordinators, options.toArray(String[]::new))
            .withJvmOptions(members, common.toArray(String[]::new))
            .withJvmOptions(members, "-Xms" + catalogMib + "m", "-Xmx" + catalogMib + "m"));
    try (var cluster = new FleetCluster(run, plan, local);
        var fleet = new FleetRun(run, plan, cluster)) {
      return fleet.run(options);
    }
  }
}
