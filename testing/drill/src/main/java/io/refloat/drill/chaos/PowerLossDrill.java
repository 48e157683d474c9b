package io.refloat.drill.chaos;

import static io.refloat.drill.stage.Units.seconds;

import io.refloat.drill.Drill;
import io.refloat.drill.DrillRun;
import io.refloat.drill.history.Outage;
import io.refloat.drill.history.RowRange;
import io.refloat.drill.history.Window;
import io.refloat.drill.load.Canaries;
import io.refloat.drill.load.Load;
import io.refloat.drill.load.LoadPlan;
import io.refloat.drill.load.LoadReport;
import io.refloat.drill.stage.DataAtRest;
import io.refloat.drill.stage.NodeOptions;
import io.refloat.drill.stage.Stage;
import io.refloat.drill.stage.Usage;
import io.refloat.localcluster.CatalogView;
import io.refloat.localcluster.ClusterShape;
import io.refloat.localcluster.CoordinatorView;
import io.refloat.localcluster.Layout;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Node;
import io.refloat.localcluster.Role;
import io.refloat.localcluster.StorageKind;
import io.refloat.localcluster.Tuning;
import io.refloat.protocol.admin.ClusterStatus;
import io.refloat.protocol.admin.ServerStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;

/**
 * Takes the power from every node at once, so that unsynced writes are lost, and starts them all
 * again while the clients go on asking. It times each stage of the way back.
 *
 * @param load for a seed
 */
public record PowerLossDrill(
    ClusterShape shape, Tuning tuning, LongFunction<LoadPlan> load, Plan plan) implements Drill {
  private static final Duration ASK_TIMEOUT = Duration.ofSeconds(10);

  /** Seldom enough that the questions add little to the work of a starved machine. */
  private static final Duration LOOK_EVERY = Duration.ofMillis(100);

  /**
   * What is done to the cluster.
   *
   * @param outage how long the nodes stay off, and so how large a backlog awaits them
   * @param calm how long the cluster is left to warm up, to be measured, and after each return
   * @param dataMb what each server has in files
   * @param logMb what is written to each server before each loss, beside the live traffic
   * @param badDisk what each loss does to one disk of storage. It is the same one every time, so
   *     that no repair need be waited for
   */
  public record Plan(
      int losses, Duration outage, Duration calm, int dataMb, int logMb, BadDisk badDisk) {
    public Plan {
      DataAtRest.requireSize(dataMb);
      DataAtRest.requireSize(logMb);
      if (losses < 1 || outage.isNegative() || calm.toMillis() < 1) {
        throw new IllegalArgumentException(
            "there must be a loss and some calm, and no outage is negative");
      }
    }
  }

  /**
   * One return. The times count from the moment at which the first process is started.
   *
   * @param servingS until every shard had answered a get, a scan and a check-and-put
   * @param backlogS until every request that was due before then had been answered
   * @param cpuS what each role had spent when the last shard was open
   */
  public record Return(
      double listeningS,
      double catalogS,
      double coordinatorS,
      double shardsOpenS,
      double servingS,
      double backlogS,
      Map<String, Double> cpuS) {}

  /**
   * What the drill measured.
   *
   * @param calmCores the processors that each role kept busy before the first loss
   */
  public record Figures(Map<String, Double> calmCores, List<Return> returns) {}

  /** The moments of one return, on the load's clock. */
  private record Timeline(
      long start,
      long listening,
      long catalog,
      long coordinator,
      long shardsOpen,
      long serving,
      Map<String, Double> cpuS) {}

  /** With the cluster, the settings and the traffic of {@link ChaosDrill}. */
  public static PowerLossDrill likeChaos(NodeOptions options, StorageKind storage, Plan plan) {
    Tuning tuning =
        storage == StorageKind.HDFS ? ChaosDrill.TUNING_ON_ANY_STORAGE : ChaosDrill.TUNING;
    return new PowerLossDrill(ChaosDrill.SHAPE, options.after(tuning), ChaosDrill::loadFor, plan);
  }

  @Override
  public Findings run(DrillRun run) throws IOException, InterruptedException {
    LocalCluster cluster = run.prepareCluster(shape);
    try (var hardware = Hardware.start(run, cluster, tuning);
        var stage = new Stage(run, cluster, load.apply(run.seed()))) {
      DataAtRest.build(run, stage, stage.liveServers(), plan.dataMb(), load.apply(run.seed()));
      stage.load().startTraffic();
      run.pass(plan.calm(), "warming up");
      Map<String, Double> calmCores = calmCores(run, stage);
      var timelines = new ArrayList<Timeline>();
      for (int loss = 0; loss < plan.losses(); loss++) {
        plan.badDisk().prepare(cluster, victim(run, cluster));
        writeLog(run, stage);
        timelines.add(loseAndReturn(run, stage, hardware));
        run.pass(plan.calm(), "the cluster is back");
      }
      LoadReport report = stage.verify();
      List<Return> returns = timelines.stream().map(it -> summary(it, report)).toList();
      return new Findings(report.acknowledgedWrites(), new Figures(calmCores, returns));
    }
  }

  private static Node victim(DrillRun run, LocalCluster cluster) {
    List<Node> disks = cluster.layout().withRole(Role.FILE_NODE);
    return disks.get(Math.floorMod(run.seed(), disks.size()));
  }

  private int rowBytes(DrillRun run) {
    return load.apply(run.seed()).rowBytes();
  }

  private void writeLog(DrillRun run, Stage stage) throws InterruptedException {
    long rows = ((long) plan.logMb() << 20) / rowBytes(run);
    if (rows > 0) {
      run.step("writing %,d rows to each server".formatted(rows));
      List<List<RowRange>> shards =
          stage.servers().stream().map(stage::shardsOf).filter(it -> !it.isEmpty()).toList();
      stage.load().fill(shards, rows, rowBytes(run));
    }
  }

  private Map<String, Double> calmCores(DrillRun run, Stage stage) throws InterruptedException {
    Map<String, Double> before = cpuSeconds(stage);
    run.pass(plan.calm(), "live traffic");
    Map<String, Double> cores = cpuSeconds(stage);
    cores.replaceAll(
        (role, after) ->
            Math.round(1e3 * (after - before.getOrDefault(role, 0.0)) / seconds(plan.calm()))
                / 1e3);
    return cores;
  }

  private static Map<String, Double> cpuSeconds(Stage stage) {
    var spent = new LinkedHashMap<String, Double>();
    for (Role role : Role.ESSENTIAL) {
      spent.put(
          role.label(), seconds(Usage.of(stage, stage.cluster().layout().withRole(role)).cpu()));
    }
    return spent;
  }

  private Timeline loseAndReturn(DrillRun run, Stage stage, Hardware hardware)
      throws IOException, InterruptedException {
    Load traffic = stage.load();
    LocalCluster cluster = stage.cluster();
    Layout layout = cluster.layout();
    Canaries canaries = traffic.plantCanaries(traffic.shards().stream().map(Load::rowsOf).toList());
    long lastBefore =
        stage.liveServers().stream().mapToLong(ServerStatus::getIncarnation).max().orElseThrow();
    hardware.writeBack();
    long cut = traffic.now();
    cluster.kill(layout.nodes());
    hardware.losePower(layout.nodes(), new SplittableRandom(run.seed() + cut));
    plan.badDisk().inflict(cluster.disk(victim(run, cluster)));
    run.pass(plan.outage(), "every node has lost power");

    run.step("starting every node");
    long start = traffic.now();
    traffic.excuseOutages(new Window(cut, start));
    List<CompletableFuture<Outage>> probes = canaries.probe();
    cluster.start(layout.nodes());
    long listening = traffic.now();
    long catalog =
        when(stage, "the catalog has a leader", () -> layout.hdfs().isPresent() || isLed(stage));
    long coordinator =
        when(stage, "a coordinator is active", () -> ask(stage).active().isPresent());
    long open =
        when(
            stage,
            "every shard is open",
            () -> ask(stage).status().filter(it -> isWhole(it, lastBefore)).isPresent());
    Map<String, Double> cpu = cpuSeconds(stage);
    long serving = probes.stream().mapToLong(it -> it.join().window().to()).max().orElseThrow();
    return new Timeline(start, listening, catalog, coordinator, open, serving, cpu);
  }

  private static long when(Stage stage, String what, BooleanSupplier condition)
      throws InterruptedException {
    Stage.await(what, LOOK_EVERY, condition);
    return stage.load().now();
  }

  private static boolean isLed(Stage stage) {
    return CatalogView.ask(stage.network(), stage.cluster().layout().catalog(), ASK_TIMEOUT)
        .isPresent();
  }

  private static CoordinatorView ask(Stage stage) {
    return CoordinatorView.ask(stage.network(), stage.coordinators(), ASK_TIMEOUT);
  }

  /** Until the former incarnations are known to be dead, their shards still count as open. */
  private static boolean isWhole(ClusterStatus status, long lastBefore) {
    return status.getOfflineShards() == 0
        && status.getServersList().stream()
            .noneMatch(
                it ->
                    it.getState() == ServerStatus.State.LIVE && it.getIncarnation() <= lastBefore);
  }

  private static Return summary(Timeline line, LoadReport report) {
    long[] lastAnswer = {line.serving()};
    report
        .history()
        .forEach(
            call -> {
              if (call.isRouted() && call.due() <= line.serving()) {
                lastAnswer[0] = Math.max(lastAnswer[0], call.returned());
              }
            });
    LongFunction<Double> since = nanos -> seconds(Duration.ofNanos(nanos - line.start()));
    return new Return(
        since.apply(line.listening()),
        since.apply(line.catalog()),
        since.apply(line.coordinator()),
        since.apply(line.shardsOpen()),
        since.apply(line.serving()),
        since.apply(lastAnswer[0]),
        line.cpuS());
  }
}
