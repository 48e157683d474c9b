package io.refloat.drill.simulated;

import static java.util.Objects.requireNonNull;

import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.refloat.client.ClientOptions;
import io.refloat.client.RefloatClient;
import io.refloat.coordinator.Coordinator;
import io.refloat.coordinator.CoordinatorSettings;
import io.refloat.environment.TimeSteps;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.control.ClusterTime;
import io.refloat.protocol.control.CommandRequest;
import io.refloat.protocol.control.HeartbeatReply;
import io.refloat.protocol.control.HeartbeatRequest;
import io.refloat.protocol.control.HostingGrpc;
import io.refloat.protocol.control.JoinReply;
import io.refloat.server.ServerIdentity;
import io.refloat.server.ServerSettings;
import io.refloat.server.StorageServer;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import io.refloat.storage.ClockReading;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StoragePath;
import io.refloat.storage.memory.Faults;
import io.refloat.storage.memory.MemoryStorage;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster of machines with the shipped settings, each with one wall clock and a server. The first
 * two also have a coordinator.
 */
final class Machines {
  private static final String RACK = "rack";
  private static final int COORDINATOR_PORT = 1;
  private static final int SERVER_PORT = 2;

  final List<Machine> all;
  final RefloatClient client;
  boolean loseRepliesToHeartbeats;
  Predicate<CommandRequest> lostCommands = _ -> false;
  boolean loseHeartbeats;

  /** The first lost heartbeat of each server. Running one delivers it after all, as TCP may. */
  final Map<SimulatedNode, Runnable> lateHeartbeats = new HashMap<>();

  boolean loseQuestionsToWitnesses;
  boolean storageShowsItsClock;
  long mostColdStartsTold;
  Faults faultsOfStorage = Faults.NONE;
  private final Simulation simulation;
  private final MemoryStorage storage;
  private final List<Address> coordinators;

  /** Starts them all. */
  Machines(Simulation simulation, int count) {
    this.simulation = simulation;
    storage = new MemoryStorage(simulation.node("storage"));
    all = IntStream.rangeClosed(1, count).mapToObj(i -> new Machine("machine-" + i)).toList();
    coordinators = all.stream().limit(2).map(it -> new Address(it.host, COORDINATOR_PORT)).toList();
    SimulatedNode driver = simulation.driver();
    var options = ClientOptions.DEFAULT.withTimeout(Duration.ofSeconds(60));
    client = RefloatClient.connect(coordinators, options, driver.network(), driver);
    all.forEach(Machine::start);
  }

  /** What a coordinator of cluster version 3 left in storage as it began a cold start. */
  void closeMarks() {
    storageOf(simulation.driver())
        .fenceLog(new StoragePath(StorageLayout.COLD_STARTS + (mostColdStartsTold + 1)));
  }

  private MemoryStorage storageOf(SimulatedNode node) {
    MemoryStorage client = storage.connect(node);
    client.inject(
        (call, name) -> {
          Duration delay = simulation.links().delayOf(node.host());
          return delay.isZero()
              ? faultsOfStorage.fateOf(call, name)
              : new Faults.Fate.Succeed(delay, delay);
        });
    return client;
  }

  private SharedStorage storageWithClock(SimulatedNode node) {
    MemoryStorage client = storageOf(node);
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (storageShowsItsClock && method.getName().equals("readClocks")) {
            @SuppressWarnings("unchecked")
            var each = (Consumer<ClockReading>) arguments[0];
            long wall = simulation.driver().wallMicros();
            each.accept(new ClockReading("storage", "storage", RACK, wall, node.nanos()));
          }
          try {
            return method.invoke(client, arguments);
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        };
    Class<?>[] faces = {SharedStorage.class};
    return (SharedStorage) Proxy.newProxyInstance(getClass().getClassLoader(), faces, handler);
  }

  private void noteColdStarts(Object reply) {
    ClusterTime time =
        switch (reply) {
          case HeartbeatReply it -> it.getTime();
          case JoinReply it -> it.getTime();
          default -> ClusterTime.getDefaultInstance();
        };
    long told = TimeSteps.coldStartsIn(time.getSteps().getCount());
    mostColdStartsTold = Math.max(mostColdStartsTold, told);
  }

  private Network networkOf(SimulatedNode node) {
    return new ForwardingNetwork(node.network()) {
      @Override
      public <Q, R> CompletableFuture<R> call(
          Address to, MethodDescriptor<Q, R> method, Q request, Duration timeout) {
        if (request instanceof CommandRequest command && lostCommands.test(command)) {
          return CompletableFuture.failedFuture(Status.DEADLINE_EXCEEDED.asRuntimeException());
        }
        if (loseHeartbeats && request instanceof HeartbeatRequest) {
          lateHeartbeats.putIfAbsent(
              node, () -> simulation.driver().network().call(to, method, request, timeout));
          return new CompletableFuture<>();
        }
        if (loseQuestionsToWitnesses && method.equals(HostingGrpc.getWitnessMethod())) {
          return new CompletableFuture<>();
        }
        CompletableFuture<R> reply = network.call(to, method, request, timeout);
        reply.thenAccept(Machines.this::noteColdStarts);
        return loseRepliesToHeartbeats && request instanceof HeartbeatRequest
            ? new CompletableFuture<>()
            : reply;
      }
    };
  }

  final class Machine {
    private final String host;
    private @Nullable SimulatedNode coordinator;
    private @Nullable SimulatedNode server;
    private Duration error = Duration.ZERO;

    private Machine(String host) {
      this.host = host;
    }

    /** Does nothing if it is up. */
    void start() {
      if (server != null) {
        return;
      }
      startServer();
      if (coordinators.contains(new Address(host, COORDINATOR_PORT))) {
        startCoordinator();
      }
    }

    void restartServer() {
      server().kill();
      startServer();
    }

    private void startServer() {
      server = startServer(host, SERVER_PORT);
    }

    /** The caller ends it. */
    SimulatedNode startSecondServer() {
      return startServer(host + "-b", SERVER_PORT + 1);
    }

    private SimulatedNode startServer(String name, int port) {
      var identity = new ServerIdentity(name, RACK, new Address(host, port));
      var settings = ServerSettings.of(identity, coordinators).withHeap(SimulatedStore.HEAP_BYTES);
      SimulatedNode node = boot();
      node.start(
          "main",
          () -> StorageServer.start(settings, node, networkOf(node), storageWithClock(node)));
      return node;
    }

    SimulatedNode server() {
      return requireNonNull(server);
    }

    SimulatedNode coordinator() {
      return requireNonNull(coordinator);
    }

    /** Those that have not been killed. */
    List<SimulatedNode> processes() {
      return Stream.concat(Stream.ofNullable(coordinator), Stream.ofNullable(server)).toList();
    }

    /** Starts whichever of its processes have been killed. */
    void restore() {
      if (server == null) {
        startServer();
      }
      if (coordinator == null && coordinators.contains(new Address(host, COORDINATOR_PORT))) {
        startCoordinator();
      }
    }

    void killCoordinator() {
      Stream.ofNullable(coordinator).forEach(SimulatedNode::kill);
      coordinator = null;
    }

    /** Stops its server and that server's clocks, and waits for as long. */
    void suspendServer(Duration length) throws InterruptedException {
      Stream.ofNullable(server).forEach(SimulatedNode::suspend);
      simulation.driver().sleep(length);
      Stream.ofNullable(server).forEach(SimulatedNode::resume);
    }

    void cutPower() {
      killCoordinator();
      Stream.ofNullable(server).forEach(SimulatedNode::kill);
      server = null;
    }

    /** It lasts through a power cut. */
    void setClockError(Duration next) {
      processes().forEach(node -> node.jumpClock(next.minus(error)));
      error = next;
    }

    boolean showsTheTime() {
      return server != null && error.isZero();
    }

    void startCoordinator() {
      var settings = CoordinatorSettings.of(host, RACK, new Address(host, COORDINATOR_PORT));
      SimulatedNode node = boot();
      coordinator = node;
      node.start(
          "main", () -> Coordinator.start(settings, node, networkOf(node), storageWithClock(node)));
    }

    private SimulatedNode boot() {
      SimulatedNode node = simulation.node(host);
      node.jumpClock(error);
      return node;
    }

    @Override
    public String toString() {
      return host;
    }
  }
}
