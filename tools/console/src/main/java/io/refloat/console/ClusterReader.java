package io.refloat.console;

import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.admin.CancelReply;
import io.refloat.protocol.admin.CancelRequest;
import io.refloat.protocol.admin.GetOperationRequest;
import io.refloat.protocol.admin.GetUpgradeStatusRequest;
import io.refloat.protocol.admin.ListOperationsRequest;
import io.refloat.protocol.admin.ListSnapshotsReply;
import io.refloat.protocol.admin.ListSnapshotsRequest;
import io.refloat.protocol.admin.ListTablesReply;
import io.refloat.protocol.admin.ListTablesRequest;
import io.refloat.protocol.admin.Operation;
import io.refloat.protocol.admin.SubmitReply;
import io.refloat.protocol.admin.SubmitRequest;
import io.refloat.protocol.admin.UpgradeStatus;
import io.refloat.protocol.files.CatalogAdminGrpc;
import io.refloat.protocol.files.CatalogStatus;
import io.refloat.protocol.files.CatalogStatusRequest;
import io.refloat.protocol.files.LocateRequest;
import io.refloat.protocol.inspection.FindShardsReply;
import io.refloat.protocol.inspection.FindShardsRequest;
import io.refloat.protocol.inspection.GetOverviewRequest;
import io.refloat.protocol.inspection.InspectionGrpc;
import io.refloat.protocol.inspection.Overview;
import io.refloat.protocol.inspection.ShardSummary;
import io.refloat.protocol.security.CertificateHolder;
import io.refloat.protocol.security.Grants;
import io.refloat.protocol.security.KeyRedaction;
import io.refloat.protocol.security.Proxies;
import io.refloat.protocol.tenants.GetRulesRequest;
import io.refloat.protocol.tenants.TenantsGrpc;
import io.refloat.protocol.usage.GetTopRequest;
import io.refloat.protocol.usage.Top;
import io.refloat.protocol.usage.UsageGrpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/**
 * All that the console asks of the cluster. Whatever is long is fetched in small pages, one after
 * another, so the core does its own work between them. Every method blocks, and never retries: the
 * page asks again within a second anyway.
 */
final class ClusterReader {
  static final int OPERATIONS_PER_CALL = 250;

  /** The oldest are read first, and those are the ones that hold the locks. */
  static final int MOST_LIVE_OPERATIONS = 25_000;

  private static final int ENDED_OPERATIONS = 1_000;

  private final ConsoleSettings settings;
  private final Supplier<String> activeAddress;
  private final Network network;
  private final ReadCache cache;
  private final boolean showsKeys;

  ClusterReader(
      ConsoleSettings settings,
      Supplier<String> activeAddress,
      Network network,
      ReadCache cache,
      boolean showsKeys) {
    this.showsKeys = showsKeys;
    this.settings = settings;
    this.activeAddress = activeAddress;
    this.network = network;
    this.cache = cache;
  }

  Overview overview() {
    Overview overview =
        call(InspectionGrpc.getGetOverviewMethod(), GetOverviewRequest.getDefaultInstance());
    cache.setRecovering(
        overview.getSuspectServersCount() > 0
            || overview.getStatus().getRecoveriesList().stream()
                .anyMatch(it -> it.getOpenedMicros() == 0));
    return overview;
  }

  /** A coordinator that does not know the call has none. */
  Grants grants() {
    var request = GetRulesRequest.getDefaultInstance();
    return network
        .call(active(), TenantsGrpc.getGetRulesMethod(), request, settings.timeouts().silence())
        .thenApply(reply -> new Grants(reply.getRules().getAccess()))
        .exceptionallyCompose(
            failure ->
                Status.fromThrowable(failure).getCode() == Status.Code.UNIMPLEMENTED
                    ? CompletableFuture.completedFuture(Grants.NONE)
                    : CompletableFuture.failedFuture(failure))
        .join();
  }

  ListTablesReply tables() {
    return call(AdminGrpc.getListTablesMethod(), ListTablesRequest.getDefaultInstance());
  }

  ListSnapshotsReply snapshots(String from) {
    var request = ListSnapshotsRequest.newBuilder().setFromName(from).setLimit(OperationIndex.PAGE);
    return call(AdminGrpc.getListSnapshotsMethod(), request.build());
  }

  /** The coordinator waits for silent nodes, so this call must last longer than the others. */
  UpgradeStatus versions() {
    var request = GetUpgradeStatusRequest.getDefaultInstance();
    return call(AdminGrpc.getGetUpgradeStatusMethod(), request, settings.timeouts().call());
  }

  /** The coordinator hides the keys that the viewer may not see. */
  Top top(int seconds, Optional<CertificateHolder> viewer) {
    var request = GetTopRequest.newBuilder().setSeconds(seconds);
    viewer.ifPresent(it -> request.setOnBehalfOf(Proxies.naming(it)));
    return call(UsageGrpc.getGetTopMethod(), request.build());
  }

  Operation operation(long id) {
    var request = GetOperationRequest.newBuilder().setId(id).build();
    return call(AdminGrpc.getGetOperationMethod(), request);
  }

  /** Every page and search of them shares one reading. */
  OperationIndex liveOperations() {
    return cache.get("live operations", this::readLiveOperations);
  }

  OperationIndex endedOperations() {
    var request =
        ListOperationsRequest.newBuilder().setLatestEnded(true).setLimit(ENDED_OPERATIONS).build();
    List<Operation> ended = call(AdminGrpc.getListOperationsMethod(), request).getOperationsList();
    return new OperationIndex(ended, ended.size() < ENDED_OPERATIONS);
  }

  /**
   * Straight from the catalog's leader, so that it is known even while no coordinator is active.
   */
  CatalogStatus storage() {
    return statusAmong(settings.catalog())
        .or(() -> statusAmong(presentMembers()))
        .orElseThrow(() -> HttpFailure.unavailable("no leader of the catalog answers"));
  }

  private Optional<CatalogStatus> statusAmong(List<Address> members) {
    return firstAnswer(
        members, CatalogAdminGrpc.getStatusMethod(), CatalogStatusRequest.getDefaultInstance());
  }

  /** The leader may have joined since this coordinator was given its list. */
  private List<Address> presentMembers() {
    var request = LocateRequest.getDefaultInstance();
    return firstAnswer(settings.catalog(), CatalogAdminGrpc.getLocateMethod(), request).stream()
        .flatMap(reply -> reply.getMembersList().stream())
        .map(Address::parse)
        .filter(member -> !settings.catalog().contains(member))
        .toList();
  }

  private <Q, R> Optional<R> firstAnswer(
      List<Address> members, MethodDescriptor<Q, R> method, Q request) {
    var first = new CompletableFuture<Optional<R>>();
    var calls = new ArrayList<CompletableFuture<?>>();
    for (Address member : members) {
      calls.add(
          network
              .call(member, method, request, settings.timeouts().stall())
              .thenAccept(reply -> first.complete(Optional.of(reply))));
    }
    CompletableFuture.allOf(calls.toArray(CompletableFuture[]::new))
        .whenComplete((_, _) -> first.complete(Optional.empty()));
    return first.join();
  }

  FindShardsReply shards(FindShardsRequest request, AtomicInteger calls) {
    var found = FindShardsReply.newBuilder().setNext(request.getFrom());
    while (found.hasNext() && found.getShardsCount() < request.getLimit()) {
      calls.incrementAndGet();
      int wanted = request.getLimit() - found.getShardsCount();
      var rest = request.toBuilder().setFrom(found.getNext()).setLimit(wanted).build();
      found.clearNext().mergeFrom(call(InspectionGrpc.getFindShardsMethod(), rest));
    }
    return found.build();
  }

  /** Looks at every shard that the request selects, and keeps the highest in its order. */
  FindShardsReply highestShards(FindShardsRequest request, AtomicInteger calls) {
    var found = FindShardsReply.newBuilder().setNext(request.getFrom());
    while (found.hasNext()) {
      calls.incrementAndGet();
      var rest = request.toBuilder().setFrom(found.getNext()).build();
      found.clearNext().mergeFrom(call(InspectionGrpc.getFindShardsMethod(), rest));
      List<ShardSummary> highest =
          found.getShardsList().stream()
              .sorted(Comparator.comparingLong(ShardSummary::getRank).reversed())
              .limit(request.getLimit())
              .toList();
      found.clearShards().addAllShards(highest);
    }
    return found.build();
  }

  SubmitReply submit(SubmitRequest request) {
    try {
      return call(AdminGrpc.getSubmitMethod(), request);
    } finally {
      cache.clear();
    }
  }

  CancelReply cancel(long id, String caller) {
    try {
      var request = CancelRequest.newBuilder().setId(id).setClaimedCaller(caller).build();
      return call(AdminGrpc.getCancelMethod(), request);
    } finally {
      cache.clear();
    }
  }

  private OperationIndex readLiveOperations(AtomicInteger calls) {
    var live = new ArrayList<Operation>();
    var request =
        ListOperationsRequest.newBuilder().setOnlyLive(true).setLimit(OPERATIONS_PER_CALL);
    while (live.size() < MOST_LIVE_OPERATIONS) {
      calls.incrementAndGet();
      var page = call(AdminGrpc.getListOperationsMethod(), request.build()).getOperationsList();
      if (page.isEmpty()) {
        return new OperationIndex(live, true);
      }
      live.addAll(page);
      request.setAfterId(page.getLast().getId());
    }
    return new OperationIndex(live, false);
  }

  private <Q, R> R call(MethodDescriptor<Q, R> method, Q request) {
    return call(method, request, settings.timeouts().silence());
  }

  private Address active() {
    String active = activeAddress.get();
    if (active.isEmpty()) {
      throw HttpFailure.unavailable("no coordinator is known to have been active yet");
    }
    return Address.parse(active);
  }

  private <Q, R> R call(MethodDescriptor<Q, R> method, Q request, Duration timeout) {
    try {
      R reply = network.call(active(), method, request, timeout).join();
      return showsKeys ? reply : KeyRedaction.applyTo(reply);
    } catch (CompletionException e) {
      throw HttpFailure.ofCall(e);
    }
  }
}
