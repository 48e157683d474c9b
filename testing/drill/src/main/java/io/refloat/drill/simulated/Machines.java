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
import io.refloat.storage.LogWriter;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StoragePath;
import io.refloat.storage.memory.Faults;
import io.refloat.storage.memory.MemoryStorage;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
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

  /** Where the file nodes are, whose monotonic clocks can be read. HDFS has none such. */
  enum Storage {
    WITHOUT_CLOCKS,
    ON_OTHER_MACHINES,
    ON_THE_SAME_MACHINES
  }

  final List<Machine> all;
  final RefloatClient client;
  boolean loseRepliesToHeartbeats;
  Predicate<CommandRequest> lostCommands = _ -> false;
  boolean loseHeartbeats;

  /** The first lost heartbeat of each server. Running one delivers it after all, as TCP may. */
  final Map<SimulatedNode, Runnable> lateHeartbeats = new HashMap<>();

  boolean loseQuestionsToWitnesses;
  boolean storageShowsItsClock;
  @Nullable SimulatedNode hearsNoFileNode;
  long mostColdStartsTold;
  Faults faultsOfStorage = Faults.NONE;
  private final Simulation simulation;
  private final MemoryStorage storage;
  private final Storage kindOfStorage;
  private final StorageClocks fileNodes = new StorageClocks(RACK);
  private final List<Address> coordinators;

  /** Starts them all. */
  Machines(Simulation simulation, int count) {
    this(simulation, count, Storage.WITHOUT_CLOCKS);
  }

  Machines(Simulation simulation, int count, Storage kindOfStorage) {
    this.simulation = simulation;
    this.kindOfStorage = kindOfStorage;
    for (int i = 1; kindOfStorage == Storage.ON_OTHER_MACHINES && i <= 3; i++) {
      fileNodes.serveOn(simulation.node("files-" + i));
    }
    storage = new MemoryStorage(simulation.node("storage"));
    all = IntStream.rangeClosed(1, count).mapToObj(i -> new Machine("machine-" + i)).toList();
    coordinators = all.stream().limit(2).map(it -> new Address(it.host, COORDINATOR_PORT)).toList();
    client = clientOn(simulation.driver());
    all.forEach(Machine::start);
  }

  /** What a coordinator of cluster version 3 left in storage as it began a cold start. */
  void closeMarks() {
    storageOf(simulation.driver())
        .fenceLog(new StoragePath(StorageLayout.COLD_STARTS + (mostColdStartsTold + 1)));
  }

  RefloatClient clientOn(SimulatedNode node) {
    return clientOn(node, node.network());
  }

  RefloatClient clientOn(SimulatedNode node, Network network) {
    var options = ClientOptions.DEFAULT.withTimeout(Duration.ofSeconds(60));
    return RefloatClient.connect(coordinators, options, network, node);
  }

  /** It still reaches storage, and clients reach it. */
  void cutFromTheOthers(Machine machine) {
    for (Machine other : all) {
      if (!other.equals(machine)) {
        simulation.links().cut(machine.host, other.host);
        simulation.links().cut(other.host, machine.host);
      }
    }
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
          if (method.getName().equals("readClocks") || method.getName().equals("readEveryClock")) {
            int wanted =
                method.getParameterCount() == 0 ? Integer.MAX_VALUE : (Integer) arguments[0];
            int most = node.equals(hearsNoFileNode) ? 0 : wanted;
            var calls = new ArrayList<>(fileNodes.read(node, most));
            if (storageShowsItsClock) {
              calls.add(
                  CompletableFuture.completedFuture(
                      fileNodes.wallClock(node, simulation.driver())));
            }
            return calls;
          }
          try {
            Object result = method.invoke(client, arguments);
            return result instanceof LogWriter log ? fileNodes.confirming(log, node) : result;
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
    private @Nullable SimulatedNode fileNode;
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
      if (fileNode == null && kindOfStorage == Storage.ON_THE_SAME_MACHINES) {
        fileNode = fileNodes.serveOn(boot());
      }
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
      return Stream.concat(processesOfTheStore().stream(), Stream.ofNullable(fileNode)).toList();
    }

    List<SimulatedNode> processesOfTheStore() {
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
      Stream.ofNullable(fileNode).forEach(SimulatedNode::kill);
      fileNode = null;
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
