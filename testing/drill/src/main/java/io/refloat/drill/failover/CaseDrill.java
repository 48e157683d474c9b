package io.refloat.drill.failover;

import static io.refloat.drill.stage.Units.seconds;

import io.refloat.drill.Drill;
import io.refloat.drill.DrillRun;
import io.refloat.drill.chaos.Fault;
import io.refloat.drill.chaos.Hardware;
import io.refloat.drill.chaos.Harm;
import io.refloat.drill.chaos.Troubles;
import io.refloat.drill.history.Latencies;
import io.refloat.drill.load.LoadPlan;
import io.refloat.drill.load.LoadReport;
import io.refloat.drill.stage.DutyCycle;
import io.refloat.drill.stage.Stage;
import io.refloat.drill.storage.CorruptDisks;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Node;
import io.refloat.localcluster.Role;
import io.refloat.localcluster.Tuning;
import io.refloat.protocol.admin.ClusterStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Runs one case: load, the fault, the deaths that make it matter, and more load with the fault
 * still in place. Then it heals the cluster, which must become whole, and checks every answer.
 */
record CaseDrill(FailoverCase subject, Duration hold) implements Drill {

  private static final int SHARDS = 24;
  private static final int WRITES_PER_SECOND = 500;

  /** Long enough for a flush, since an orphan with no files is opened without the catalog. */
  private static final Duration WARM_UP = Duration.ofSeconds(6);

  /** The fault is in force by then, and nobody has had time to get used to it. */
  private static final Duration UNTIL_THE_DEATHS = Duration.ofMillis(500);

  /**
   * The shipped limits on time. Servers flush often and recover through splitters, so that they
   * need the catalog, the coordinator and each other within the short time of a case.
   */
  private static final Tuning TUNING =
      Tuning.DEFAULTS
          .withJvmOptions(
              _ -> true, "-Xmx256m", "-XX:ActiveProcessorCount=2", "-XX:TieredStopAtLevel=1")
          .withArguments(node -> node.role() == Role.SERVER, "--flush-age-s=4")
          .withArguments(node -> node.role() == Role.COORDINATOR, "--short-tail-kb=16");

  @Override
  public Findings run(DrillRun run) throws IOException, InterruptedException {
    LocalCluster cluster = run.prepareCluster(subject.shape());
    Hardware hardware = Hardware.start(run, cluster, TUNING);
    LoadPlan plan =
        LoadPlan.of(run.seed(), SHARDS, WRITES_PER_SECOND).withWritesPerRead(3).withRowBytes(400);
    var random = new SplittableRandom(run.seed());
    try (hardware;
        var stage = new Stage(run, cluster, plan)) {
      hardware
          .obstacleTo(subject.fault().harm)
          .ifPresent(why -> run.violations().add("the fault cannot be injected: " + why));
      if (subject.victim() == Victim.RACK) {
        bringLeadersTogether(run, stage, Topology.of(stage, random));
      }
      stage.load().startTraffic();
      run.pass(WARM_UP, "warming up");
      Topology topology = Topology.of(stage, random);
      ClusterStatus before = stage.admin().status();
      var troubles = new Troubles(run, cluster, hardware, new CorruptDisks(run, cluster), random);
      holdFault(run, stage, topology, troubles);
      run.step("waiting until the cluster is whole");
      cluster.up(run::progress);
      ClusterStatus after = stage.admin().status();
      LoadReport report = stage.verify();
      troubles.checkForExits();
      Latencies waits = report.latencies(_ -> true);
      return new Findings(report.acknowledgedWrites(), judge(run, topology, before, after, waits));
    }
  }

  private static void bringLeadersTogether(DrillRun run, Stage stage, Topology topology)
      throws IOException, InterruptedException {
    List<Node> elsewhere =
        topology.except(topology.inRackOf(topology.catalogLeader())).stream()
            .filter(node -> node.role() == Role.COORDINATOR)
            .toList();
    if (elsewhere.contains(topology.activeCoordinator())) {
      stage.cluster().kill(elsewhere);
      stage.activeCoordinator();
      stage.cluster().up(run::progress);
    }
  }

  private void holdFault(DrillRun run, Stage stage, Topology topology, Troubles troubles)
      throws IOException, InterruptedException {
    List<Node> victims = subject.victim().in(topology);
    boolean throttled = subject.fault() == FaultKind.SLOW_PROCESSOR;
    run.step("%s of %s; %s".formatted(subject.fault().label(), victims, topology));
    var throttle =
        new DutyCycle(
            stage.cluster(), throttled ? victims : List.of(), FaultKind.STOPPED, FaultKind.RUNNING);
    Thread draining;
    try {
      if (!throttled) {
        troubles.begin(subject.fault().on(victims, topology));
      }
      Thread.sleep(UNTIL_THE_DEATHS);
      killMore(run, topology, troubles);
      run.pass(hold.dividedBy(2), "holding the fault");
      List<Node> late = subject.killedLater(topology);
      troubles.begin(killOf(late));
      run.pass(hold.dividedBy(2), "holding the fault, having killed " + late);
      // What still waits must be answered without the help of the healing.
      draining = Thread.ofVirtual().start(() -> stopLoad(stage));
      draining.join(FaultCost.LONGEST_WAIT.plusSeconds(1));
    } finally {
      throttle.release();
    }
    run.step("healing");
    troubles.checkForExits();
    for (Fault fault : troubles.inForce()) {
      troubles.end(fault);
    }
    draining.join();
  }

  private void killMore(DrillRun run, Topology topology, Troubles troubles)
      throws IOException, InterruptedException {
    List<Node> doomed = subject.alsoKilled(topology);
    run.step("killing " + doomed);
    if (subject.fault() != FaultKind.CUT_FROM_RESTARTED_FILE_NODES) {
      troubles.begin(killOf(doomed));
      return;
    }
    // The last append reaches only the victim, which is then the only one to vouch for it.
    var fileNodes = new ArrayList<>(topology.withRole(Role.FILE_NODE));
    fileNodes.removeAll(subject.victim().in(topology));
    var loss = new Fault.Loss(doomed, fileNodes, 100);
    var cut =
        new Fault(Harm.PARTIAL_PARTITION, doomed, Duration.ZERO, List.of(loss), Duration.ZERO);
    troubles.begin(cut);
    Thread.sleep(50);
    troubles.begin(killOf(fileNodes));
    troubles.begin(killOf(doomed));
    troubles.end(killOf(fileNodes));
  }

  private static Fault killOf(List<Node> nodes) {
    return new Fault(Harm.KILL, nodes, Duration.ZERO, List.of(), Duration.ZERO);
  }

  private static void stopLoad(Stage stage) {
    try {
      stage.load().stop();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private CaseResult judge(
      DrillRun run, Topology topology, ClusterStatus before, ClusterStatus after, Latencies waits) {
    List<Node> healthy =
        topology.withRole(Role.SERVER).stream()
            .filter(server -> !subject.excuses(server, topology))
            .toList();
    FaultCost cost = FaultCost.judge(run.violations(), healthy, before, after, waits);
    return new CaseResult(
        subject.victim().label(),
        subject.fault().label(),
        seconds(waits.longest()),
        seconds(waits.percentile(99)),
        cost.healthyEvicted(),
        cost.takeovers(),
        cost.evictions());
  }
}
