package io.refloat.drill.simulated;

import com.google.common.reflect.Reflection;
import io.refloat.client.ClientOptions;
import io.refloat.client.RefloatClient;
import io.refloat.coordinator.Coordinator;
import io.refloat.coordinator.CoordinatorSettings;
import io.refloat.coordinator.StepWatcher;
import io.refloat.coordinator.balancing.BalancerSettings;
import io.refloat.drill.clients.DrillClients;
import io.refloat.environment.ClusterVersion;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.NodeVersions;
import io.refloat.protocol.Routes;
import io.refloat.protocol.probes.Observations;
import io.refloat.protocol.security.CertificateHolder;
import io.refloat.server.ServerIdentity;
import io.refloat.server.ServerSettings;
import io.refloat.server.StorageServer;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StorageNode;
import io.refloat.storage.memory.MemoryStorage;
import java.lang.reflect.InvocationTargetException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A whole cluster inside a simulation. */
final class SimulatedStore {
  private static final int PORT = 7_000;
  private static final int FILE_NODE_PORT = 7_001;
  private static final int RACKS = 3;
  static final long HEAP_BYTES = 256 << 20;

  final Simulation simulation;
  final MemoryStorage storage;
  final List<Member<Coordinator>> coordinators;
  final List<Member<StorageServer>> servers;

  /** Empty unless {@link #addFileNodes} has been called. They are not among {@link #all}. */
  final List<Member<Network.Listener>> fileNodes = new ArrayList<>();

  final Wiretap wiretap;
  private StepWatcher stepWatcher = (_, _) -> () -> {};
  private final Knobs knobs;
  private final long heapBytes;
  private final BalancerSettings balancer;
  private final ClusterVersion firstVersion;

  SimulatedStore(Simulation simulation, Knobs knobs) {
    this(simulation, knobs, HEAP_BYTES);
  }

  SimulatedStore(Simulation simulation, Knobs knobs, long heapBytes) {
    this(simulation, knobs, heapBytes, BalancerSettings.DEFAULT);
  }

  SimulatedStore(Simulation simulation, Knobs knobs, long heapBytes, BalancerSettings balancer) {
    this(simulation, knobs, heapBytes, balancer, ClusterVersion.NEWEST);
  }

  SimulatedStore(
      Simulation simulation,
      Knobs knobs,
      long heapBytes,
      BalancerSettings balancer,
      ClusterVersion firstVersion) {
    this.firstVersion = firstVersion;
    this.balancer = balancer;
    this.heapBytes = heapBytes;
    this.simulation = simulation;
    this.knobs = knobs;
    storage = new MemoryStorage(simulation.node("storage"));
    wiretap = new Wiretap(storage, simulation.driver());
    coordinators = members("coordinator", knobs.coordinators(), this::startCoordinator);
    servers = members("server", knobs.servers(), this::startServer);
    all().forEach(Member::revive);
  }

  /**
   * Gives each server's machine a stand-in for a file node, without which no coordinator reaches a
   * quick verdict. It stores nothing, but echoes probes and gives second opinions.
   */
  void addFileNodes() {
    fileNodes.addAll(members("server", knobs.servers(), (node, _) -> startFileNode(node)));
    fileNodes.forEach(Member::revive);
  }

  /** As {@link Coordinator#watchSteps}, for all that run now or later. */
  void watchSteps(StepWatcher watcher) {
    stepWatcher = watcher;
  }

  List<Member<?>> all() {
    return Stream.<Member<?>>concat(coordinators.stream(), servers.stream()).toList();
  }

  Member<StorageServer> server(String host) {
    return servers.stream().filter(server -> server.host.equals(host)).findAny().orElseThrow();
  }

  /** The member and those that share its rack. */
  List<Member<?>> rackOf(Member<?> member) {
    return Stream.<Member<?>>concat(all().stream(), fileNodes.stream())
        .filter(it -> rackOf(it.host).equals(rackOf(member.host)))
        .toList();
  }

  /** Those that believe that they are active. */
  List<Member<Coordinator>> active() {
    return coordinators.stream()
        .filter(it -> it.running().filter(running -> running.status().active()).isPresent())
        .toList();
  }

  /** The size of the files in a folder of shared storage. */
  static long bytesIn(SharedStorage storage, String folder) {
    return storage.list(folder, "", Integer.MAX_VALUE).stream()
        .mapToLong(path -> storage.openFile(path).length())
        .sum();
  }

  /** A client on the simulation's driver. */
  RefloatClient connect(Duration timeout) {
    SimulatedNode driver = simulation.driver();
    var options = ClientOptions.DEFAULT.withTimeout(timeout);
    return RefloatClient.connect(addresses(), options, driver.network(), driver);
  }

  /** A client in a process of its own beside the driver, as if it had that certificate. */
  RefloatClient connectAs(CertificateHolder holder) {
    SimulatedNode node = simulation.node(simulation.driver().host()).holding(holder);
    return RefloatClient.connect(addresses(), DrillClients.OPTIONS, node.network(), node);
  }

  private <T> List<Member<T>> members(
      String role, int count, BiFunction<SimulatedNode, SharedStorage, T> launcher) {
    return IntStream.rangeClosed(1, count)
        .mapToObj(
            i ->
                new Member<>(role + "-" + i, simulation, storage, knobs.storageLatency(), launcher))
        .toList();
  }

  private Coordinator startCoordinator(SimulatedNode node, SharedStorage storage) {
    var settings =
        CoordinatorSettings.of(node.host(), rackOf(node.host()), new Address(node.host(), PORT))
            .withTimeouts(knobs.timeouts())
            .withShortTailBytes(knobs.shortTailBytes())
            .withFewestToRelay(knobs.fewestToRelay())
            .withManifestBytes(knobs.manifestBytes())
            .withBalancer(balancer)
            .withFirstVersion(firstVersion)
            .withSnapshotEvery(knobs.snapshotEvery());
    Coordinator coordinator =
        Coordinator.start(settings, node, wiretap.on(node), withFileNodes(storage));
    coordinator.watchSteps((state, generation) -> stepWatcher.stepped(state, generation));
    // Nothing in the fault model may make one stop and wait for a human.
    node.start("watch for a stop", () -> coordinator.stopped().join());
    return coordinator;
  }

  private static Network.Listener startFileNode(SimulatedNode node) {
    Network network = node.network();
    Routes routes = Observations.addTo(new Routes(), network, node);
    return network.listen(
        new Address(node.host(), FILE_NODE_PORT), NodeVersions.addTo(routes, network.version()));
  }

  private SharedStorage withFileNodes(SharedStorage storage) {
    return Reflection.newProxy(
        SharedStorage.class,
        (_, method, arguments) -> {
          if (method.getName().equals("knownNodes")) {
            return fileNodes.stream().map(it -> fileNodeOn(it.host)).toList();
          }
          try {
            return method.invoke(storage, arguments);
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        });
  }

  private static StorageNode fileNodeOn(String host) {
    String address = new Address(host, FILE_NODE_PORT).toString();
    return new StorageNode(host, StorageNode.FILE_NODE, address, rackOf(host));
  }

  private StorageServer startServer(SimulatedNode node, SharedStorage storage) {
    var identity =
        new ServerIdentity(node.host(), rackOf(node.host()), new Address(node.host(), PORT));
    var settings =
        ServerSettings.of(identity, addresses())
            .withTimeouts(knobs.timeouts())
            .withHeap(heapBytes)
            .withFlush(knobs.flush())
            .withAhead(knobs.ahead());
    return StorageServer.start(settings, node, wiretap.on(node), storage);
  }

  List<Address> addresses() {
    return coordinators.stream().map(member -> new Address(member.host, PORT)).toList();
  }

  private static String rackOf(String host) {
    return "rack-" + Integer.parseInt(host.substring(host.indexOf('-') + 1)) % RACKS;
  }
}
