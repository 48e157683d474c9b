package io.refloat.drill.fleet;

import io.refloat.drill.WaitTimes;
import io.refloat.environment.Environment;
import io.refloat.protocol.ActiveCoordinator;
import io.refloat.protocol.Address;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.Network;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.admin.ListTablesRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Asks a small question every few milliseconds, answered or not. Each passes through the
 * coordinator's core and waits for its log, so whatever holds up either shows.
 */
final class Queries implements AutoCloseable {
  private static final Duration EVERY = Duration.ofMillis(5);
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final Environment environment = Environment.system();
  private final Network network = new GrpcNetwork();
  private final ActiveCoordinator coordinator;
  private List<CompletableFuture<Duration>> waits = new ArrayList<>();
  private volatile boolean closed;

  Queries(List<Address> coordinators) {
    coordinator = new ActiveCoordinator(coordinators, network, environment);
    ask();
  }

  /** The waits of those asked since the last call. Throws if one got no answer. */
  WaitTimes lately() {
    var times = new WaitTimes();
    takeWaits().forEach(wait -> times.record(wait.join()));
    return times;
  }

  @Override
  public void close() {
    closed = true;
    network.close();
  }

  private synchronized List<CompletableFuture<Duration>> takeWaits() {
    List<CompletableFuture<Duration>> taken = waits;
    waits = new ArrayList<>();
    return taken;
  }

  private synchronized void ask() {
    if (closed) {
      return;
    }
    long start = environment.nanos();
    waits.add(
        coordinator
            .call(AdminGrpc.getListTablesMethod(), ListTablesRequest.getDefaultInstance(), TIMEOUT)
            .thenApply(_ -> environment.since(start)));
    environment.after(EVERY, this::ask);
  }
}
