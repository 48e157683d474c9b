package io.refloat.drill.simulated;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.MethodDescriptor;
import io.refloat.client.ClientOptions;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import io.refloat.coordinator.Coordinator;
import io.refloat.coordinator.CoordinatorSettings;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.control.MembershipGrpc;
import io.refloat.server.ServerIdentity;
import io.refloat.server.ServerSettings;
import io.refloat.server.StorageServer;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import io.refloat.storage.memory.MemoryStorage;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A server treats a coordinator that it has learned of like one that it was given. */
class LearnedCoordinatorTest {
  private static final Address OLD = new Address("old", 1);
  private static final Address NEW = new Address("new", 1);

  /** The storage shows no clocks, as with HDFS, and the client shares the server's machine. */
  @Test
  void itIsAskedToConfirmTheTimeOfARead() {
    Simulation.run(
        1,
        simulation -> {
          var cluster = new Cluster(simulation);
          SimulatedNode node = simulation.node("server");
          var options = ClientOptions.DEFAULT.withTimeout(ofSeconds(20));
          var client = RefloatClient.connect(List.of(OLD), options, node.network(), node);
          var family = Family.named("f").withMaxAge(ofHours(1));
          client.admin().run(OperationRequest.createTable("t", List.of(family), List.of()));
          Table table = client.table("t");
          table.write(RowChange.of("r").put("f", "q", "v"));

          cluster.replaceTheCoordinator();

          cluster.network.askedForTheirClocks.clear();
          assertThat(table.get("r")).isPresent();
          assertThat(cluster.network.askedForTheirClocks).contains(NEW);
        });
  }

  @Test
  void itsHeartbeatsWaitBehindNoRequests() {
    Simulation.run(
        1,
        simulation -> {
          var cluster = new Cluster(simulation);

          cluster.replaceTheCoordinator();

          assertThat(cluster.network.calledOnControlLoop).containsExactlyInAnyOrder(OLD, NEW);
        });
  }

  private static final class Cluster {
    final Spy network;
    private final Simulation simulation;
    private final MemoryStorage storage;
    private final SimulatedNode old;

    Cluster(Simulation simulation) throws Exception {
      this.simulation = simulation;
      storage = new MemoryStorage(simulation.node("storage"));
      old = startCoordinator(OLD);
      SimulatedNode node = simulation.node("server");
      network = new Spy(node.network());
      var identity = new ServerIdentity("server", "r0", new Address("server", 1));
      var settings = ServerSettings.of(identity, List.of(OLD)).withHeap(SimulatedStore.HEAP_BYTES);
      node.call(() -> StorageServer.start(settings, node, network, storage.connect(node)));
      simulation.driver().sleep(ofSeconds(5));
    }

    void replaceTheCoordinator() throws Exception {
      startCoordinator(NEW);
      simulation.driver().sleep(ofSeconds(15));
      simulation.links().isolate(OLD.host());
      old.kill();
      simulation.driver().sleep(ofSeconds(30));
    }

    private SimulatedNode startCoordinator(Address address) throws Exception {
      SimulatedNode node = simulation.node(address.host());
      var settings = CoordinatorSettings.of(address.host(), address.host(), address);
      node.call(() -> Coordinator.start(settings, node, node.network(), storage.connect(node)));
      return node;
    }
  }

  /** A connection's thread is chosen at its first call. */
  private static final class Spy extends ForwardingNetwork {
    final Set<Address> calledOnControlLoop = new HashSet<>();
    final Set<Address> askedForTheirClocks = new HashSet<>();
    private final Set<Address> named = new HashSet<>();
    private final Set<Address> called = new HashSet<>();

    Spy(Network network) {
      super(network);
    }

    @Override
    public void useControlLoopFor(Address peer) {
      named.add(peer);
    }

    @Override
    public <Q, R> CompletableFuture<R> call(
        Address to, MethodDescriptor<Q, R> method, Q request, Duration timeout) {
      if (called.add(to) && named.contains(to)) {
        calledOnControlLoop.add(to);
      }
      if (method.equals(MembershipGrpc.getWitnessMethod())) {
        askedForTheirClocks.add(to);
      }
      return network.call(to, method, request, timeout);
    }
  }
}
