package io.refloat.drill.rackloss;

import io.refloat.drill.Drill;
import io.refloat.drill.DrillRun;
import io.refloat.drill.history.Outage;
import io.refloat.drill.history.RowRange;
import io.refloat.drill.load.Canaries;
import io.refloat.drill.load.LoadReport;
import io.refloat.drill.rackloss.RackLossPlan.CoordinatorFate;
import io.refloat.drill.stage.Shape;
import io.refloat.drill.stage.Stage;
import io.refloat.environment.Environment;
import io.refloat.localcluster.ClusterShape;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Node;
import io.refloat.localcluster.Role;
import io.refloat.protocol.admin.Recovery;
import io.refloat.protocol.admin.ServerStatus;
import io.refloat.protocol.control.InspectReply;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Builds up log, starts live traffic, takes a rack away, measures until its last shard is back,
 * brings the rack back, and checks every write.
 *
 * <p>The last rack is the one lost. With the coordinator it is the first, which also holds a member
 * of the catalog.
 */
public final class RackLossDrill implements Drill {
  private static final Duration PROMISED = Duration.ofSeconds(60);
  private static final Duration AFTER_THE_RETURN = Duration.ofSeconds(3);
  private static final Duration LOOK_EVERY = Duration.ofMillis(50);
  private static final int TAKEOVERS_TO_TRY = 10;

  private final RackLossPlan plan;
  private final Consumer<Event> audience;

  /** What someone who watches the drill may like to be told. */
  public sealed interface Event {
    record RackLost(String rack, List<Node> nodes, int orphans) implements Event {}

    record CoordinatorKilled(Node node, int offline) implements Event {}

    record ShardsBack(int back, int orphans, Duration sinceFault) implements Event {}
  }

  public RackLossDrill(RackLossPlan plan, Consumer<Event> audience) {
    this.plan = plan;
    this.audience = audience;
  }

  @Override
  public Findings run(DrillRun run) throws Exception {
    ClusterShape shape = run.shapeOr(plan.shape()::cluster);
    boolean first = plan.coordinator() == CoordinatorFate.LOST_WITH_THE_RACK;
    String rack = "rack-" + (first ? 1 : Math.min(shape.racks(), shape.servers()));
    var backlog = new Backlog(plan, node -> node.rack().equals(rack));
    LocalCluster cluster = run.startCluster(shape, backlog.tuning());
    List<Node> lost = cluster.layout().inRack(rack);
    try (var stage = new Stage(run, cluster, plan.load(run.seed()))) {
      placeActiveCoordinator(stage, lost, first);
      List<ServerStatus> before = stage.admin().status().getServersList();
      backlog.build(run, stage);
      stage.load().startTraffic();
      run.pass(calm(), "live traffic before the fault");

      Blackout blackout = lose(run, stage, lost);
      if (blackout.fromDetection().compareTo(PROMISED) > 0) {
        run.violations().add("a shard was offline " + blackout.fromDetection() + " from detection");
      }
      run.pass(calm(), "live traffic without the rack");
      long returnNanos = stage.load().now();
      cluster.start(cluster.layout().nodes());
      run.pass(AFTER_THE_RETURN, "the rack is back");
      long evicted = healthyEvicted(stage, before, lost);

      LoadReport report = stage.verify();
      return new Findings(
          report.acknowledgedWrites(),
          RackLossFigures.of(lost, blackout, evicted, returnNanos, report));
    }
  }

  private Duration calm() {
    return Duration.ofSeconds(plan.shape() == Shape.TINY ? 3 : 10);
  }

  private static void placeActiveCoordinator(Stage stage, List<Node> rack, boolean inside)
      throws IOException, InterruptedException {
    for (int tries = 0; rack.contains(stage.activeCoordinator()) != inside; tries++) {
      if (tries == TAKEOVERS_TO_TRY) {
        throw new IllegalStateException("the drill needs coordinators in at least two racks");
      }
      List<Node> wrong = List.of(stage.activeCoordinator());
      stage.cluster().kill(wrong);
      stage.activeCoordinator();
      stage.cluster().start(wrong);
    }
  }

  private Blackout lose(DrillRun run, Stage stage, List<Node> lost) throws InterruptedException {
    List<Node> servers = lost.stream().filter(node -> node.role() == Role.SERVER).toList();
    List<RowRange> orphans = servers.stream().flatMap(it -> stage.shardsOf(it).stream()).toList();
    Canaries canaries = stage.load().plantCanaries(orphans);
    Node coordinator = stage.activeCoordinator();
    List<InspectReply> victims = servers.stream().map(stage::inspect).toList();

    run.step("losing " + lost);
    long faultMicros = Environment.system().wallMicros();
    long faultNanos = stage.load().now();
    switch (plan.fault()) {
      case SILENT -> stage.cluster().pause(lost);
      case KILL -> stage.cluster().kill(lost);
    }
    Stage.await("the fault has taken hold", () -> lost.stream().allMatch(it -> isDown(stage, it)));
    List<CompletableFuture<Outage>> probes = canaries.probe();
    audience.accept(new Event.RackLost(lost.getFirst().rack(), lost, orphans.size()));
    if (plan.coordinator() == CoordinatorFate.KILLED_IN_MID_RECOVERY) {
      killOnceItRecovers(stage, coordinator, victims);
    }
    List<Long> back = awaitBack(run, stage, probes, faultNanos);
    return new Blackout(orphans, victims, faultNanos, faultMicros, back, ended(stage, victims));
  }

  /** A signal takes a moment to reach every thread, and a probe answered meanwhile would lie. */
  private static boolean isDown(Stage stage, Node node) {
    return stage.cluster().process(node).map(process -> process.isPaused()).orElse(true);
  }

  private void killOnceItRecovers(Stage stage, Node coordinator, List<InspectReply> victims)
      throws InterruptedException {
    int offline =
        Stage.awaitValue(
            "the recovery has begun",
            () ->
                Optional.of(stage.admin().status())
                    .filter(status -> !of(victims, status.getRecoveriesList()).isEmpty())
                    .map(status -> status.getOfflineShards()));
    stage.cluster().kill(List.of(coordinator));
    audience.accept(new Event.CoordinatorKilled(coordinator, offline));
  }

  private List<Long> awaitBack(
      DrillRun run, Stage stage, List<CompletableFuture<Outage>> probes, long faultNanos)
      throws InterruptedException {
    int back;
    do {
      Thread.sleep(LOOK_EVERY);
      back = (int) probes.stream().filter(CompletableFuture::isDone).count();
      Duration sinceFault = Duration.ofNanos(stage.load().now() - faultNanos);
      run.progress("%,d of %,d shards are back".formatted(back, probes.size()));
      audience.accept(new Event.ShardsBack(back, probes.size(), sinceFault));
    } while (back < probes.size());
    return probes.stream().map(probe -> probe.join().window().to()).sorted().toList();
  }

  private static List<Recovery> ended(Stage stage, List<InspectReply> victims)
      throws InterruptedException {
    return Stage.awaitValue(
        "every recovery has ended",
        () ->
            Optional.of(of(victims, stage.admin().status().getRecoveriesList()))
                .filter(found -> found.size() == victims.size())
                .filter(found -> found.stream().allMatch(it -> it.getOpenedMicros() > 0)));
  }

  private static List<Recovery> of(List<InspectReply> victims, List<Recovery> recoveries) {
    List<Long> incarnations = victims.stream().map(InspectReply::getIncarnation).toList();
    return recoveries.stream().filter(it -> incarnations.contains(it.getIncarnation())).toList();
  }

  private static long healthyEvicted(Stage stage, List<ServerStatus> before, List<Node> lost) {
    List<Long> live =
        stage.admin().status().getServersList().stream()
            .filter(server -> server.getState() == ServerStatus.State.LIVE)
            .map(ServerStatus::getIncarnation)
            .toList();
    return before.stream()
        .filter(server -> lost.stream().noneMatch(node -> node.name().equals(server.getName())))
        .filter(server -> !live.contains(server.getIncarnation()))
        .count();
  }
}
