package io.refloat.drill.rackloss;

import io.refloat.drill.Drill;
import io.refloat.drill.DrillRun;
import io.refloat.drill.Violations;
import io.refloat.drill.capacity.CapacityDrill;
import io.refloat.drill.load.LoadPlan;
import io.refloat.drill.load.LoadReport;
import io.refloat.drill.rackloss.RackLossFigures.Seen;
import io.refloat.drill.rackloss.RackLossFigures.Setup;
import io.refloat.drill.rackloss.RackLossPlan.CoordinatorFate;
import io.refloat.drill.rackloss.RackLossPlan.Rate;
import io.refloat.drill.rackloss.RackLossPlan.Timing;
import io.refloat.drill.stage.Stage;
import io.refloat.localcluster.Layout;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Node;
import io.refloat.localcluster.Role;
import io.refloat.protocol.admin.ServerStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * Builds up log, starts live traffic, takes a rack away, measures until its last shard is back,
 * brings the rack back, and checks every write.
 *
 * <p>The last rack is the one lost. With the coordinator it is the first, which also holds a member
 * of the catalog. A server that is lost alone is the first of the last rack.
 */
public final class RackLossDrill implements Drill {
  private static final Duration PROMISED = Duration.ofSeconds(60);
  private static final Duration AFTER_THE_RETURN = Duration.ofSeconds(3);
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
    Setup setup = settle(run);
    LocalCluster cluster = run.prepareCluster(run.shapeOr(plan.shape()::cluster));
    List<Node> lost = chooseLost(cluster.layout());
    var backlog = new Backlog(plan, lost);
    cluster.tune(plan.options().after(backlog.tuning()));
    cluster.up(run::progress);
    LoadPlan load =
        plan.shape()
            .load(run.seed())
            .withWritesPerSecond(setup.writesPerS())
            .withClients(plan.clients());
    try (var stage = new Stage(run, cluster, load)) {
      placeActiveCoordinator(stage, lost, takesTheCoordinator());
      List<ServerStatus> before = stage.admin().status().getServersList();
      Backlog.Built built = backlog.build(run, stage);
      var strike = new Strike(run, stage, plan.loss(), lost, audience);
      Duration rehearsal;
      Blackout blackout;
      List<Aftermath.Repair> repair;
      try (var watch = new RepairWatch(stage, strike.survivors())) {
        rehearsal = warmUp(run, stage, strike);
        blackout = strike.carryOut();
        check(blackout, run.violations());
        run.pass(plan.timing().observe(), "live traffic without the lost nodes");
        repair = watch.since(blackout.faultNanos());
      }
      long returnNanos = stage.load().now();
      cluster.start(cluster.layout().nodes());
      run.pass(AFTER_THE_RETURN, "the lost nodes are back");
      long evicted = healthyEvicted(stage, before, lost);

      LoadReport report = stage.verify();
      var seen = new Seen(lost, built, rehearsal, blackout, repair, returnNanos, evicted);
      return new Findings(report.acknowledgedWrites(), RackLossFigures.of(setup, seen, report));
    }
  }

  /** Settles the live load, for which another cluster may have to be measured first. */
  private Setup settle(DrillRun run) throws IOException, InterruptedException {
    return switch (plan.rate()) {
      case Rate.OfTheShape _ ->
          Setup.of(plan, plan.shape().load(run.seed()).writesPerSecond(), null);
      case Rate.Fixed(int writesPerSecond) -> Setup.of(plan, writesPerSecond, null);
      case Rate.OfCapacity(int percent) -> {
        Duration step = Timing.of(plan.shape()).warmUp();
        var capacity =
            new CapacityDrill(plan.shape(), plan.clients(), step, plan.options()).measureApart(run);
        yield Setup.of(plan, (int) (capacity.highestWritesPerS() / 100.0 * percent), capacity);
      }
    };
  }

  private boolean takesTheCoordinator() {
    return plan.loss().coordinator() == CoordinatorFate.LOST_WITH_THE_RACK;
  }

  private List<Node> chooseLost(Layout layout) {
    int last = Math.min(layout.shape().racks(), layout.shape().servers());
    List<Node> rack = layout.inRack("rack-" + (takesTheCoordinator() ? 1 : last));
    return switch (plan.loss().extent()) {
      case RACK -> rack;
      case SERVER -> rack.stream().filter(node -> node.role() == Role.SERVER).limit(1).toList();
    };
  }

  /** Returns how long the probe took with no fault. Its bursts come early, to leave a calm end. */
  private Duration warmUp(DrillRun run, Stage stage, Strike strike) throws InterruptedException {
    Duration third = plan.timing().warmUp().dividedBy(3);
    stage.load().startTraffic();
    run.pass(third, "live traffic before the probe's rehearsal");
    Duration rehearsal = strike.rehearse();
    run.pass(plan.timing().warmUp().minus(third), "live traffic before the fault");
    return rehearsal;
  }

  private static void check(Blackout blackout, Violations violations) {
    if (blackout.fromDetection().compareTo(PROMISED) > 0) {
      violations.add("a shard was offline " + blackout.fromDetection() + " from detection");
    }
    if (blackout.untilBack(0).compareTo(blackout.untilDetection()) < 0) {
      violations.add("an orphan answered its probe before any lost server was declared dead");
    }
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
