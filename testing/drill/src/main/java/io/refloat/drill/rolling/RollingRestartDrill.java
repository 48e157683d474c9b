package io.refloat.drill.rolling;

import io.refloat.client.OperationRequest;
import io.refloat.drill.Drill;
import io.refloat.drill.DrillRun;
import io.refloat.drill.history.Brownout;
import io.refloat.drill.history.Latencies;
import io.refloat.drill.history.Window;
import io.refloat.drill.load.LoadReport;
import io.refloat.drill.stage.Automatic;
import io.refloat.drill.stage.Shape;
import io.refloat.drill.stage.Stage;
import io.refloat.drill.stage.Units;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Node;
import io.refloat.localcluster.Role;
import io.refloat.localcluster.Tuning;
import io.refloat.protocol.admin.Recovery;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Follows docs/operating/operations.md through a restart of every node, one at a time, under load.
 * No request may fail. It ends when the balancer has given the last server its share again.
 *
 * @param byRack whether each rack's nodes go together, as docs/operating/upgrading.md has it
 * @param newBuild the {@code refloat} command of a build, for a {@link RollingUpgrade} instead
 */
public record RollingRestartDrill(Shape shape, boolean byRack, Optional<Path> newBuild)
    implements Drill {
  static final Duration CALM = Duration.ofSeconds(5);

  /** What clients saw of the requests that were due in one part of the drill. */
  public record Part(
      String name,
      double seconds,
      long requests,
      long failed,
      int brownoutS,
      double p99Ms,
      double longestMs) {}

  /**
   * The result.
   *
   * @param shardsRecovered as a dead server's are, of which a drain should leave none
   */
  public record Figures(
      int nodesRestarted,
      long failedRequests,
      int shardsRecovered,
      int versionBefore,
      int versionAfter,
      List<Part> parts) {}

  @Override
  public Findings run(DrillRun run) throws Exception {
    LocalCluster cluster = run.startCluster(run.shapeOr(shape::cluster), Tuning.DEFAULTS);
    try (var stage = new Stage(run, cluster, shape.load(run.seed()).withWritesPerRead(3))) {
      stage.load().startTraffic();
      run.pass(CALM, "warming up");
      int versionBefore = stage.admin().upgradeStatus().getTargetVersion();
      stage.admin().finalizeUpgrade();
      Map<String, Window> windows =
          newBuild.isPresent()
              ? new RollingUpgrade(run, stage, newBuild.get()).perform()
              : restartAll(run, stage);
      int versionAfter = stage.admin().upgradeStatus().getActiveVersion();
      int recovered =
          stage.admin().status().getRecoveriesList().stream().mapToInt(Recovery::getShards).sum();
      LoadReport report = stage.verify();
      long failed = report.latencies(_ -> true).failed();
      if (failed > 0) {
        run.violations().add(failed + " requests failed");
      }
      var parts = new ArrayList<Part>();
      windows.forEach((name, window) -> parts.add(partOf(report, name, window)));
      return new Findings(
          report.acknowledgedWrites(),
          new Figures(
              cluster.layout().nodes().size(),
              failed,
              recovered,
              versionBefore,
              versionAfter,
              parts));
    }
  }

  private Map<String, Window> restartAll(DrillRun run, Stage stage)
      throws IOException, InterruptedException {
    var windows = new LinkedHashMap<String, Window>();
    long from = stage.load().now();
    run.pass(CALM, "live traffic");
    windows.put("before", new Window(from, stage.load().now()));
    windows.putAll(byRack ? restartByRack(run, stage) : restartByRole(run, stage));
    run.step("waiting for the balancer");
    Stage.await(
        "the balancer begins",
        () -> Automatic.pending(stage.admin().status()) > 0 || isBalanced(stage));
    from = stage.load().now();
    Stage.await("every server has its share", () -> isBalanced(stage));
    windows.put("balancing", new Window(from, stage.load().now()));
    run.pass(Duration.ofSeconds(1), "live traffic"); // for the last part's last second
    return windows;
  }

  private static Map<String, Window> restartByRole(DrillRun run, Stage stage)
      throws IOException, InterruptedException {
    var windows = new LinkedHashMap<String, Window>();
    for (Role role : List.of(Role.CATALOG, Role.FILE_NODE, Role.COORDINATOR, Role.SERVER)) {
      long from = stage.load().now();
      Node active = stage.activeCoordinator();
      List<Node> nodes = stage.cluster().layout().withRole(role);
      for (Node node : nodes.stream().sorted(Comparator.comparing(active::equals)).toList()) {
        restart(run, stage, List.of(node));
      }
      windows.put(role.label(), new Window(from, stage.load().now()));
    }
    return windows;
  }

  private static Map<String, Window> restartByRack(DrillRun run, Stage stage)
      throws IOException, InterruptedException {
    var windows = new LinkedHashMap<String, Window>();
    for (String rack : stage.cluster().layout().racks()) {
      long from = stage.load().now();
      restart(run, stage, stage.cluster().layout().inRack(rack));
      windows.put(rack, new Window(from, stage.load().now()));
    }
    return windows;
  }

  /** Rounded up, so a second may count for two parts. */
  private static Window inWholeSeconds(Window window) {
    long second = Duration.ofSeconds(1).toNanos();
    return new Window(
        window.from(), window.from() + Math.ceilDiv(window.length().toNanos(), second) * second);
  }

  private static boolean isBalanced(Stage stage) {
    return Automatic.leastShare(stage.admin().status()) >= Automatic.ENOUGH_OF_A_SHARE;
  }

  static void restart(DrillRun run, Stage stage, List<Node> nodes)
      throws IOException, InterruptedException {
    run.step("restarting " + nodes);
    for (Node node : nodes) {
      if (node.role() == Role.SERVER) {
        stage.admin().run(OperationRequest.drainServer(node.name()));
      }
    }
    stage.cluster().stop(nodes);
    stage.cluster().up(run::progress);
  }

  private static Part partOf(LoadReport report, String name, Window window) {
    Latencies seen =
        report.latencies(call -> call.due() >= window.from() && call.due() < window.to());
    return new Part(
        name,
        Units.seconds(Duration.ofNanos(window.to() - window.from())),
        seen.count(),
        seen.failed(),
        Brownout.of(report.history(), inWholeSeconds(window), _ -> true).seconds(),
        Units.millis(seen.percentile(99)),
        Units.millis(seen.longest()));
  }
}
