package io.refloat.client.routing;

import io.refloat.environment.Callbacks;
import io.refloat.environment.Environment;
import io.refloat.environment.Timeouts;
import io.refloat.environment.clock.ProcessClocks;
import io.refloat.protocol.ActiveCoordinator;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.clock.ClientClocksGrpc;
import io.refloat.protocol.clock.CompareRequest;
import io.refloat.protocol.clock.NodeReading;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * Shows this client's clock to each node that says it is alone, for as long as that node asks. A
 * node whose clock runs fast would otherwise expire cells early. For any thread.
 */
final class ClockComparisons {
  private static final Duration TIMEOUT = Timeouts.DEFAULT.giveUp();

  private final ActiveCoordinator coordinator;
  private final Network network;
  private final Environment environment;
  private final long clientId;
  private final Set<Object> nodes = ConcurrentHashMap.newKeySet();

  /** Those that were alone when they last spoke. Guarded by itself. */
  private final Map<Object, Function<CompareRequest, CompletableFuture<NodeReading>>> alone =
      new LinkedHashMap<>();

  private final Set<Showing> showings = ConcurrentHashMap.newKeySet();
  private volatile boolean closed;

  private record Showing(Object node, long caller) {}

  ClockComparisons(
      ActiveCoordinator coordinator, Network network, Environment environment, long clientId) {
    this.coordinator = coordinator;
    this.network = network;
    this.environment = environment;
    this.clientId = clientId;
  }

  void beginWithCoordinator() {
    begin(coordinator, it -> coordinator.call(ClientClocksGrpc.getCompareMethod(), it, TIMEOUT));
  }

  void beginWith(Address server) {
    begin(server, it -> network.call(server, ClientClocksGrpc.getCompareMethod(), it, TIMEOUT));
  }

  /** Shows the wall clock of a proxy's caller once. A node sets the pace by holding the call. */
  void showCallersClock(long caller, long wallMicros) {
    Map<Object, Function<CompareRequest, CompletableFuture<NodeReading>>> calls;
    synchronized (alone) {
      calls = alone.isEmpty() ? Map.of() : new LinkedHashMap<>(alone);
    }
    calls.forEach((node, call) -> showOnce(new Showing(node, caller), call, wallMicros));
  }

  private void showOnce(
      Showing showing, Function<CompareRequest, CompletableFuture<NodeReading>> call, long micros) {
    if (!showings.add(showing)) {
      return;
    }
    var request = CompareRequest.newBuilder().setClient(showing.caller).setMachine(showing.caller);
    Callbacks.whenDone(
        Network.withoutThrowing(() -> call.apply(request.setWallMicros(micros).build())),
        (reading, failure) -> {
          if (reading == null || reading.getProcess() == 0) {
            synchronized (alone) {
              alone.remove(showing.node);
            }
          }
          showings.remove(showing);
        });
  }

  void close() {
    closed = true;
  }

  private void begin(Object node, Function<CompareRequest, CompletableFuture<NodeReading>> call) {
    if (nodes.add(node)) {
      synchronized (alone) {
        alone.put(node, call);
      }
      show(node, call, NodeReading.getDefaultInstance());
    }
  }

  private void show(
      Object node,
      Function<CompareRequest, CompletableFuture<NodeReading>> call,
      NodeReading last) {
    CompareRequest request =
        CompareRequest.newBuilder()
            .setClient(clientId)
            .setMachine(environment.machine())
            .setLast(last)
            .setWallMicros(environment.wallMicros())
            .setMonotonicMicros(ProcessClocks.monotonicMicros(environment))
            .build();
    Callbacks.whenDone(
        Network.withoutThrowing(() -> call.apply(request)),
        (reading, failure) -> {
          if (reading == null || reading.getProcess() == 0 || closed) {
            nodes.remove(node);
          } else {
            show(node, call, reading);
          }
        });
  }
}
