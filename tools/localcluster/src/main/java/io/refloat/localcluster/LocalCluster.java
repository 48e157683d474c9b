package io.refloat.localcluster;

import io.refloat.protocol.ClusterAddress;
import io.refloat.protocol.security.AccessRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;

/**
 * A cluster that lives in a folder, with a process for each node on loopback. The processes outlive
 * this object and this JVM. Safe to use from any thread.
 */
public final class LocalCluster {
  private final ClusterFolder folder;
  private final Layout layout;
  private final NodeProcesses processes;
  private final ReentrantLock launching = new ReentrantLock();
  private volatile Tuning tuning = Tuning.DEFAULTS;
  private volatile boolean attached;
  private boolean retired;

  private LocalCluster(ClusterFolder folder) {
    this.folder = folder;
    this.layout = folder.readLayout();
    this.processes = new NodeProcesses(folder);
  }

  public static boolean exists(Path folder) {
    return ClusterFolder.at(folder).hasLayout();
  }

  /** Like {@link #credentials(AccessRole)}, without the cost of reading the layout. */
  public static Optional<Path> credentials(Path folder, AccessRole role) {
    return ClusterFolder.at(folder).credentials(role);
  }

  /** The cluster in {@code folder}, whether or not it is running. */
  public static LocalCluster open(Path folder) {
    return new LocalCluster(ClusterFolder.at(folder));
  }

  /** The cluster in {@code path}, which gets {@code shape} if it is new. Starts nothing. */
  public static LocalCluster openOrCreate(Path path, ClusterShape shape)
      throws IOException, InterruptedException {
    return openOrCreate(path, shape, false);
  }

  /** The same, and if it is new and {@code tls} is set, it gets certificates of its own. */
  public static LocalCluster openOrCreate(Path path, ClusterShape shape, boolean tls)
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
        Path certificates = folder.authority().root();
        if (tls && Files.notExists(certificates)) {
          CertificateAuthority.create(certificates, List.of(), CertificateAuthority.USUAL_VALIDITY);
        }
        Ports ports = Ports.ofThisMachine();
        folder.writeLayout(Layout.plan(shape, () -> ports.claimForNode(folder.root())));
      }
    }
    return new LocalCluster(folder);
  }

  /**
   * Kills every node that was started from {@code folder}, which may since have been deleted, and
   * returns how many there were.
   */
  public static int killStrays(Path folder) throws InterruptedException {
    Collection<OsProcess> strays = ProcessTable.scan(ClusterFolder.at(folder)).values();
    ProcessTable.kill(strays);
    return strays.size();
  }

  /** The same cluster, which is given a gateway if it has none. Starts nothing. */
  public LocalCluster withGateway() throws IOException {
    try (var _ = folder.lock()) {
      Layout saved = folder.readLayout();
      if (saved.gateways().isEmpty()) {
        Ports ports = Ports.ofThisMachine();
        folder.writeLayout(
            saved.grownTo(saved.shape().withGateways(1), () -> ports.claimForNode(folder.root())));
      }
    }
    return new LocalCluster(folder);
  }

  public Layout layout() {
    return layout;
  }

  /** What clients connect to. It has the cluster's id once that has been {@link #up}. */
  public ClusterAddress address() {
    return new ClusterAddress(folder.clusterId().read(), layout.coordinators());
  }

  public Path folder() {
    return folder.root();
  }

  /** The folder of credentials for {@code role}, if the cluster uses TLS. */
  public Optional<Path> credentials(AccessRole role) {
    return folder.credentials(role);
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
    return new NodeLauncher(folder, site()).arguments(node);
  }

  /** Sets what this object starts nodes with from now on. It is not saved in the folder. */
  public void tune(Tuning tuning) {
    this.tuning = tuning;
  }

  /** Looks for nodes that some other command started. Starting and stopping do so themselves. */
  public void refresh() {
    processes.refresh();
  }

  /** The node's process, running or paused, unless the node is dead. */
  public Optional<OsProcess> process(Node node) {
    return processes.living(node);
  }

  public List<Node> dead() {
    return layout.nodes().stream().filter(node -> process(node).isEmpty()).toList();
  }

  /** Starts or resumes whatever is down, and returns once the whole cluster serves. */
  public void up(Consumer<String> progress) throws IOException, InterruptedException {
    progress.accept("starting " + layout.nodes().size() + " nodes");
    start(layout.nodes());
    try (var readiness = new Readiness(layout, credentials(AccessRole.NODE))) {
      processes.await(layout.nodes(), readiness::obstacle, progress);
      folder.clusterId().save(readiness.clusterId());
    }
  }

  /** Starts those of {@code nodes} that are dead, resumes the rest, and waits until all listen. */
  public void start(Collection<Node> nodes) throws IOException, InterruptedException {
    launch(nodes);
    processes.awaitListening(nodes, site());
  }

  /** Like {@link #start}, but waits for nothing. */
  public void launch(Collection<Node> nodes) throws IOException {
    launching.lock();
    try (var _ = folder.lock()) {
      if (retired) {
        throw new IllegalStateException("the cluster has been removed");
      }
      processes.launch(nodes, site(), attached ? Jvm::attached : Jvm::detached);
    } finally {
      launching.unlock();
    }
  }

  /** Stops every node cleanly, and leaves no process. The data stays. */
  public void down() throws IOException, InterruptedException {
    stop(layout.nodes());
  }

  /** Stops {@code nodes} cleanly, as a service manager does. */
  public void stop(Collection<Node> nodes) throws IOException, InterruptedException {
    try (var _ = folder.lock()) {
      processes.stop(List.copyOf(nodes));
    }
  }

  /** Kills {@code nodes} at one instant, as a crash would, and returns when they are gone. */
  public void kill(Collection<Node> nodes) throws InterruptedException {
    ProcessTable.kill(processes.of(nodes));
  }

  /**
   * Freezes {@code nodes} at one instant: they go silent, and their connections stay open. Returns
   * when the system calls that they had begun are over, so that their disks stand still.
   */
  public void pause(Collection<Node> nodes) throws InterruptedException {
    ProcessTable.pause(processes.of(nodes));
  }

  /** Like {@link #pause}, but waits for nothing, so another thread may resume them at any time. */
  public void beginPause(Collection<Node> nodes) {
    processes.of(nodes).forEach(process -> process.signal(OsSignal.STOP));
  }

  public void resume(Collection<Node> nodes) {
    processes.resume(nodes);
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

  /** Has the nodes use the credentials in {@code ofNode}. */
  void shareCredentials(Path ofNode) throws IOException {
    Files.createDirectories(folder.authority().root());
    Files.createSymbolicLink(folder.authority().folderOf(AccessRole.NODE), ofNode);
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

  /** The last line of a node's log that is not part of a stack trace. */
  public String lastWords(Node node) throws IOException {
    return processes.lastWords(node);
  }

  private Site site() {
    return new Site.Local(layout, tuning);
  }
}
