package io.refloat.drill.simulated;

import static io.refloat.client.OperationRequest.createTable;
import static io.refloat.client.OperationRequest.evenHexSplits;
import static java.util.Objects.requireNonNull;

import io.refloat.client.ClientOptions;
import io.refloat.client.Family;
import io.refloat.client.RefloatClient;
import io.refloat.client.Table;
import io.refloat.coordinator.Coordinator;
import io.refloat.coordinator.CoordinatorSettings;
import io.refloat.coordinator.balancing.BalancerSettings;
import io.refloat.drill.clients.DrillClients;
import io.refloat.environment.ClusterVersion;
import io.refloat.protocol.Address;
import io.refloat.protocol.admin.ClusterStatus;
import io.refloat.protocol.admin.ServerLocation;
import io.refloat.protocol.admin.ServerStatus;
import io.refloat.server.ServerIdentity;
import io.refloat.server.ServerSettings;
import io.refloat.server.StorageServer;
import io.refloat.simulation.RecordedMetrics;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import io.refloat.storage.memory.Faults;
import io.refloat.storage.memory.MemoryStorage;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;

/** Three servers and a coordinator with the shipped settings, for a script in virtual time. */
final class PlainCluster {
  static final Duration PATIENCE = Duration.ofSeconds(60);
  static final Address COORDINATOR = new Address("coordinator", 1);

  private static final List<String> SERVERS = List.of("server-1", "server-2", "server-3");

  final Simulation simulation;
  final MemoryStorage storage;
  final RefloatClient client;
  Faults coordinatorFaults = Faults.NONE;
  Faults serverFaults = Faults.NONE;
  private final BalancerSettings balancer;
  private final Map<String, SimulatedNode> nodes = new LinkedHashMap<>();
  private final Map<String, MemoryStorage> connections = new LinkedHashMap<>();

  interface Script {
    void run(PlainCluster cluster) throws Exception;
  }

  private PlainCluster(Simulation simulation, BalancerSettings balancer) {
    this.balancer = balancer;
    SimulatedNode driver = simulation.driver();
    this.simulation = simulation;
    storage = new MemoryStorage(simulation.node("storage"));
    var options = ClientOptions.DEFAULT.withTimeout(Duration.ofSeconds(20));
    client = RefloatClient.connect(List.of(COORDINATOR), options, driver.network(), driver);
  }

  static void run(Script script) {
    run(BalancerSettings.DEFAULT, script);
  }

  static void run(BalancerSettings balancer, Script script) {
    run(1, balancer, script);
  }

  static void run(long seed, BalancerSettings balancer, Script script) {
    Simulation.run(
        seed,
        simulation -> {
          var cluster = new PlainCluster(simulation, balancer);
          cluster.restartAll(cluster.storage);
          cluster.await("all have joined", () -> cluster.liveServers().size() == SERVERS.size());
          script.run(cluster);
        });
  }

  /** Kills every node, and starts a coordinator and three servers on {@code shared}. */
  void restartAll(MemoryStorage shared) {
    nodes.values().forEach(SimulatedNode::kill);
    startCoordinator(shared);
    SERVERS.forEach(name -> startServer(name, shared));
  }

  void startCoordinator(MemoryStorage shared) {
    startCoordinator(shared, settings -> settings);
  }

  void startCoordinator(MemoryStorage shared, UnaryOperator<CoordinatorSettings> adjust) {
    SimulatedNode node = simulation.node(COORDINATOR.host());
    var settings =
        adjust.apply(
            CoordinatorSettings.of(node.host(), "rack", COORDINATOR).withBalancer(balancer));
    nodes.put(node.host(), node);
    node.start(
        "main",
        () -> {
          MemoryStorage own = shared.connect(node);
          own.inject((call, name) -> coordinatorFaults.fateOf(call, name));
          Coordinator.start(settings, node, node.network(), own);
        });
  }

  void startServer(String name, MemoryStorage shared) {
    SimulatedNode node = simulation.node(name);
    var settings =
        ServerSettings.of(
                new ServerIdentity(name, name, new Address(name, 1)), List.of(COORDINATOR))
            .withHeap(256 << 20);
    nodes.put(name, node);
    node.start(
        "main",
        () -> {
          MemoryStorage own = shared.connect(node);
          own.inject((call, path) -> serverFaults.fateOf(call, path));
          connections.put(name, own);
          StorageServer.start(settings, node, node.network(), own);
        });
  }

  /** Replaces the cluster by an empty one of one server, and returns a client of that. */
  RefloatClient startAnewAt(ClusterVersion version) throws InterruptedException {
    liveServers().forEach(this::kill);
    kill(COORDINATOR.host());
    var other = new MemoryStorage(simulation.node("other-storage"));
    startCoordinator(other, it -> it.withFirstVersion(version));
    simulation.driver().sleep(Duration.ofSeconds(5));
    kill(COORDINATOR.host());
    startCoordinator(other, it -> it);
    startServer("other-server", other);
    SimulatedNode node = simulation.node("gateway");
    return RefloatClient.connect(List.of(COORDINATOR), DrillClients.OPTIONS, node.network(), node);
  }

  void kill(String name) {
    requireNonNull(nodes.get(name)).kill();
  }

  SimulatedNode node(String name) {
    return requireNonNull(nodes.get(name));
  }

  MemoryStorage storageOf(String server) {
    return requireNonNull(connections.get(server));
  }

  RecordedMetrics metricsOf(String name) {
    return node(name).metrics();
  }

  Table create(String name, int shards) {
    client.admin().run(createTable(name, List.of(Family.named("f")), evenHexSplits(shards)));
    return client.table(name);
  }

  /** The server of the table's first shard. */
  ServerLocation ownerOf(String table) {
    return requireNonNull(client.admin().shards(table).getFirst().server());
  }

  ClusterStatus status() {
    return client.admin().status();
  }

  List<String> liveServers() {
    return status().getServersList().stream()
        .filter(server -> server.getState() == ServerStatus.State.LIVE)
        .map(ServerStatus::getName)
        .toList();
  }

  void sleep(Duration duration) throws InterruptedException {
    simulation.driver().sleep(duration);
  }

  void await(String what, BooleanSupplier condition) throws InterruptedException {
    simulation.await(what, PATIENCE, condition);
  }
}
