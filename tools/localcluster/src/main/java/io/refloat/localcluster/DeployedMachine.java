package io.refloat.localcluster;

import io.refloat.protocol.ClusterAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * This machine's part of a cluster of many, with a process for each node. The processes outlive
 * this JVM and its session. Nothing here waits for another machine, since every node keeps trying
 * until it finds the others.
 */
public final class DeployedMachine {
  private final ClusterFolder folder;
  private final MachinePlan plan;
  private final NodeProcesses processes;

  private DeployedMachine(ClusterFolder folder, MachinePlan plan) {
    this.folder = folder;
    this.plan = plan;
    this.processes = new NodeProcesses(folder);
    processes.refresh();
  }

  /** The machine as it was last set up in {@code path}, whether or not it is running. */
  public static Optional<DeployedMachine> open(Path path) {
    ClusterFolder folder = ClusterFolder.at(path);
    return folder.readPlan().map(plan -> new DeployedMachine(folder, plan));
  }

  /**
   * Saves {@code plan} for the nodes that are started from now on. Starts nothing. Unless {@code
   * clusterId} is given, the machine keeps to the first cluster that its nodes find.
   */
  public static DeployedMachine setUp(Path path, MachinePlan plan, long clusterId)
      throws IOException, InterruptedException {
    Machine.current().requireRoomFor(plan);
    ClusterFolder folder = ClusterFolder.at(path);
    if (folder.hasLayout()) {
      throw new IllegalStateException(path + " holds a local cluster; use another folder");
    }
    Files.createDirectories(folder.root());
    try (var _ = folder.lock()) {
      long agreed = folder.clusterId().agreeingWith(clusterId);
      Optional<DeployedMachine> before = open(path);
      if (before.isPresent()) {
        before.get().requireMayBecome(plan);
        requireStartable(plan, folder);
      } else {
        LocalCluster.killStrays(path);
      }
      folder.clusterId().save(agreed);
      folder.writePlan(plan);
    }
    return new DeployedMachine(folder, plan);
  }

  /** Its cluster, as far as this machine knows it. */
  public ClusterAddress cluster() {
    return new ClusterAddress(folder.clusterId().read(), plan.coordinators());
  }

  public List<Node> nodes() {
    return plan.nodes();
  }

  /** The node's process, running or paused, unless the node is dead. */
  public Optional<OsProcess> process(Node node) {
    return processes.living(node);
  }

  public Path data(Node node) {
    return folder.data(node);
  }

  public Path log(Node node) {
    return folder.log(node);
  }

  /** Starts or resumes whatever is down, all at once, and returns when every node listens. */
  public void up() throws IOException, InterruptedException {
    var site = new Site.Deployed(plan, folder);
    try (var _ = folder.lock()) {
      processes.launch(nodes(), site, Jvm::detached);
    }
    processes.awaitListening(nodes(), site);
  }

  /** Stops the node of that name if it runs, starts it, and returns when it listens. */
  public void restart(String name) throws IOException, InterruptedException {
    List<Node> named = nodes().stream().filter(node -> node.name().equals(name)).toList();
    if (named.isEmpty()) {
      throw new IllegalArgumentException(
          "this machine has no node '%s'; it has %s"
              .formatted(name, nodes().stream().map(Node::name).toList()));
    }
    var site = new Site.Deployed(plan, folder);
    try (var _ = folder.lock()) {
      processes.stop(named);
      processes.launch(named, site, Jvm::detached);
    }
    processes.awaitListening(named, site);
  }

  /** Stops every node, and leaves no process. The data stays. */
  public void down() throws IOException, InterruptedException {
    try (var _ = folder.lock()) {
      processes.stop(nodes());
      var site = new Site.Deployed(plan, folder);
      for (Node node : nodes()) {
        if (Ports.accepts(site.listen(node))) {
          throw new IllegalStateException(
              "no process of %s is left to be found, but something still listens on its port %d"
                  .formatted(node, node.port()));
        }
      }
    }
  }

  private void requireMayBecome(MachinePlan next) {
    // Folders are named for the host, so its nodes would all begin again with empty disks.
    if (!next.host().equals(plan.host()) && holdsData()) {
      throw new IllegalStateException(
          "%s holds the data of %s, not %s".formatted(folder.root(), plan.host(), next.host()));
    }
    for (Node node : nodes()) {
      if (process(node).isPresent() && !next.nodes().contains(node)) {
        throw new IllegalStateException(
            node + " is running, and would be dropped or moved; first run 'refloat machine down'");
      }
    }
  }

  /** Nodes that are running would meet a mistake only at their next start, with nobody there. */
  private static void requireStartable(MachinePlan next, ClusterFolder folder)
      throws IOException, InterruptedException {
    var launcher = new NodeLauncher(folder, new Site.Deployed(next, folder));
    var checked = EnumSet.noneOf(Role.class);
    for (Node node : next.nodes()) {
      if (checked.add(node.role())) {
        launcher.check(node);
      }
    }
  }

  private boolean holdsData() {
    return nodes().stream().map(folder::data).anyMatch(this::mayHoldData);
  }

  /** A link leads to a disk, which may just not be mounted. */
  private boolean mayHoldData(Path data) {
    String[] names = data.toFile().list();
    return (names == null ? !Files.notExists(data) : names.length > 0)
        || Stream.of(data, data.getParent(), folder.nodes()).anyMatch(Files::isSymbolicLink);
  }
}
