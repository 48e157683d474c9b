package io.refloat.drill.simulated;

import static java.time.Duration.ofSeconds;

import com.google.protobuf.ByteString;
import io.refloat.client.ClientOptions;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.Table;
import io.refloat.coordinator.Coordinator;
import io.refloat.coordinator.CoordinatorSettings;
import io.refloat.environment.ClusterVersion;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.server.ServerIdentity;
import io.refloat.server.ServerSettings;
import io.refloat.server.StorageServer;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import io.refloat.storage.memory.Faults;
import io.refloat.storage.memory.MemoryStorage;
import java.util.List;
import java.util.function.UnaryOperator;

/** Storage in memory, on which a test starts the nodes that it wants, with lists of its choice. */
final class BareCluster {
  final MemoryStorage storage;
  private final Simulation simulation;

  interface Script {
    void run(BareCluster cluster, Simulation simulation) throws Exception;
  }

  private BareCluster(Simulation simulation) {
    this.simulation = simulation;
    storage = new MemoryStorage(simulation.node("storage"));
  }

  static void run(Script script) {
    Simulation.run(1, simulation -> script.run(new BareCluster(simulation), simulation));
  }

  /** Returns once it has had the time to take over, or to become known as a standby. */
  SimulatedNode startCoordinator(Address address, ClusterVersion firstVersion) throws Exception {
    SimulatedNode node = simulation.node(address.host());
    var settings =
        CoordinatorSettings.of(address.host(), address.host(), address)
            .withFirstVersion(firstVersion);
    node.call(() -> Coordinator.start(settings, node, node.network(), storage.connect(node)));
    simulation.driver().sleep(ofSeconds(15));
    return node;
  }

  SimulatedNode startServer(String name, List<Address> coordinators) throws Exception {
    return startServer(name, coordinators, it -> it, Faults.NONE);
  }

  SimulatedNode startServer(
      String name, List<Address> coordinators, UnaryOperator<ServerSettings> adjust, Faults faults)
      throws Exception {
    SimulatedNode node = simulation.node(name);
    var identity = new ServerIdentity(name, name, new Address(name, 1));
    var settings =
        adjust.apply(ServerSettings.of(identity, coordinators).withHeap(SimulatedStore.HEAP_BYTES));
    node.call(
        () -> {
          MemoryStorage own = storage.connect(node);
          own.inject(faults);
          return StorageServer.start(settings, node, node.network(), own);
        });
    simulation.driver().sleep(ofSeconds(5));
    return node;
  }

  /** A client on a machine of its own, which waits for as long as a shard may be offline. */
  RefloatClient connect(String host, List<Address> coordinators) {
    SimulatedNode node = simulation.node(host);
    return connect(node, node.network(), coordinators);
  }

  RefloatClient connect(SimulatedNode node, Network network, List<Address> coordinators) {
    var options = ClientOptions.DEFAULT.withTimeout(ofSeconds(70));
    return RefloatClient.connect(coordinators, options, network, node);
  }

  static Table create(RefloatClient client, String table, List<ByteString> splits) {
    client.admin().run(OperationRequest.createTable(table, List.of(Family.named("f")), splits));
    return client.table(table);
  }
}
