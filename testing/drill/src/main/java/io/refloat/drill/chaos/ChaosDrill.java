package io.refloat.drill.chaos;

import io.refloat.client.RefloatClient;
import io.refloat.drill.Drill;
import io.refloat.drill.DrillRun;
import io.refloat.drill.clients.DrillClients;
import io.refloat.drill.load.LoadPlan;
import io.refloat.drill.model.ModelLoad;
import io.refloat.drill.model.ModelPlan;
import io.refloat.drill.stage.GatewayDetour;
import io.refloat.drill.stage.Stage;
import io.refloat.drill.storage.CatalogWatch;
import io.refloat.environment.Environment;
import io.refloat.localcluster.ClusterShape;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Role;
import io.refloat.localcluster.Tuning;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/**
 * Storms of faults for {@code length}, on a cluster that is kept busy with traffic and operations.
 * After each it must become whole by itself. At the end the table is scanned, every node loses
 * power, the table is scanned again, and the whole record is checked.
 *
 * @param eagerBalancer whether the cluster's own moves, splits and merges happen all the time, on
 *     top of the load's operations. Otherwise they have the shipped thresholds, and are rare.
 * @param racks each with one file node. With under five, the catalog has three members
 * @param zones whether the racks lie in three zones, which faults then hit whole
 */
public record ChaosDrill(
    Duration length,
    int gateways,
    boolean eagerBalancer,
    int racks,
    boolean zones,
    Set<Extra> extras)
    implements Drill {
  /** Five racks, so that the catalog has five members and two racks can be lost at once. */
  static final ClusterShape SHAPE = new ClusterShape(5, 4, 5, 2);

  private static final int ZONES = 3;
  private static final int SHARDS = 24;
  private static final int WRITES_PER_SECOND = 500;
  private static final int ROW_BYTES = 400;
  private static final int MODEL_WORKERS = 4;
  private static final Duration MODEL_PAUSE = Duration.ofMillis(100);
  private static final Duration REPAIRED_WITHIN = Duration.ofMinutes(2);

  /**
   * Small JVMs that start quickly, so that several drills can share a machine, and limits so low
   * that flushes, compactions, snapshots and trimming happen all the time, and that many a dead log
   * is long enough for splitters.
   */
  static final Tuning TUNING_ON_ANY_STORAGE =
      Tuning.DEFAULTS
          .withJvmOptions(
              _ -> true,
              "-Xmx256m",
              "-XX:MaxDirectMemorySize=256m",
              "-XX:ActiveProcessorCount=2",
              "-XX:TieredStopAtLevel=1")
          .withArguments(
              node -> node.role() == Role.SERVER,
              "--flush-shard-mb=1",
              "--flush-log-mb=8",
              "--flush-age-s=4")
          .withArguments(
              node -> node.role() == Role.SERVER && splitsAhead(node.name()),
              "--split-ahead-kb=16",
              "--split-ahead-interval-ms=250")
          .withArguments(
              node -> node.role() == Role.SERVER && !splitsAhead(node.name()), "--split-ahead-kb=0")
          .withArguments(
              node -> node.role() == Role.COORDINATOR,
              "--snapshot-every=300",
              "--short-tail-kb=16");

  static final Tuning TUNING =
      TUNING_ON_ANY_STORAGE.withArguments(
          node -> node.role() == Role.CATALOG, "--snapshot-every=500");

  public ChaosDrill {
    if (!length.isPositive()) {
      throw new IllegalArgumentException("a drill must last for some time");
    }
    if (racks < 3) {
      throw new IllegalArgumentException("with under three racks, one rack holds too many copies");
    }
  }

  @Override
  public Findings run(DrillRun run) throws IOException, InterruptedException {
    LocalCluster cluster = run.prepareCluster(shape());
    if (cluster.layout().racks().size() < 3) {
      throw new IllegalArgumentException("with under three racks, one rack holds too many copies");
    }
    try (var hardware = Hardware.start(run, cluster, withBalancer(tuningFor(run.seed())));
        var detour = GatewayDetour.ownGateways(gateways, cluster.layout().coordinators());
        var stage = new Stage(run, cluster, loadFor(run.seed()), detour::of);
        var client = RefloatClient.connect(stage.coordinators(), DrillClients.OPTIONS);
        var model = modelLoad(run, client, stage.table());
        var lookout = new Lookout(cluster.layout());
        var catalog = new CatalogWatch(cluster.layout(), REPAIRED_WITHIN)) {
      return new Season(run, stage, model, hardware, lookout, catalog, extras).last(length);
    }
  }

  private ClusterShape shape() {
    return zones
        ? new ClusterShape(
                racks, SHAPE.servers(), racks, ZONES, ClusterShape.safeCatalogMembers(ZONES))
            .inZones(ZONES)
        : new ClusterShape(racks, SHAPE.servers(), racks, SHAPE.coordinators());
  }

  static LoadPlan loadFor(long seed) {
    return LoadPlan.of(seed, SHARDS, WRITES_PER_SECOND)
        .withWritesPerRead(3)
        .withRowBytes(ROW_BYTES);
  }

  /** A light load, with randomness of its own, so that a seed's faults do not depend on it. */
  private static ModelLoad modelLoad(DrillRun run, RefloatClient client, String beside) {
    var plan =
        new ModelPlan(
            ~run.seed(), beside + "-model", MODEL_WORKERS, 1, MODEL_PAUSE, MODEL_WORKERS, 0);
    return new ModelLoad(
        Environment.system(),
        List.of(client),
        plan,
        violation -> run.violations().add(violation.toString()));
  }

  private Tuning withBalancer(Tuning tuning) {
    return eagerBalancer
        ? tuning.withArguments(
            node -> node.role() == Role.COORDINATOR,
            "--balance-round-ms=100",
            "--split-shard-kb=1024",
            "--split-shard-rate=100",
            "--merge-idle-s=2")
        : tuning;
  }

  /** One server never does, so that its deaths leave wholly unsplit logs. */
  static boolean splitsAhead(String server) {
    return !server.equals("server-1");
  }

  /**
   * Even seeds replace a dead node's copies soon, so that repair runs amid the faults. Odd ones
   * wait the usual minute, or else service that depended on repair would still be back in time.
   */
  private static Tuning tuningFor(long seed) {
    return seed % 2 == 0
        ? TUNING.withArguments(node -> node.role() == Role.CATALOG, "--replace-after=8s")
        : TUNING;
  }
}
