package io.refloat.coordinator.access;

import static io.refloat.protocol.security.Grants.EVERY_TABLE;

import com.google.common.base.Ascii;
import com.google.protobuf.Message;
import io.grpc.MethodDescriptor;
import io.refloat.protocol.Limits;
import io.refloat.protocol.access.Level;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.admin.CutShardRequest;
import io.refloat.protocol.admin.GetOperationRequest;
import io.refloat.protocol.admin.ListOperationsReply;
import io.refloat.protocol.admin.ListOperationsRequest;
import io.refloat.protocol.admin.ListShardSizesRequest;
import io.refloat.protocol.admin.ListSnapshotsReply;
import io.refloat.protocol.admin.ListTablesReply;
import io.refloat.protocol.admin.ListTablesRequest;
import io.refloat.protocol.admin.Operation;
import io.refloat.protocol.admin.WatchMapRequest;
import io.refloat.protocol.bulkload.StagingGrpc;
import io.refloat.protocol.clock.ClientClocksGrpc;
import io.refloat.protocol.inspection.InspectionGrpc;
import io.refloat.protocol.security.AccessPolicy;
import io.refloat.protocol.security.AccessRole;
import io.refloat.protocol.security.KeyRedaction;
import io.refloat.protocol.security.Proxies;
import io.refloat.protocol.security.Rights;
import io.refloat.protocol.tenants.GetRulesReply;
import io.refloat.protocol.tenants.TenantsGrpc;
import io.refloat.protocol.usage.Top;
import io.refloat.protocol.usage.TopLine;
import io.refloat.protocol.usage.UsageGrpc;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * What each call to the coordinator needs of a caller that grants bind, and what it is shown. A
 * call that has no rule here is refused to such a caller. The names, sizes and load of tables are
 * no secret, since every role may monitor. Their keys are.
 */
public final class CallRules {
  private static final Map<String, Rule<?, ?>> RULES = new HashMap<>();

  /** Runs on the thread that was handed the call. */
  private interface Rule<Q, R> {
    CompletableFuture<R> answer(
        Rights rights, Q request, Function<Q, CompletableFuture<R>> handler);
  }

  static {
    // These concern no table.
    add(AdminGrpc.getGetTimeMethod(), unchecked());
    add(AdminGrpc.getGetUpgradeStatusMethod(), unchecked());
    add(AdminGrpc.getCheckReceiptsMethod(), unchecked());
    add(ClientClocksGrpc.getCompareMethod(), unchecked());

    // Their handlers ask, since the answer rests on the state or is for each of many tables.
    add(AdminGrpc.getSubmitMethod(), unchecked());
    add(AdminGrpc.getCancelMethod(), unchecked());
    add(StagingGrpc.getRenewMethod(), unchecked());
    add(AdminGrpc.getWatchMapsMethod(), unchecked());

    add(AdminGrpc.getWatchMapMethod(), reading(WatchMapRequest::getTable));
    add(AdminGrpc.getListShardSizesMethod(), reading(ListShardSizesRequest::getTable));
    add(AdminGrpc.getCutShardMethod(), reading(CutShardRequest::getTable));
    add(
        InspectionGrpc.getFindShardsMethod(),
        reading(it -> it.getOnlyThatTable() ? it.getFrom().getTable() : EVERY_TABLE));

    add(AdminGrpc.getGetStatusMethod(), showing(CallRules::withoutOthersKeys));
    add(InspectionGrpc.getGetOverviewMethod(), showing(CallRules::withoutOthersKeys));
    add(AdminGrpc.getListSnapshotsMethod(), showing(CallRules::snapshots));
    add(TenantsGrpc.getGetRulesMethod(), showing(CallRules::ownGrants));
    add(UsageGrpc.getGetTopMethod(), showing(CallRules::busyRows));
    add(AdminGrpc.getListTablesMethod(), CallRules::listTables);
    add(AdminGrpc.getGetOperationMethod(), CallRules::getOperation);
    add(AdminGrpc.getListOperationsMethod(), CallRules::listOperations);
  }

  private CallRules() {}

  private static <Q, R> void add(MethodDescriptor<Q, R> method, Rule<Q, R> rule) {
    RULES.put(method.getFullMethodName(), rule);
  }

  /** Answers the call that this thread has just been handed, as far as its caller may ask. */
  @SuppressWarnings("unchecked") // a rule has the types of its method
  public static <Q, R> CompletableFuture<R> answer(
      MethodDescriptor<Q, R> method,
      Q request,
      CallerRights callers,
      Function<Q, CompletableFuture<R>> handler) {
    AccessRole needed = AccessPolicy.leastRoleFor(method.getFullMethodName());
    Rights rights =
        needed == AccessRole.NODE ? Rights.ALL : callers.of(Proxies.claimIn((Message) request));
    if (rights.tenant().isEmpty()) {
      return handler.apply(request);
    }
    // The port has seen only the role of a gateway.
    if (!rights.tenant().get().role().includes(needed)) {
      throw rights.denial("needs the role " + needed.label());
    }
    var rule = (Rule<Q, R>) RULES.get(method.getFullMethodName());
    if (rule == null) {
      throw rights.denial(
          "needs the role admin, since " + method.getFullMethodName() + " has no rule for grants");
    }
    return callers.confirmingDenial(() -> rule.answer(rights, request, handler));
  }

  /** A grant may be withdrawn while the call is held. */
  public static <R> CompletableFuture<R> whileReading(
      Rights rights, String table, Supplier<CompletableFuture<R>> call) {
    if (rights.tenant().isEmpty()) {
      return call.get();
    }
    requireReading(rights, table);
    return call.get()
        .thenApply(
            reply -> {
              if (!rights.mayRead(table)) {
                requireReading(rights, table);
              }
              return reply;
            });
  }

  /** What is counted stays in memory, and no table has so long a name. */
  private static void requireReading(Rights rights, String table) {
    rights.require(Level.READ, Ascii.truncate(table, Limits.MAX_NAME_LENGTH + 1, "..."));
  }

  private static <Q, R> Rule<Q, R> unchecked() {
    return (_, request, handler) -> handler.apply(request);
  }

  private static <Q, R> Rule<Q, R> reading(Function<Q, String> table) {
    return (rights, request, handler) ->
        whileReading(rights, table.apply(request), () -> handler.apply(request));
  }

  private static <Q, R> Rule<Q, R> showing(BiFunction<Rights, R, R> shown) {
    return (rights, request, handler) ->
        handler.apply(request).thenApply(reply -> shown.apply(rights, reply));
  }

  private static <R> R withoutOthersKeys(Rights rights, R reply) {
    return rights.mayRead(EVERY_TABLE) ? reply : KeyRedaction.applyTo(reply);
  }

  /** A monitor is shown every list whole, and without its keys. */
  private static boolean isMonitor(Rights rights) {
    return rights.tenant().orElseThrow().role() == AccessRole.MONITOR;
  }

  private static CompletableFuture<ListTablesReply> listTables(
      Rights rights,
      ListTablesRequest request,
      Function<ListTablesRequest, CompletableFuture<ListTablesReply>> handler) {
    if (isMonitor(rights)) {
      return handler.apply(request);
    }
    if (!request.getTable().isEmpty()) {
      requireReading(rights, request.getTable());
    }
    return handler
        .apply(request)
        .thenApply(
            all ->
                all.toBuilder()
                    .clearTables()
                    .addAllTables(
                        kept(all.getTablesList(), it -> rights.mayRead(it.getSchema().getName())))
                    .build());
  }

  private static ListSnapshotsReply snapshots(Rights rights, ListSnapshotsReply page) {
    return isMonitor(rights)
        ? KeyRedaction.applyTo(page)
        : page.toBuilder()
            .clearSnapshots()
            .addAllSnapshots(kept(page.getSnapshotsList(), it -> rights.mayRead(it.getTable())))
            .build();
  }

  private static Top busyRows(Rights rights, Top all) {
    Top.Builder top = all.toBuilder();
    for (TopLine.Builder row : top.getRowsBuilderList()) {
      if (!rights.mayRead(row.getTable())) {
        row.clearKey().clearKeyIsCut().setKeyIsHidden(true);
      }
    }
    return top.build();
  }

  private static GetRulesReply ownGrants(Rights rights, GetRulesReply all) {
    if (isMonitor(rights) || !all.getRules().hasAccess()) {
      return all;
    }
    String caller = rights.tenant().orElseThrow().name();
    var reply = all.toBuilder();
    reply
        .getRulesBuilder()
        .getAccessBuilder()
        .clearGrants()
        .addAllGrants(
            kept(all.getRules().getAccess().getGrantsList(), it -> it.getCaller().equals(caller)));
    return reply.build();
  }

  /**
   * Ids can be guessed, and attending another's operation would let it commit for a caller who has
   * left.
   */
  private static CompletableFuture<Operation> getOperation(
      Rights rights,
      GetOperationRequest request,
      Function<GetOperationRequest, CompletableFuture<Operation>> handler) {
    CompletableFuture<Boolean> attends =
        request.getAttends() && rights.tenant().orElseThrow().role().includes(AccessRole.READ_WRITE)
            ? handler
                .apply(GetOperationRequest.newBuilder().setId(request.getId()).build())
                .thenApply(it -> isOwn(rights, it))
            : CompletableFuture.completedFuture(false);
    return attends
        .thenCompose(it -> handler.apply(request.toBuilder().setAttends(it).build()))
        .thenApply(
            it -> isOwn(rights, it) && !isMonitor(rights) ? it : withoutOthersKeys(rights, it));
  }

  /** An empty page ends the list, so one that has only others' operations is passed over. */
  private static CompletableFuture<ListOperationsReply> listOperations(
      Rights rights,
      ListOperationsRequest request,
      Function<ListOperationsRequest, CompletableFuture<ListOperationsReply>> handler) {
    return handler
        .apply(request)
        .thenCompose(
            page -> {
              if (isMonitor(rights) || rights.mayRead(EVERY_TABLE)) {
                return CompletableFuture.completedFuture(withoutOthersKeys(rights, page));
              }
              List<Operation> all = page.getOperationsList();
              List<Operation> own = kept(all, it -> isOwn(rights, it));
              if (own.isEmpty() && !all.isEmpty() && !request.getLatestEnded()) {
                var rest = request.toBuilder().setAfterId(all.getLast().getId()).clearLimit();
                return listOperations(rights, rest.build(), handler);
              }
              return CompletableFuture.completedFuture(
                  ListOperationsReply.newBuilder().addAllOperations(own).build());
            });
  }

  private static boolean isOwn(Rights rights, Operation operation) {
    return Owners.commands(rights, operation.getSubmitter());
  }

  private static <T> List<T> kept(List<T> all, Predicate<T> isShown) {
    return all.stream().filter(isShown).toList();
  }
}
