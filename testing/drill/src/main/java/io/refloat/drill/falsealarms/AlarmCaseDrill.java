package io.refloat.drill.falsealarms;

import io.refloat.drill.Drill;
import io.refloat.drill.DrillRun;
import io.refloat.drill.chaos.Hardware;
import io.refloat.drill.failover.FaultCost;
import io.refloat.drill.load.LoadPlan;
import io.refloat.drill.load.LoadReport;
import io.refloat.drill.stage.Leaders;
import io.refloat.drill.stage.ShardReturn;
import io.refloat.drill.stage.Stage;
import io.refloat.drill.stage.Units;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Node;
import io.refloat.localcluster.Tuning;
import io.refloat.protocol.admin.ClusterStatus;
import io.refloat.protocol.admin.Recovery;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** Runs one case under live traffic. The cluster must then become whole by itself. */
record AlarmCaseDrill(FalseAlarm alarm, FalseAlarmsPlan plan) implements Drill {
  /** Timers that a stall has set off go on for seconds, and new requests must meet what they do. */
  private static final Duration AFTERWARDS = Duration.ofSeconds(5);

  @Override
  public Findings run(DrillRun run) throws IOException, InterruptedException {
    LocalCluster cluster = run.prepareCluster(run.shapeOr(plan.shape()::cluster));
    LoadPlan load = plan.load(run.seed());
    try (var hardware = Hardware.start(run, cluster, plan.options().after(Tuning.DEFAULTS));
        var stage = new Stage(run, cluster, load)) {
      List<Node> rack = Leaders.rackFor(cluster.layout(), alarm.leadersInTheRack());
      Leaders.place(run, stage, rack, alarm.leadersInTheRack());
      stage.load().startTraffic();
      run.pass(plan.warmUp(), "warming up");
      Leaders.keepInPlace(run, stage, rack, alarm.leadersInTheRack(), plan.warmUp());
      ClusterStatus before = stage.admin().status();
      long faultNanos = stage.load().now();
      Optional<Duration> stall = new AlarmInjector(run, stage, hardware, rack, plan).cause(alarm);
      run.pass(AFTERWARDS, "live traffic afterwards");
      ShardReturn.awaitLive(stage, stage.servers().stream().map(Node::name).toList());
      LoadReport report = stage.verify();
      ClusterStatus after = stage.admin().status();
      stage.requireAllRunning(run.violations());
      checkForRepeats(run, before, after);
      List<Node> healthy =
          stage.servers().stream()
              .filter(it -> !(alarm.mayEvictTheRack() && rack.contains(it)))
              .toList();
      FaultCost cost =
          FaultCost.judge(run.violations(), healthy, before, after, report.latencies(_ -> true));
      Duration longest = report.latencies(call -> call.returned() >= faultNanos).longest();
      return new Findings(report.acknowledgedWrites(), resultOf(stall, longest, cost));
    }
  }

  /** However often a rack flaps, it is evicted at most once. A real loss comes on top. */
  private void checkForRepeats(DrillRun run, ClusterStatus before, ClusterStatus after) {
    int allowed = alarm == FalseAlarm.LOSS_AFTER_FALSE_ALARM ? 2 : 1;
    after.getRecoveriesList().stream()
        .filter(recovery -> !before.getRecoveriesList().contains(recovery))
        .collect(Collectors.groupingBy(Recovery::getServer, Collectors.counting()))
        .forEach(
            (server, times) -> {
              if (times > allowed) {
                run.violations().add(server + " was evicted " + times + " times");
              }
            });
  }

  private AlarmResult resultOf(Optional<Duration> stall, Duration longestWait, FaultCost cost) {
    return new AlarmResult(
        alarm.toString(),
        stall.map(Units::seconds).orElse(null),
        Units.seconds(longestWait),
        stall.map(FalseAlarm::targetAfter).map(Units::seconds).orElse(null),
        cost.healthyEvicted(),
        cost.takeovers(),
        cost.evictions());
  }
}
