package io.refloat.drill.limp;

import static java.time.Duration.ofMillis;

import io.refloat.drill.Drill;
import io.refloat.drill.DrillRun;
import io.refloat.drill.chaos.Hardware;
import io.refloat.drill.failover.FaultCost;
import io.refloat.drill.failover.FaultKind;
import io.refloat.drill.history.Window;
import io.refloat.drill.limp.LimpDrill.LimpResult;
import io.refloat.drill.load.LoadReport;
import io.refloat.drill.stage.CasePlan;
import io.refloat.drill.stage.DutyCycle;
import io.refloat.drill.stage.Impact;
import io.refloat.drill.stage.Stage;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Node;
import io.refloat.localcluster.Role;
import io.refloat.localcluster.Tuning;
import io.refloat.protocol.admin.ClusterStatus;
import io.refloat.protocol.admin.ServerStatus;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Has the last node of a role limp under live traffic, and then cures it. */
record LimpCaseDrill(Limp limp, CasePlan plan) implements Drill {
  /** The cure is watched for this part of the fault's length: backlogs and returning shards. */
  private static final int AFTERWARDS_DIVISOR = 3;

  private interface Cure {
    void apply() throws InterruptedException;
  }

  @Override
  public Findings run(DrillRun run) throws IOException, InterruptedException {
    LocalCluster cluster = run.prepareCluster(run.shapeOr(plan.shape()::cluster));
    Node victim = cluster.layout().withRole(limp.role).getLast();
    try (var hardware = Hardware.start(run, cluster, plan.options().after(Tuning.DEFAULTS));
        var stage = new Stage(run, cluster, plan.load(run.seed()))) {
      Window calm = plan.warmUp(run, stage.load());
      ClusterStatus before = stage.admin().status();
      List<ServerStatus> healthy =
          stage.liveServers().stream().filter(it -> !it.getName().equals(victim.name())).toList();
      Integer shardsBefore = shardsOf(stage, victim);

      long faultNanos = stage.load().now();
      Cure cure = afflict(cluster, hardware, List.of(victim));
      Integer shardsAfter;
      try {
        run.pass(plan.hold(), victim + " is limping");
        shardsAfter = shardsOf(stage, victim);
      } finally {
        cure.apply();
      }
      run.pass(plan.hold().dividedBy(AFTERWARDS_DIVISOR), "live traffic afterwards");
      var trouble = new Window(faultNanos, stage.load().now());
      long evicted = stage.countGone(healthy);
      List<String> evictions = FaultCost.evictionsBetween(before, stage.admin().status());

      LoadReport report = stage.verify();
      stage.requireAllRunning(run.violations());
      Impact impact = Impact.of(report.history(), calm, trouble, _ -> true);
      return new Findings(
          report.acknowledgedWrites(),
          new LimpResult(limp.toString(), impact, evicted, shardsBefore, shardsAfter, evictions));
    }
  }

  private Cure afflict(LocalCluster cluster, Hardware hardware, List<Node> victims)
      throws InterruptedException {
    return switch (limp.ailment) {
      case SLOW -> new DutyCycle(cluster, victims, ofMillis(90), ofMillis(10))::release;
      case STUTTER -> new DutyCycle(cluster, victims, ofMillis(250), ofMillis(750))::release;
      case LOSSY_LINK -> {
        hardware.dropPackets(victims, FaultKind.LOSS_PERCENT);
        yield () -> hardware.dropPackets(victims, 0);
      }
    };
  }

  private static @Nullable Integer shardsOf(Stage stage, Node node) {
    return node.role() == Role.SERVER ? stage.shardsOf(node).size() : null;
  }
}
