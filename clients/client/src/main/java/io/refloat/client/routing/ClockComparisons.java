package io.refloat.client.routing;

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
  private volatile boolean closed;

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

  void close() {
    closed = true;
  }

  private void begin(Object node, Function<CompareRequest, CompletableFuture<NodeReading>> call) {
    if (nodes.add(node)) {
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
    Network.withoutThrowing(() -> call.apply(request))
        .whenComplete(
            (reading, failure) -> {
              if (reading == null || reading.getProcess() == 0 || closed) {
                nodes.remove(node);
              } else {
                show(node, call, reading);
              }
            });
  }
}
