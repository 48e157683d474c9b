package io.refloat.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.refloat.coordinator.snapshots.ManifestFiles;
import io.refloat.coordinator.state.ClusterImage;
import io.refloat.coordinator.state.Invariants;
import io.refloat.coordinator.state.SnapshotPart;
import io.refloat.coordinator.world.SimulatedServer;
import io.refloat.coordinator.world.SlowCore;
import io.refloat.coordinator.world.World;
import io.refloat.coordinator.world.WorldStorage;
import io.refloat.protocol.ActiveCoordinator;
import io.refloat.protocol.Address;
import io.refloat.protocol.MapPages;
import io.refloat.protocol.MapUpdate;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.admin.ClusterStatus;
import io.refloat.protocol.admin.GetOperationRequest;
import io.refloat.protocol.admin.GetStatusRequest;
import io.refloat.protocol.admin.ListOperationsRequest;
import io.refloat.protocol.admin.LocateRequest;
import io.refloat.protocol.admin.Operation;
import io.refloat.protocol.admin.Recovery;
import io.refloat.protocol.admin.ServerStatus;
import io.refloat.protocol.admin.ShardLocation;
import io.refloat.protocol.admin.SubmitRequest;
import io.refloat.protocol.admin.WatchMapRequest;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import io.refloat.storage.StoragePath;
import io.refloat.storage.memory.Faults;
import io.refloat.storage.memory.MemoryStorage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Real coordinators and stand-in servers in the simulation, for the script's thread to drive. */
final class SimulatedCluster {
  static final Duration PATIENCE = Duration.ofSeconds(60);

  private static final int RACKS = 4;
  private static final Duration STORAGE_LATENCY = Duration.ofMillis(1);

  /** One coordinator's process. */
  record Member(
      SimulatedNode node, SlowCore environment, MemoryStorage storage, Coordinator coordinator) {}

  final Simulation simulation;
  final World world;
  final List<Address> addresses;
  final List<Member> coordinators = new ArrayList<>();
  final List<SimulatedServer> servers = new ArrayList<>();
  private final MemoryStorage storage;
  private final ActiveCoordinator admin;
  private int tokens;

  /** What a test does with its cluster. */
  interface Script {
    void run(SimulatedCluster cluster) throws Exception;
  }

  private SimulatedCluster(Simulation simulation, int coordinatorCount) {
    this.simulation = simulation;
    SimulatedNode driver = simulation.driver();
    world = new World(() -> simulation.elapsed().toNanos(), simulation.random());
    storage = new MemoryStorage(driver);
    addresses =
        IntStream.range(0, coordinatorCount).mapToObj(i -> new Address("c" + i, 1)).toList();
    admin = new ActiveCoordinator(addresses, driver.network(), driver);
  }

  /**
   * Starts a cluster with the table "t", of 24 shards that start at the letters b to x, and runs
   * the script. Afterwards all must settle, with no invariant broken and no write lost.
   */
  static void run(long seed, int coordinators, int servers, Script script) {
    Simulation.run(
        seed,
        simulation -> {
          var cluster = new SimulatedCluster(simulation, coordinators);
          for (int i = 0; i < coordinators; i++) {
            cluster.coordinators.add(cluster.launchCoordinator(i));
          }
          IntStream.range(0, servers).forEach(i -> cluster.servers.add(cluster.launchServer(i)));
          cluster.await("the servers join", () -> cluster.liveServers() == servers);
          cluster.complete(Ask.create("t", "bcdefghijklmnopqrstuvwx"));
          cluster.sleep(Duration.ofSeconds(2));
          script.run(cluster);
          cluster.settle();
        });
  }

  void restartCoordinator(int index) throws Exception {
    coordinators.get(index).node().kill();
    coordinators.set(index, launchCoordinator(index));
  }

  /** Starts a coordinator that is in nobody's list. */
  Member launchUnlistedCoordinator() throws Exception {
    return launchUnlistedCoordinator("spare");
  }

  Member launchUnlistedCoordinator(String host) throws Exception {
    return launchCoordinator(new Address(host, 1), "r0");
  }

  /** Starts one on a machine of its own, which takes a listed address for its own. */
  Member launchNamesakeOf(int index) throws Exception {
    var settings = CoordinatorSettings.of("c" + index, "r0", new Address("replaced", 1));
    return launchCoordinator(settings.withAdvertised(addresses.get(index)));
  }

  void restartServer(int index) {
    servers.get(index).node.kill();
    servers.set(index, launchServer(index));
  }

  /** Like a loss of power: nothing is refused. */
  void silence(SimulatedNode node) {
    simulation.links().isolate(node.host());
    node.kill();
  }

  Member active() {
    status();
    var reply = call(AdminGrpc.getLocateMethod(), LocateRequest.getDefaultInstance());
    return coordinators.stream()
        .filter(it -> it.node().host().equals(reply.getName()))
        .findAny()
        .orElseThrow();
  }

  <Q, R> R call(MethodDescriptor<Q, R> method, Q request) {
    while (true) {
      try {
        return admin.call(method, request, Duration.ofSeconds(5)).join();
      } catch (CompletionException e) {
        if (Status.fromThrowable(e).getCode() != Status.Code.DEADLINE_EXCEEDED) {
          throw Status.fromThrowable(e).asRuntimeException();
        }
        assertThat(simulation.elapsed()).isLessThan(Duration.ofHours(1));
      }
    }
  }

  long submit(SubmitRequest.Builder request) {
    return call(AdminGrpc.getSubmitMethod(), request.setToken("token " + ++tokens).build()).getId();
  }

  Operation operation(long id) {
    return call(
        AdminGrpc.getGetOperationMethod(), GetOperationRequest.newBuilder().setId(id).build());
  }

  Operation awaitEnd(long id) throws InterruptedException {
    await("operation " + id + " ends", () -> operation(id).getEndedMicros() > 0);
    return operation(id);
  }

  void complete(SubmitRequest.Builder request) throws InterruptedException {
    Operation ended = awaitEnd(submit(request));
    assertThat(ended.getState()).as("%s", ended).isEqualTo(Operation.State.COMPLETED);
  }

  ClusterStatus status() {
    return call(AdminGrpc.getGetStatusMethod(), GetStatusRequest.getDefaultInstance());
  }

  List<Recovery> recoveries() {
    return status().getRecoveriesList();
  }

  long liveServers() {
    return status().getServersList().stream()
        .filter(server -> server.getState() == ServerStatus.State.LIVE)
        .count();
  }

  /** How many shards each server has, in order of name. */
  List<Integer> shardCounts() {
    return status().getServersList().stream().map(ServerStatus::getShards).toList();
  }

  /** Those that the cluster submitted by itself. */
  List<Operation> unasked() {
    return call(AdminGrpc.getListOperationsMethod(), ListOperationsRequest.getDefaultInstance())
        .getOperationsList()
        .stream()
        .filter(it -> it.getSubmitter().startsWith("cluster"))
        .toList();
  }

  MapUpdate map(String table) {
    return watch(WatchMapRequest.newBuilder().setTable(table).build());
  }

  MapUpdate watch(WatchMapRequest request) {
    return MapUpdate.fetch(
            request, page -> completedFuture(call(AdminGrpc.getWatchMapMethod(), page)))
        .join();
  }

  static List<ShardLocation> shardsIn(MapUpdate news) {
    return news.pages().stream()
        .flatMap(page -> MapPages.unpack(page).getShardsList().stream())
        .toList();
  }

  /** The shard of "t" that holds the key. */
  ShardLocation shardAt(String key) {
    return shardsIn(map("t")).stream()
        .filter(shard -> shard.getRange().getStart().toStringUtf8().compareTo(key) <= 0)
        .toList()
        .getLast();
  }

  SimulatedServer ownerOf(String key) {
    long incarnation = shardAt(key).getIncarnation();
    String name =
        status().getServersList().stream()
            .filter(server -> server.getIncarnation() == incarnation)
            .findAny()
            .orElseThrow()
            .getName();
    return servers.get(Integer.parseInt(name.substring(1)));
  }

  SimulatedServer otherThan(SimulatedServer server) {
    return servers.get((servers.indexOf(server) + 1) % servers.size());
  }

  ClusterImage image() {
    return active().coordinator().image().join();
  }

  void sleep(Duration duration) throws InterruptedException {
    simulation.driver().sleep(duration);
  }

  /** Waits for something, and says how long that took. */
  Duration await(String what, BooleanSupplier condition) throws InterruptedException {
    Duration start = simulation.elapsed();
    while (!condition.getAsBoolean()) {
      assertThat(simulation.elapsed().minus(start)).as("until " + what).isLessThan(PATIENCE);
      sleep(Duration.ofMillis(20));
    }
    return simulation.elapsed().minus(start);
  }

  /** Waits until this many servers have been recovered, and no shard is offline. */
  Duration awaitRecovered(int count) throws InterruptedException {
    return await(
        count + " servers are recovered",
        () -> {
          ClusterStatus status = status();
          return status.getOfflineShards() == 0
              && status.getRecoveriesList().stream().filter(it -> it.getOpenedMicros() > 0).count()
                  >= count;
        });
  }

  private boolean isAtRest() {
    ClusterStatus status = status();
    return status.getOfflineShards() == 0
        && status.getRunningOperations() + status.getQueuedOperations() == 0
        && world.shardsServed() == status.getShards();
  }

  private void settle() throws InterruptedException {
    var latest = new AtomicReference<ClusterImage>();
    // The cluster may begin a move of its own just before the image is taken.
    await(
        "everything serves",
        () -> {
          if (!isAtRest()) {
            return false;
          }
          latest.set(image());
          return isAtRest();
        });
    ClusterImage image = Objects.requireNonNull(latest.get());
    world.check();
    assertThat(Invariants.violations(image)).isEmpty();
    assertThat(Invariants.leftovers(image)).isEmpty();
    var named = new HashSet<>(image.namedFiles());
    image.snapshots().stream()
        .flatMap(new ManifestFiles(storage)::partsOf)
        .flatMap(SnapshotPart::paths)
        .forEach(named::add);
    assertThat(named)
        .allMatch(
            it ->
                world.paths().contains(it)
                    || storage.list(it, "", 1).contains(new StoragePath(it)));
  }

  private Member launchCoordinator(int index) throws Exception {
    return launchCoordinator(addresses.get(index), "r" + index % RACKS);
  }

  private Member launchCoordinator(Address address, String rack) throws Exception {
    return launchCoordinator(CoordinatorSettings.of(address.host(), rack, address));
  }

  private Member launchCoordinator(CoordinatorSettings settings) throws Exception {
    SimulatedNode node = simulation.node(settings.listen().host());
    MemoryStorage own = storage.connect(node);
    own.inject(Faults.random(node, STORAGE_LATENCY, 0));
    var shared = new WorldStorage(world, own);
    var environment = new SlowCore(node);
    return new Member(
        node,
        environment,
        own,
        node.call(() -> Coordinator.start(settings, environment, node.network(), shared)));
  }

  private SimulatedServer launchServer(int index) {
    SimulatedNode node = simulation.node("s" + index);
    node.network().bindTo(storage.clusterId()); // as a real server does before it joins
    return new SimulatedServer(world, node, "r" + index % RACKS, addresses);
  }
}
