package io.refloat.drill.simulated.files;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.coordinator.Coordinator;
import io.refloat.coordinator.CoordinatorSettings;
import io.refloat.drill.clients.DrillClients;
import io.refloat.environment.Timeouts;
import io.refloat.protocol.Address;
import io.refloat.protocol.admin.ClusterStatus;
import io.refloat.protocol.admin.Recovery;
import io.refloat.protocol.admin.ServerStatus;
import io.refloat.server.ServerIdentity;
import io.refloat.server.ServerSettings;
import io.refloat.server.StorageServer;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * A whole store in five racks, each with two machines that have a server and a file node. A server
 * has its machine's name. Racks 1 to 3 also have a coordinator.
 */
final class RackedCluster {
  static final int RACKS = 5;
  private static final int SERVERS = 2 * RACKS;
  static final int PORT = 7_000;
  static final List<Address> COORDINATORS =
      Stream.of(1, 2, 3).map(it -> new Address("coordinator-" + it, PORT)).toList();

  final Simulation simulation;
  final List<StorageHost> coordinators = new ArrayList<>();
  final List<StorageHost> servers = new ArrayList<>();
  final SimulatedFileService files;
  final RefloatClient client;
  private long increments;

  interface Script {
    void run(RackedCluster cluster) throws Exception;
  }

  private RackedCluster(Simulation simulation, int zones, Path scratch) {
    this.simulation = simulation;
    var knobs =
        new FileServiceKnobs(
            zones == 0 ? RACKS : zones,
            SERVERS,
            RACKS,
            Duration.ofMillis(1),
            Duration.ofMinutes(1),
            Duration.ZERO,
            1,
            Timeouts.DEFAULT,
            zones);
    files = new SimulatedFileService(simulation, knobs, scratch);
    SimulatedNode driver = simulation.driver();
    client = RefloatClient.connect(COORDINATORS, DrillClients.OPTIONS, driver.network(), driver);
  }

  /** Afterwards every shard must serve, with each increment applied once. */
  static void run(
      long seed, Path scratch, UnaryOperator<CoordinatorSettings> adjust, Script script) {
    run(seed, 0, scratch, adjust, script);
  }

  /** Unless {@code zones} is 0, the machines stand in so many zones of one rack each. */
  static void run(
      long seed,
      int zones,
      Path scratch,
      UnaryOperator<CoordinatorSettings> adjust,
      Script script) {
    Simulation.run(
        seed,
        simulation -> {
          var cluster = new RackedCluster(simulation, zones, scratch);
          try {
            cluster.start(adjust);
            script.run(cluster);
            cluster.incrementEveryShard();
          } finally {
            cluster.files.release();
          }
        });
  }

  private void start(UnaryOperator<CoordinatorSettings> adjust) throws InterruptedException {
    files.start();
    for (Address at : COORDINATORS) {
      String rack = files.fileNodes.get(coordinators.size()).rack;
      var settings = adjust.apply(CoordinatorSettings.of(at.host(), rack, at));
      coordinators.add(
          start(
              at.host(),
              rack,
              it -> Coordinator.start(settings, it, it.network(), files.connect(it))));
    }
    for (StorageHost machine : files.fileNodes) {
      var identity =
          new ServerIdentity(machine.name, machine.rack, new Address(machine.name, PORT));
      var settings = ServerSettings.of(identity, COORDINATORS).withHeap(64 << 20);
      servers.add(
          start(
              machine.name,
              machine.rack,
              it -> StorageServer.start(settings, it, it.network(), files.connect(it))));
    }
    awaitAllLive();
    var splits = OperationRequest.evenHexSplits(SERVERS);
    client.admin().run(OperationRequest.createTable("t", List.of(Family.named("f")), splits));
    incrementEveryShard();
    sleep(3_000);
  }

  private StorageHost start(String name, String rack, Consumer<SimulatedNode> program) {
    var host =
        new StorageHost(simulation, name, rack) {
          @Override
          Runnable programOf(SimulatedNode fresh) {
            return () -> program.accept(fresh);
          }
        };
    host.start();
    return host;
  }

  List<StorageHost> all() {
    return Stream.of(files.hosts(), coordinators, servers).flatMap(List::stream).toList();
  }

  List<StorageHost> rack(String name) {
    return all().stream().filter(it -> it.rack.equals(name)).toList();
  }

  List<StorageHost> machine(String name) {
    return all().stream().filter(it -> it.name.equals(name)).toList();
  }

  StorageHost activeCoordinator() {
    return coordinators.stream()
        .filter(it -> it.process().metrics().value("refloat_coordinator_active") == 1)
        .findAny()
        .orElseThrow();
  }

  static void pause(List<StorageHost> hosts) {
    hosts.forEach(it -> it.process().pause());
  }

  void pauseFor(List<StorageHost> hosts, int millis) throws InterruptedException {
    pause(hosts);
    sleep(millis);
    hosts.forEach(it -> it.process().resume());
  }

  void cutFor(List<StorageHost> hosts, int millis) throws InterruptedException {
    hosts.forEach(it -> simulation.links().isolate(it.name));
    sleep(millis);
    simulation.links().heal();
  }

  void incrementEveryShard() {
    increments++;
    for (int digit = 0; digit < 16; digit++) {
      ByteString row = ByteString.copyFromUtf8(Integer.toHexString(digit) + "8");
      assertThat(client.table("t").increment(row, "f", ByteString.EMPTY, 1)).isEqualTo(increments);
    }
  }

  ClusterStatus status() {
    return client.admin().status();
  }

  /** A name for each eviction so far. */
  List<String> evicted() {
    return status().getRecoveriesList().stream().map(Recovery::getServer).toList();
  }

  /** Says how many milliseconds it took until there had been so many evictions. */
  long awaitEvictions(int count) throws InterruptedException {
    return await("they are evicted", () -> evicted().size() >= count);
  }

  void awaitAllLive() throws InterruptedException {
    await(
        "all servers are live",
        () ->
            status().getServersList().stream()
                    .filter(it -> it.getState() == ServerStatus.State.LIVE)
                    .count()
                == SERVERS);
  }

  void sleep(int millis) throws InterruptedException {
    simulation.driver().sleep(Duration.ofMillis(millis));
  }

  private long await(String what, BooleanSupplier condition) throws InterruptedException {
    Duration start = simulation.elapsed();
    simulation.await(what, Duration.ofMinutes(1), condition);
    return simulation.elapsed().minus(start).toMillis();
  }
}
