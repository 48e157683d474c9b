package io.refloat.localcluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;

/**
 * A cluster that lives in a folder, with a process for each node on loopback. The processes outlive
 * this object and this JVM. Safe to use from any thread.
 */
public final class LocalCluster {
  private static final Duration LONGEST_START = Duration.ofMinutes(3);
  private static final Duration POLL = Duration.ofMillis(20);
  private static final Duration GRACE = Duration.ofSeconds(7);
  private static final int LOG_TAIL_BYTES = 16 << 10;

  /** Coordinators go first, so that they do not set about recovering servers that have stopped. */
  private static final List<List<Role>> STOPPING_ORDER =
      List.of(
          List.of(Role.COORDINATOR), List.of(Role.SERVER), List.of(Role.FILE_NODE, Role.CATALOG));

  private final ClusterFolder folder;
  private final Layout layout;
  private final Map<String, OsProcess> processes = new ConcurrentHashMap<>();
  private final ReentrantLock launching = new ReentrantLock();
  private volatile Tuning tuning = Tuning.DEFAULTS;
  private volatile boolean attached;
  private boolean retired;

  private LocalCluster(ClusterFolder folder) {
    this.folder = folder;
    this.layout = folder.readLayout();
  }

  public static boolean exists(Path folder) {
    return ClusterFolder.at(folder).hasLayout();
  }

  /** The cluster in {@code folder}, whether or not it is running. */
  public static LocalCluster open(Path folder) {
    return new LocalCluster(ClusterFolder.at(folder));
  }

  /** The cluster in {@code path}, which gets {@code shape} if it is new. Starts nothing. */
  public static LocalCluster openOrCreate(Path path, ClusterShape shape)
      throws IOException, InterruptedException {
    ClusterFolder folder = ClusterFolder.at(path);
    Files.createDirectories(folder.root());
    try (var _ = folder.lock()) {
      if (!folder.hasLayout()) {
        if (Files.exists(folder.nodes())) {
          throw new IllegalStateException(
              folder.nodes() + " exists, but not " + folder.layoutFile() + "; use another folder");
        }
        killStrays(path);
        Ports ports = Ports.ofThisMachine();
        folder.writeLayout(Layout.plan(shape, () -> ports.claim(folder.root())));
      }
    }
    return new LocalCluster(folder);
  }

  /** Kills every node that was started from {@code folder}, which may since have been deleted. */
  public static void killStrays(Path folder) throws InterruptedException {
    ProcessTable.kill(ProcessTable.scan(ClusterFolder.at(folder)).values());
  }

  public Layout layout() {
    return layout;
  }

  public Path folder() {
    return folder.root();
  }

  /** The folder with a log for each node. */
  public Path logs() {
    return folder.logs();
  }

  /** Where the node's process runs. Its disk is the folder {@code data} in there. */
  public Path workingFolder(Node node) {
    return folder.home(node);
  }

  public NodeDisk disk(Node node) {
    return new NodeDisk(folder.data(node));
  }

  /** The words after {@code refloat} that run {@code node}. */
  public List<String> commandOf(Node node) {
    return new NodeLauncher(folder, layout, tuning).arguments(node);
  }

  /** Sets what this object starts nodes with from now on. It is not saved in the folder. */
  public void tune(Tuning tuning) {
    this.tuning = tuning;
  }

  /** Looks for nodes that some other command started. Starting and stopping do so themselves. */
  public void refresh() {
    processes.putAll(ProcessTable.scan(folder));
  }

  /** The node's process, running or paused, unless the node is dead. */
  public Optional<OsProcess> process(Node node) {
    return Optional.ofNullable(processes.get(node.name())).filter(process -> !process.hasEnded());
  }

  public List<Node> dead() {
    return layout.nodes().stream().filter(node -> process(node).isEmpty()).toList();
  }

  /** Starts or resumes whatever is down, and returns once the whole cluster serves. */
  public void up(Consumer<String> progress) throws IOException, InterruptedException {
    progress.accept("starting " + layout.nodes().size() + " nodes");
    start(layout.nodes());
    try (var readiness = new Readiness(layout)) {
      await(layout.nodes(), readiness::obstacle, progress);
    }
  }

  /** Starts those of {@code nodes} that are dead, resumes the rest, and waits until all listen. */
  public void start(Collection<Node> nodes) throws IOException, InterruptedException {
    launch(nodes);
    for (Node node : nodes) {
      await(
          nodes,
          () -> Ports.accepts(node.port()) ? Optional.empty() : Optional.of(node + " to listen"),
          _ -> {});
    }
  }

  /** Like {@link #start}, but waits for nothing. */
  public void launch(Collection<Node> nodes) throws IOException {
    launching.lock();
    try (var _ = folder.lock()) {
      if (retired) {
        throw new IllegalStateException("the cluster has been removed");
      }
      refresh();
      resume(nodes);
      var launcher = new NodeLauncher(folder, layout, tuning);
      for (Node node : nodes) {
        if (process(node).isEmpty()) {
          requireFreePort(node);
          processes.put(
              node.name(), launcher.launch(node, attached ? Jvm::attached : Jvm::detached));
        }
      }
    } finally {
      launching.unlock();
    }
  }

  /** Stops every node cleanly, and leaves no process. The data stays. */
  public void down() throws IOException, InterruptedException {
    try (var _ = folder.lock()) {
      refresh();
      for (List<Role> roles : STOPPING_ORDER) {
        List<Node> nodes = layout.nodes().stream().filter(n -> roles.contains(n.role())).toList();
        ProcessTable.stop(processesOf(nodes), GRACE);
      }
    }
  }

  /** Kills {@code nodes} at one instant, as a crash would, and returns when they are gone. */
  public void kill(Collection<Node> nodes) throws InterruptedException {
    ProcessTable.kill(processesOf(nodes));
  }

  /**
   * Freezes {@code nodes} at one instant: they go silent, and their connections stay open. Returns
   * when the system calls that they had begun are over, so that their disks stand still.
   */
  public void pause(Collection<Node> nodes) throws InterruptedException {
    ProcessTable.pause(processesOf(nodes));
  }

  public void resume(Collection<Node> nodes) {
    processesOf(nodes).forEach(process -> process.signal(OsSignal.CONTINUE));
  }

  /** Kills {@code nodes} and starts them again. */
  public void restart(Collection<Node> nodes) throws IOException, InterruptedException {
    kill(nodes);
    start(nodes);
  }

  /**
   * For nodes that need not outlive this process. Linux may share the processors out by session,
   * and among sixty busy sessions the one that generates the load would get half a core.
   */
  void keepNodesInThisSession() {
    attached = true;
  }

  /** Kills every node, and lets no other thread start one afterwards. */
  void retire() throws InterruptedException {
    launching.lock();
    try {
      retired = true;
      refresh();
      kill(layout.nodes());
    } finally {
      launching.unlock();
    }
  }

  /** Otherwise a stranger on the port would pass for the node's having started. */
  private static void requireFreePort(Node node) {
    if (Ports.accepts(node.port())) {
      throw new IllegalStateException(
          "cannot start %s: another program has its port %d".formatted(node, node.port()));
    }
  }

  private List<OsProcess> processesOf(Collection<Node> nodes) {
    return nodes.stream()
        .flatMap(node -> Optional.ofNullable(processes.get(node.name())).stream())
        .toList();
  }

  /** Waits until nothing is in the way, and fails at once if one of {@code needed} dies. */
  private void await(Collection<Node> needed, Obstacle obstacle, Consumer<String> progress)
      throws IOException, InterruptedException {
    long start = System.nanoTime();
    while (true) {
      Optional<String> awaited = obstacle.find();
      for (Node node : needed) {
        if (process(node).isEmpty()) {
          throw new IllegalStateException(
              "%s did not start: %s (see %s)".formatted(node, lastWords(node), folder.log(node)));
        }
      }
      if (awaited.isEmpty()) {
        return;
      }
      if (System.nanoTime() - start > LONGEST_START.toNanos()) {
        throw new IllegalStateException(
            "gave up waiting for %s (see %s)".formatted(awaited.get(), logs()));
      }
      progress.accept("waiting for " + awaited.get());
      Thread.sleep(POLL);
    }
  }

  /** The last line of a node's log that is not part of a stack trace. */
  public String lastWords(Node node) throws IOException {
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

  private interface Obstacle {
    /** What is still being waited for, if anything. */
    Optional<String> find() throws InterruptedException;
  }
}
