package io.refloat.drill.fleet;

import com.google.common.io.Closer;
import io.refloat.client.Admin;
import io.refloat.client.RefloatClient;
import io.refloat.drill.DrillRun;
import io.refloat.drill.clients.DrillClients;
import io.refloat.drill.hollow.HollowFileNodes;
import io.refloat.drill.hollow.PhantomWriter;
import io.refloat.drill.stage.Stage;
import io.refloat.drill.standin.StandInFiles;
import io.refloat.drill.standin.StandIns;
import io.refloat.environment.Environment;
import io.refloat.fileservice.catalog.client.CatalogClient;
import io.refloat.fileservice.client.FileService;
import io.refloat.localcluster.CoordinatorView;
import io.refloat.localcluster.Layout;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Node;
import io.refloat.localcluster.Role;
import io.refloat.protocol.Address;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.files.CatalogAdminGrpc;
import io.refloat.protocol.files.CatalogGrpc;
import io.refloat.protocol.files.CatalogStatus;
import io.refloat.protocol.files.LocateReply;
import io.refloat.protocol.files.LocateRequest;
import io.refloat.protocol.files.NodeInfo;
import io.refloat.protocol.files.NodesReply;
import io.refloat.protocol.files.NodesRequest;
import io.refloat.storage.SharedStorage;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** All the processes and stand-ins of a {@link FleetDrill}, and who leads them. For one thread. */
final class FleetCluster implements AutoCloseable {
  static final Duration PATIENCE = Duration.ofMinutes(2);

  private static final Duration ASK_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration LOOK_EVERY = Duration.ofMillis(250);

  /** The catalog changes its copysets at most once a second. */
  private static final Duration COPYSETS_SETTLE = Duration.ofMillis(1_500);

  private static final int MOST_RESTARTS = 50;

  final LocalCluster local;
  final CatalogClient catalog;

  /** In the order of their loss. */
  final List<String> doomedRacks;

  /** The first is active at first. */
  final List<Node> coordinators;

  final HollowFileNodes fileNodes;
  final PhantomWriter files;
  final SharedStorage storage;
  final Admin admin;
  final StandIns servers;

  private final Closer closer = Closer.create();
  private final GrpcNetwork network = new GrpcNetwork();
  private final DrillRun run;

  /** The layout's own file nodes are never started. The stand-ins have yet to join. */
  FleetCluster(DrillRun run, FleetPlan plan, LocalCluster local)
      throws IOException, InterruptedException {
    this.run = run;
    this.local = local;
    closer.register(network::close);
    Layout layout = local.layout();
    local.start(layout.withRole(Role.CATALOG));
    catalog = new CatalogClient(network, Environment.system(), layout.catalog());
    // Only the first five racks have members. Elections are not fair, so the leader is not moved.
    String first =
        plan.withLeaders() ? catalogLeader().rack() : StandIns.rackOf(StandIns.RACKS - 1);
    doomedRacks =
        plan.repair().isPositive()
            ? List.of(first, StandIns.rackOf(StandIns.RACKS - 2))
            : List.of(first);
    coordinators =
        layout.withRole(Role.COORDINATOR).stream()
            .sorted(Comparator.comparing(node -> !node.rack().equals(first)))
            .limit(2)
            .toList();
    fileNodes = new HollowFileNodes(local, plan.fileNodes(), plan.files(), doomedRacks);
    closer.register(fileNodes::close);
    run.step("starting " + plan.fileNodes() + " file nodes");
    fileNodes.start();
    awaitFileNodes(plan.fileNodes());
    files = new PhantomWriter(layout.catalog());
    closer.register(files::close);
    storage = FileService.connect(layout.catalog());
    closer.register(storage::close);
    for (Node coordinator : coordinators) {
      local.start(List.of(coordinator));
      var _ = activeCoordinator(); // before the next can be
    }
    var client =
        RefloatClient.connect(
            coordinatorAddresses(), DrillClients.OPTIONS, network, Environment.system());
    closer.register(client::close);
    admin = client.admin();
    // A shard's files go up and down by three, about the number that it begins with.
    var habit = new StandInFiles(files::commit, plan.filesPerShard() + 2, 4);
    servers = StandIns.apart(plan.servers(), coordinatorAddresses(), habit);
    closer.register(servers::close);
  }

  List<Address> coordinatorAddresses() {
    return coordinators.stream().map(Node::address).toList();
  }

  Node activeCoordinator() throws InterruptedException {
    List<Address> all = coordinatorAddresses();
    return nodeAt(
        Stage.awaitValue(
            "a coordinator is active",
            () -> CoordinatorView.ask(network, all, ASK_TIMEOUT).active()));
  }

  Node catalogLeader() {
    return nodeAt(Address.parse(locate().getLeader()));
  }

  /** Restarts whoever leads from elsewhere, which also leaves it as cold as one that never led. */
  void placeCatalogLeader(String rack) throws IOException, InterruptedException {
    for (int restarts = 0; !catalogLeader().rack().equals(rack); restarts++) {
      if (restarts == MOST_RESTARTS) {
        throw new IllegalStateException("the catalog's member in " + rack + " is never elected");
      }
      List<Node> wrong = List.of(catalogLeader());
      run.step("restarting " + wrong.getFirst() + ", so that another leads");
      local.kill(wrong);
      var _ = catalogLeader();
      local.start(wrong);
      Stage.await(
          "every member has joined",
          LOOK_EVERY,
          () ->
              catalog.status(PATIENCE).getMembersList().stream()
                  .allMatch(CatalogStatus.Member::getAlive));
    }
  }

  void awaitServers() throws InterruptedException {
    Stage.await(
        "the stand-ins are live", () -> servers.liveIn(admin.status()) == servers.all().size());
  }

  /** Returns when so many are alive, and the copysets have been made for them. */
  void awaitFileNodes(int count) throws InterruptedException {
    Stage.await(
        "the file nodes are alive",
        LOOK_EVERY,
        () -> table().getNodesList().stream().filter(NodeInfo::getAlive).count() == count);
    for (long seen = 0, now = -1; now != seen; now = table().getCopysets().getVersion()) {
      seen = now;
      Thread.sleep(now < 0 ? Duration.ZERO : COPYSETS_SETTLE);
    }
  }

  /** What each real node has spent so far, and each kind of stand-in. */
  Map<String, Duration> cpuTimes() {
    var times = new TreeMap<String, Duration>();
    for (Node node : local.layout().nodes()) {
      local.process(node).ifPresent(process -> times.put(node.name(), process.cpuTime()));
    }
    times.put("file-nodes", fileNodes.cpuTime());
    times.put("stand-ins", Environment.system().cpuTime());
    return times;
  }

  @Override
  public void close() throws IOException {
    closer.close();
  }

  private NodesReply table() {
    return catalog.call(CatalogGrpc.getNodesMethod(), NodesRequest.getDefaultInstance(), PATIENCE);
  }

  private LocateReply locate() {
    var request = LocateRequest.getDefaultInstance();
    LocateReply reply;
    do {
      reply = catalog.call(CatalogAdminGrpc.getLocateMethod(), request, PATIENCE);
    } while (reply.getLeader().isEmpty());
    return reply;
  }

  private Node nodeAt(Address address) {
    return local.layout().nodes().stream()
        .filter(node -> node.address().equals(address))
        .findAny()
        .orElseThrow();
  }
}
