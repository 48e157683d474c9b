package io.refloat.drill.rolling;

import io.refloat.drill.DrillRun;
import io.refloat.drill.history.Window;
import io.refloat.drill.stage.Stage;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Node;
import io.refloat.localcluster.Role;
import io.refloat.localcluster.Tuning;
import io.refloat.protocol.admin.ClusterStatus;
import io.refloat.protocol.admin.ServerStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Follows docs/operating/upgrading.md from this build to another, rack by rack: forward, back,
 * forward again, and through finalizing. A rack is lost while the builds are mixed, and again at
 * the end.
 */
final class RollingUpgrade {
  private final DrillRun run;
  private final Stage stage;
  private final LocalCluster cluster;
  private final Path newBuild;
  private final List<String> racks;
  private final Map<Node, Path> upgraded = new HashMap<>();
  private final Map<String, Window> windows = new LinkedHashMap<>();
  private long partBegan;

  RollingUpgrade(DrillRun run, Stage stage, Path newBuild) {
    this.run = run;
    this.stage = stage;
    this.cluster = stage.cluster();
    this.newBuild = newBuild;
    this.racks = cluster.layout().racks();
    this.partBegan = stage.load().now();
  }

  /** Returns when each part took place. */
  Map<String, Window> perform() throws IOException, InterruptedException {
    run.pass(RollingRestartDrill.CALM, "live traffic");
    endPart("before");
    restart(racks, true);
    endPart("forward");
    restart(racks.reversed(), false);
    endPart("back");

    int half = racks.size() / 2;
    restart(racks.subList(0, half), true);
    endPart("half forward");
    lose(racks.getFirst());
    endPart("rack lost, mixed");
    restart(racks.subList(half, racks.size()), true);
    endPart("rest forward");

    int before = stage.admin().upgradeStatus().getActiveVersion();
    run.step("finalizing");
    stage.admin().finalizeUpgrade();
    endPart("finalizing");
    lose(racks.getLast());
    endPart("rack lost, final");
    if (stage.admin().upgradeStatus().getActiveVersion() > before) {
      tryTheOldBuild();
      endPart("old build refused");
    }
    return windows;
  }

  private void restart(List<String> chosen, boolean withNewBuild)
      throws IOException, InterruptedException {
    for (String rack : chosen) {
      run.step("restarting %s with the %s build".formatted(rack, withNewBuild ? "new" : "old"));
      List<Node> nodes = cluster.layout().inRack(rack);
      nodes.forEach(node -> choose(node, withNewBuild));
      RollingRestartDrill.restart(run, stage, nodes);
    }
  }

  /** It goes silent with edits in its logs, and stays away until its shards serve elsewhere. */
  private void lose(String rack) throws IOException, InterruptedException {
    Stage.await(
        rack + " has shards",
        () -> serversIn(rack, stage.admin().status()).anyMatch(it -> it.getShards() > 0));
    run.pass(RollingRestartDrill.CALM, "live traffic");
    run.step("losing " + rack);
    List<Node> nodes = cluster.layout().inRack(rack);
    cluster.pause(nodes);
    Stage.await(
        "its shards are back",
        () -> {
          ClusterStatus status = stage.admin().status();
          return status.getOfflineShards() == 0
              && serversIn(rack, status).allMatch(it -> it.getState() == ServerStatus.State.DEAD);
        });
    cluster.kill(nodes);
    cluster.up(run::progress);
  }

  private void tryTheOldBuild() throws IOException, InterruptedException {
    Node node = cluster.layout().withRole(Role.FILE_NODE).getFirst();
    run.step("starting " + node + " with the old build");
    cluster.stop(List.of(node));
    choose(node, false);
    cluster.launch(List.of(node));
    Stage.await("the old build has refused to start", () -> cluster.process(node).isEmpty());
    if (!cluster.lastWords(node).contains("too old")) {
      run.violations().add("the old build did not say why it stopped: " + cluster.lastWords(node));
    }
    choose(node, true);
    cluster.up(run::progress);
  }

  private void choose(Node node, boolean withNewBuild) {
    if (withNewBuild) {
      upgraded.put(node, newBuild);
    } else {
      upgraded.remove(node);
    }
    cluster.tune(Tuning.DEFAULTS.withLaunchers(upgraded));
  }

  private static Stream<ServerStatus> serversIn(String rack, ClusterStatus status) {
    return status.getServersList().stream().filter(server -> server.getRack().equals(rack));
  }

  private void endPart(String name) {
    long now = stage.load().now();
    windows.put(name, new Window(partBegan, now));
    partBegan = now;
  }
}
