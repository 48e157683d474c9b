package io.refloat.localcluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.refloat.protocol.Address;
import io.refloat.protocol.gateway.GatewayPlugin;
import io.refloat.storage.HdfsPlugin;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The processes of one folder's nodes. Whoever launches or stops them holds the folder's lock. */
final class NodeProcesses {
  private static final Duration LONGEST_START = Duration.ofMinutes(3);
  private static final Duration POLL = Duration.ofMillis(20);
  private static final Duration GRACE = Duration.ofSeconds(7);
  private static final int LOG_TAIL_BYTES = 16 << 10;

  /** Coordinators go first, so that they do not set about recovering servers that have stopped. */
  private static final List<List<Role>> STOPPING_ORDER =
      List.of(
          List.of(Role.GATEWAY, Role.COORDINATOR),
          List.of(Role.SERVER),
          List.of(Role.FILE_NODE, Role.CATALOG));

  private final ClusterFolder folder;
  private final Map<String, OsProcess> byName = new ConcurrentHashMap<>();

  NodeProcesses(ClusterFolder folder) {
    this.folder = folder;
  }

  interface Obstacle {
    /** What is still being waited for, if anything. */
    Optional<String> find() throws InterruptedException;
  }

  /** Looks for nodes that some other command started. */
  void refresh() {
    byName.putAll(ProcessTable.scan(folder));
  }

  /** The node's process, running or paused, unless the node is dead. */
  Optional<OsProcess> living(Node node) {
    return Optional.ofNullable(byName.get(node.name())).filter(process -> !process.hasEnded());
  }

  List<OsProcess> of(Collection<Node> nodes) {
    return nodes.stream()
        .flatMap(node -> Optional.ofNullable(byName.get(node.name())).stream())
        .toList();
  }

  /**
   * Starts those of {@code nodes} that are dead, resumes the rest, and waits for nothing. One that
   * cannot be started is named once all the others have been tried.
   */
  void launch(Collection<Node> nodes, Site site, Function<List<String>, ProcessBuilder> session)
      throws IOException {
    refresh();
    resume(nodes);
    // Built once here if it must be, and its absence is then the command's own error.
    site.hdfs().ifPresent(_ -> HdfsPlugin.load());
    if (nodes.stream().anyMatch(node -> node.role() == Role.GATEWAY)) {
      GatewayPlugin.load();
    }
    var launcher = new NodeLauncher(folder, site);
    List<Node> dead = nodes.stream().distinct().filter(node -> living(node).isEmpty()).toList();
    Map<Node, Throwable> failures = DiskVisits.failures(dead, launcher::prepareDisk);
    for (Node node : dead) {
      try {
        if (!failures.containsKey(node)) {
          requireFreePort(site.listen(node));
          byName.put(node.name(), launcher.launch(node, session));
        }
      } catch (IOException e) {
        failures.put(node, e);
      }
    }
    if (!failures.isEmpty()) {
      throw new IllegalStateException(
          failures.entrySet().stream()
              .map(it -> "cannot start %s: %s".formatted(it.getKey(), it.getValue().getMessage()))
              .collect(Collectors.joining("; ")));
    }
  }

  void resume(Collection<Node> nodes) {
    of(nodes).forEach(process -> process.signal(OsSignal.CONTINUE));
  }

  /** Stops {@code nodes} cleanly if it can, and leaves no process. */
  void stop(Collection<Node> nodes) throws InterruptedException {
    refresh();
    for (List<Role> roles : STOPPING_ORDER) {
      ProcessTable.stop(of(nodes.stream().filter(n -> roles.contains(n.role())).toList()), GRACE);
    }
  }

  void awaitListening(Collection<Node> nodes, Site site) throws IOException, InterruptedException {
    for (Node node : nodes) {
      Address address = site.listen(node);
      await(
          nodes,
          () -> Ports.accepts(address) ? Optional.empty() : Optional.of(node + " to listen"),
          _ -> {});
    }
  }

  /** Waits until nothing is in the way, and fails at once if one of {@code needed} dies. */
  void await(Collection<Node> needed, Obstacle obstacle, Consumer<String> progress)
      throws IOException, InterruptedException {
    long start = System.nanoTime();
    while (true) {
      Optional<String> awaited = obstacle.find();
      for (Node node : needed) {
        if (living(node).isEmpty()) {
          throw new IllegalStateException(
              "%s did not start: %s (see %s)".formatted(node, lastWords(node), folder.log(node)));
        }
      }
      if (awaited.isEmpty()) {
        return;
      }
      if (System.nanoTime() - start > LONGEST_START.toNanos()) {
        throw new IllegalStateException(
            "gave up waiting for %s (see %s)".formatted(awaited.get(), folder.logs()));
      }
      progress.accept("waiting for " + awaited.get());
      Thread.sleep(POLL);
    }
  }

  String lastWords(Node node) throws IOException {
    try (var log = new RandomAccessFile(folder.log(node).toFile(), "r")) {
      var tail = new byte[(int) Math.min(log.length(), LOG_TAIL_BYTES)];
      log.seek(log.length() - tail.length);
      log.readFully(tail);
      return new String(tail, UTF_8)
          .lines()
          .filter(line -> !line.isBlank() && !line.startsWith("\t"))
          .reduce((_, later) -> later)
          .orElse("it printed nothing")
          .replaceFirst("^refloat: ", "");
    }
  }

  /** Otherwise a stranger on the port would pass for the node's having started. */
  private static void requireFreePort(Address address) throws IOException {
    if (Ports.accepts(address)) {
      throw new IOException("another program has its port " + address.port());
    }
  }
}
