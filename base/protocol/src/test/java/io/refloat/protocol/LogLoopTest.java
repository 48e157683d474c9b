package io.refloat.protocol;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.environment.Environment;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.admin.LocateReply;
import io.refloat.protocol.admin.LocateRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogLoopTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  /** More than there are loops, also beside the connections that other tests have left. */
  private static final int CLIENTS = 4 * Runtime.getRuntime().availableProcessors() + 16;

  /** A coordinator's log must not wait behind thousands of clients that fetch the map. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLogSharesItsThreadWithClientsOnlyIfItIsThereForThem(boolean isForClients) {
    Set<Thread> forClients = ConcurrentHashMap.newKeySet();
    var routes =
        new Routes()
            .add(
                AdminGrpc.getLocateMethod(),
                request -> {
                  forClients.add(Thread.currentThread());
                  return completedFuture(LocateReply.getDefaultInstance());
                });
    var clients = new ArrayList<GrpcNetwork>();
    try (var node = new GrpcNetwork()) {
      node.usePortLoops();
      if (isForClients) {
        node.runLogBesideClients();
      }
      try (Network.Listener port = node.listen(new Address("127.0.0.1", 0), routes)) {
        while (clients.size() < CLIENTS) {
          var client = new GrpcNetwork();
          clients.add(client);
          var request = LocateRequest.getDefaultInstance();
          client.call(port.address(), AdminGrpc.getLocateMethod(), request, PATIENCE).join();
        }
      } finally {
        clients.forEach(GrpcNetwork::close);
      }
      Thread ofLog =
          CompletableFuture.supplyAsync(Thread::currentThread, node.logLoop(Environment.system()))
              .join();

      assertThat(forClients.contains(ofLog)).isEqualTo(isForClients);
    }
  }
}
