package io.refloat.drill.falsealarms;

import com.google.common.base.Stopwatch;
import io.refloat.drill.DrillRun;
import io.refloat.drill.chaos.Hardware;
import io.refloat.drill.failover.FaultKind;
import io.refloat.drill.history.RowRange;
import io.refloat.drill.load.Canaries;
import io.refloat.drill.stage.Session.Holding;
import io.refloat.drill.stage.ShardReturn;
import io.refloat.drill.stage.Stage;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Node;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/** Causes one false alarm in a rack, and ends it. */
final class AlarmInjector {
  /** Between two stalls: time enough for a rack that was evicted to join again. */
  private static final Duration RESPITE = Duration.ofSeconds(2);

  private static final int FIRST_FILL_ROWS = 10_000;

  /**
   * Fills grow until each takes about this part of the time, since a load has room for only 256.
   */
  private static final int FILLS = 20;

  private final DrillRun run;
  private final Stage stage;
  private final LocalCluster cluster;
  private final Hardware hardware;
  private final List<Node> rack;
  private final List<Node> servers;
  private final FalseAlarmsPlan plan;
  private final List<Duration> stalls = new ArrayList<>();

  private interface Action {
    void run() throws IOException, InterruptedException;
  }

  AlarmInjector(
      DrillRun run, Stage stage, Hardware hardware, List<Node> rack, FalseAlarmsPlan plan) {
    this.run = run;
    this.stage = stage;
    this.hardware = hardware;
    this.rack = rack;
    this.plan = plan;
    cluster = stage.cluster();
    servers = stage.servers().stream().filter(rack::contains).toList();
  }

  /** Gives the longest pause or cut, if there was any. */
  Optional<Duration> cause(FalseAlarm alarm) throws IOException, InterruptedException {
    Action action =
        switch (alarm) {
          case SERVER_PAUSE -> () -> pause(servers.subList(0, 1), FalseAlarmsPlan.FORGIVEN_PAUSE);
          case COORDINATOR_PAUSE -> () -> pause(List.of(stage.activeCoordinator()), plan.stall());
          case CLUSTER_PAUSE -> () -> pause(cluster.layout().nodes(), plan.stall().multipliedBy(2));
          case LOSSY_LINK -> this::loseSomePackets;
          case FULL_COLLECTIONS -> () -> repeat(this::collectGarbage);
          case HEAVY_LOAD -> this::overload;
          case RACK_PAUSE, LEADERS_PAUSE -> () -> pause(rack, plan.stall());
          case RACK_CUT, LEADERS_CUT -> () -> cut(plan.stall());
          case FLAPPING_RACK -> () -> repeat(this::flap);
          case LOSS_AFTER_FALSE_ALARM -> this::pauseAndThenLose;
        };
    action.run();
    return stalls.stream().max(Comparator.naturalOrder());
  }

  private void pause(List<Node> nodes, Duration length) throws IOException, InterruptedException {
    run.step("pausing " + nodes);
    stall(() -> cluster.beginPause(nodes), length, () -> cluster.resume(nodes));
  }

  private void cut(Duration length) throws IOException, InterruptedException {
    run.step("cutting off " + rack);
    stall(() -> hardware.dropPackets(rack, 100), length, () -> hardware.dropPackets(rack, 0));
  }

  private void stall(Action begin, Duration length, Action end)
      throws IOException, InterruptedException {
    Stopwatch watch = Stopwatch.createStarted();
    try {
      begin.run();
      Thread.sleep(length.minus(watch.elapsed()));
    } finally {
      end.run();
    }
    stalls.add(watch.elapsed());
    run.step("the stall has ended, after " + watch);
  }

  private void loseSomePackets() throws InterruptedException {
    hardware.dropPackets(servers.subList(0, 1), FaultKind.LOSS_PERCENT);
    run.pass(plan.hold(), "losing packets of " + servers.getFirst());
    hardware.dropPackets(servers.subList(0, 1), 0);
  }

  private void flap() throws IOException, InterruptedException {
    cut(FalseAlarm.BRIEF_STALL);
    Thread.sleep(RESPITE);
  }

  private void collectGarbage() throws IOException, InterruptedException {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    run.step("collecting all garbage in " + rack);
    var commands = new ArrayList<Process>();
    for (Node node : rack) {
      String pid = Long.toString(cluster.process(node).orElseThrow().pid());
      commands.add(new ProcessBuilder(jcmd, pid, "GC.run").redirectErrorStream(true).start());
    }
    for (Process command : commands) {
      String said = new String(command.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      if (command.waitFor() != 0) {
        throw new IOException("jcmd could not cause a collection: " + said.strip());
      }
    }
  }

  private void overload() throws IOException, InterruptedException {
    run.step("writing to " + servers + " as fast as they take it");
    List<List<RowRange>> shards = servers.stream().map(stage::shardsOf).toList();
    int rowBytes = plan.load(run.seed()).bulkRowBytes();
    var rows = new AtomicLong(FIRST_FILL_ROWS);
    repeat(
        () -> {
          Stopwatch watch = Stopwatch.createStarted();
          stage.load().fill(shards, rows.get(), rowBytes);
          if (watch.elapsed().compareTo(plan.hold().dividedBy(FILLS)) < 0) {
            rows.addAndGet(rows.get());
          }
        });
  }

  /** A rack that the pause got evicted is given its shards back, or its loss would cost nothing. */
  private void pauseAndThenLose() throws IOException, InterruptedException {
    List<Holding> holdings =
        servers.stream().map(it -> new Holding(it.name(), stage.shardsOf(it))).toList();
    pause(rack, FalseAlarm.BRIEF_STALL);
    Thread.sleep(RESPITE);
    ShardReturn.restore(stage, holdings);
    Canaries canaries =
        stage.load().plantCanaries(holdings.stream().flatMap(it -> it.shards().stream()).toList());
    run.step("losing " + rack);
    try {
      cluster.pause(rack);
      canaries.awaitBack();
    } finally {
      cluster.resume(rack);
    }
  }

  private void repeat(Action action) throws IOException, InterruptedException {
    for (Stopwatch watch = Stopwatch.createStarted();
        watch.elapsed().compareTo(plan.hold()) < 0; ) {
      action.run();
    }
  }
}
