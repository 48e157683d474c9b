package io.refloat.client.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.refloat.environment.ClusterVersion;
import io.refloat.environment.Environment;
import io.refloat.environment.Feature;
import io.refloat.environment.VersionGate;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.data.Origin;
import io.refloat.protocol.data.Progress;
import io.refloat.protocol.security.Proxies;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Makes the calls to servers, and takes in what each reply says of its server and the cluster. The
 * futures fail rather than throw. For any thread.
 */
final class ServerCalls {
  private final Network network;
  private final Environment environment;
  private final ServerClockReadings clocks;
  private final ClockComparisons comparisons;
  private final Receipts receipts;
  private final Origin origin;

  ServerCalls(
      Network network,
      Environment environment,
      ClockComparisons comparisons,
      Receipts receipts,
      Origin origin) {
    this.origin = origin;
    this.network = network;
    this.environment = environment;
    this.comparisons = comparisons;
    this.receipts = receipts;
    clocks = new ServerClockReadings(environment);
  }

  CompletableFuture<RequestKind.Reply> send(RequestKind kind, RequestKind.Batch batch) {
    boolean hidesCaller = kind == RequestKind.SCAN && !scansNameCallers() && hasCaller(batch);
    CompletableFuture<RequestKind.Reply> reply =
        call(batch.server(), batch.attempts(), () -> kind.send(network, batch, clocks, origin));
    // Only a reply tells that servers take a scan's origin. This one passed its caller's rules by.
    return hidesCaller
        ? reply.thenCompose(it -> scansNameCallers() ? send(kind, batch) : completedFuture(it))
        : reply;
  }

  private boolean scansNameCallers() {
    return network.version().allows(Feature.SCAN_ORIGINS);
  }

  private boolean hasCaller(RequestKind.Batch batch) {
    Origin.Builder own = batch.originWith(origin);
    return !own.getCaller().isEmpty() || !own.getOnBehalfOf().equals(Proxies.ITSELF);
  }

  /** No request relies on the calls that are out to this server. */
  void disregard(Address server) {
    network.disregardCallsTo(server);
  }

  /** Asks for the part of a reply that follows {@code last}. */
  CompletableFuture<RequestKind.Reply> redeem(
      ServerBatcher.Call call, Address server, RequestKind.Reply last) {
    long ticket = last.progress().getTicket();
    return call(server, call.attempts(), () -> call.kind().redeem(network, server, ticket));
  }

  private CompletableFuture<RequestKind.Reply> call(
      Address server, List<Attempt> attempts, Supplier<CompletableFuture<RequestKind.Reply>> call) {
    return Network.withoutThrowing(call)
        .thenCompose(reply -> receipts.check(server, attempts, reply))
        .thenApply(reply -> takeNews(server, reply));
  }

  private RequestKind.Reply takeNews(Address server, RequestKind.Reply reply) {
    Progress progress = reply.progress();
    if (progress.getIsAlone()) {
      comparisons.beginWith(server);
    }
    VersionGate version = network.version();
    int usable = Math.min(progress.getClusterVersion(), version.supported().newest().number());
    if (usable > version.activeAtLeast().number()) {
      version.learn(new ClusterVersion(usable));
    }
    clocks.heardClusterTime(reply.timeMicros());
    reply.clock().ifPresent(reading -> clocks.heard(server, reading, environment.nanos()));
    return reply;
  }
}
