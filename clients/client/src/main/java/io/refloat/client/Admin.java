package io.refloat.client;

import com.google.protobuf.ByteString;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.refloat.client.RefloatException.Code;
import io.refloat.client.RefloatException.Effect;
import io.refloat.client.routing.Receipts;
import io.refloat.environment.Callbacks;
import io.refloat.environment.Environment;
import io.refloat.protocol.ActiveCoordinator;
import io.refloat.protocol.MapPages;
import io.refloat.protocol.MapUpdate;
import io.refloat.protocol.RemoteCaller;
import io.refloat.protocol.TooNew;
import io.refloat.protocol.UndoNames;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.admin.CancelReply;
import io.refloat.protocol.admin.CancelRequest;
import io.refloat.protocol.admin.CheckReply;
import io.refloat.protocol.admin.CheckRequest;
import io.refloat.protocol.admin.ClusterStatus;
import io.refloat.protocol.admin.CutShardRequest;
import io.refloat.protocol.admin.GetOperationRequest;
import io.refloat.protocol.admin.GetStatusRequest;
import io.refloat.protocol.admin.GetTimeReply;
import io.refloat.protocol.admin.GetTimeRequest;
import io.refloat.protocol.admin.GetUpgradeStatusRequest;
import io.refloat.protocol.admin.ListLossesReply;
import io.refloat.protocol.admin.ListLossesRequest;
import io.refloat.protocol.admin.ListOperationsRequest;
import io.refloat.protocol.admin.ListShardSizesReply;
import io.refloat.protocol.admin.ListShardSizesRequest;
import io.refloat.protocol.admin.ListSnapshotsReply;
import io.refloat.protocol.admin.ListSnapshotsRequest;
import io.refloat.protocol.admin.ListTablesRequest;
import io.refloat.protocol.admin.MapPage;
import io.refloat.protocol.admin.Operation;
import io.refloat.protocol.admin.ServerLocation;
import io.refloat.protocol.admin.ShardSize;
import io.refloat.protocol.admin.SnapshotSummary;
import io.refloat.protocol.admin.SubmitReply;
import io.refloat.protocol.admin.SubmitRequest;
import io.refloat.protocol.admin.TableSummary;
import io.refloat.protocol.admin.UpgradeStatus;
import io.refloat.protocol.admin.WatchMapRequest;
import io.refloat.protocol.bulkload.RenewLoadReply;
import io.refloat.protocol.bulkload.RenewLoadRequest;
import io.refloat.protocol.bulkload.StagingGrpc;
import io.refloat.protocol.table.TableSchema;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Tables, shards and operations. An operation is durable once it has an id, and ends either
 * completed or rolled back, whatever crashes meanwhile. Failures are {@link RefloatException}s.
 */
public final class Admin {
  private static final Duration LONGEST_HOLD = Duration.ofSeconds(5);

  private static final Duration ATTENDING_HOLD = Duration.ofSeconds(1);
  private static final Duration CALL_TIMEOUT = LONGEST_HOLD.multipliedBy(2);
  private static final int OPERATIONS_PER_PAGE = 2_000;
  private static final Status ABANDONED =
      Status.CANCELLED.withDescription("its caller has given it up");

  private final ActiveCoordinator coordinator;
  private final Environment environment;
  private final Executor callbacks;
  private final AgeLimitCheck ageLimits;

  private final Duration timeout;
  private final Receipts receipts;

  Admin(
      ActiveCoordinator coordinator,
      Environment environment,
      Executor callbacks,
      Duration timeout,
      Receipts receipts,
      AgeLimitCheck ageLimits) {
    this.receipts = receipts;
    this.ageLimits = ageLimits;
    this.callbacks = callbacks;
    this.coordinator = coordinator;
    this.environment = environment;
    this.timeout = timeout;
  }

  /**
   * The same, but it lowers a limit on age, or restores a backup, even while this machine's clock
   * is over 10 s behind the cluster's time. That is safe only if the cluster is right, or servers
   * pick all the timestamps.
   */
  public Admin trustingClusterTime() {
    var none = new AgeLimitCheck(environment, Long.MAX_VALUE);
    return new Admin(coordinator, environment, callbacks, timeout, receipts, none);
  }

  /**
   * Submits an operation and waits until it has completed, or throws {@code ROLLED_BACK}. If only
   * the wait fails, the effect is unknown, and the message names the operation.
   */
  public Operation run(OperationRequest request) {
    return run(request, new CompletableFuture<>());
  }

  /**
   * The same, for one who acts for a caller that may leave and try again elsewhere. Once {@code
   * left} has completed normally, the submission fails with {@code ABORTED} and is not sent again.
   * An operation that has been accepted is cancelled, unless it is too late for that.
   */
  public Operation run(OperationRequest request, CompletableFuture<?> left) {
    return succeeded(runWhile(request, left, this::await));
  }

  /**
   * The same, but its deadline counts from now however late it arrives, and it commits only if this
   * process still waits when it is ready to. After 5 s of silence it is cancelled.
   */
  public Operation attend(OperationRequest request, CompletableFuture<?> left) {
    return attend(request, left, RemoteCaller.PRESENT);
  }

  /** The same, but this process keeps silent while {@code caller} does. */
  public Operation attend(
      OperationRequest request, CompletableFuture<?> left, RemoteCaller caller) {
    long start = environment.nanos();
    var asking = GetTimeRequest.getDefaultInstance();
    GetTimeReply time =
        RefloatException.await(
            () -> unless(left, () -> call(AdminGrpc.getGetTimeMethod(), asking)), false);
    long since = time.getMicros() - TimeUnit.MICROSECONDS.convert(environment.since(start));
    return succeeded(
        runWhile(request.attendedSince(since), left, id -> attendWhile(id, left, caller)));
  }

  /**
   * A question that still seeks a coordinator ends with {@code left}, or it would vouch for the
   * caller.
   */
  private Operation attendWhile(long id, CompletableFuture<?> left, RemoteCaller caller) {
    GetOperationRequest request = question(id, ATTENDING_HOLD).setAttends(true).build();
    Operation operation;
    do {
      if (!caller.isWaiting()) {
        var answered = new CompletableFuture<Boolean>();
        caller.askAgain(() -> answered.complete(true));
        // If it has left, the question says so.
        RefloatException.await(
            () -> unless(left, () -> answered).exceptionally(gone -> false), true);
      }
      operation = awaitAnswer(request, left);
    } while (!hasEnded(operation));
    return operation;
  }

  /**
   * Like {@link #run(OperationRequest, CompletableFuture)}, but after {@code wait}, at most 5 s, it
   * returns the operation as it stands. That then goes on, whoever leaves.
   */
  public Operation start(OperationRequest request, CompletableFuture<?> left, Duration wait) {
    return succeeded(runWhile(request, left, id -> await(id, wait)));
  }

  private Operation runWhile(
      OperationRequest request, CompletableFuture<?> left, LongFunction<Operation> waiting) {
    long id = RefloatException.await(() -> submitAsync(request, left, Runnable::run), true);
    CompletableFuture<?> cancellation =
        left.thenRun(() -> environment.start("cancel", () -> insistOnCancelling(id)));
    Operation operation = waiting.apply(id);
    cancellation.cancel(false);
    return operation;
  }

  private static Operation succeeded(Operation ended) {
    if (ended.getState() == Operation.State.ROLLED_BACK) {
      throw new RefloatException(
          Code.ROLLED_BACK,
          Effect.NONE,
          "operation %d was rolled back: %s".formatted(ended.getId(), ended.getReason()));
    }
    return ended;
  }

  /** Returns the operation's id, without waiting for its end. */
  public long submit(OperationRequest request) {
    return RefloatException.await(
        () -> submitAsync(request, new CompletableFuture<>(), Runnable::run), true);
  }

  public CompletableFuture<Long> submitAsync(OperationRequest request) {
    return submitAsync(request, new CompletableFuture<>(), callbacks);
  }

  private CompletableFuture<Long> submitAsync(
      OperationRequest request, CompletableFuture<?> left, Executor completer) {
    SubmitRequest message = request.message;
    if (message.getToken().isEmpty()) {
      var token = new byte[16];
      environment.secureRandom().nextBytes(token);
      message = message.toBuilder().setToken(HexFormat.of().formatHex(token)).build();
    }
    SubmitRequest named = message;
    var list = ListTablesRequest.getDefaultInstance();
    CompletableFuture<SubmitReply> reply =
        ageLimits
            .of(named, () -> unless(left, () -> call(AdminGrpc.getListTablesMethod(), list)))
            .thenCompose(checked -> change(AdminGrpc.getSubmitMethod(), named, left));
    return RefloatException.translating(reply.thenApply(receipts::submitted), true, completer);
  }

  /**
   * Waits until the operation has ended either way, for as long as a coordinator answers. A failure
   * says nothing of the operation, so its effect is unknown.
   */
  public Operation await(long id) {
    Operation operation;
    do {
      operation = await(id, LONGEST_HOLD);
    } while (!hasEnded(operation));
    return operation;
  }

  /** The operation once it has ended, or as it stands after {@code wait}, at most 5 s. */
  public Operation await(long id, Duration wait) {
    return awaitAnswer(question(id, wait).build(), new CompletableFuture<>());
  }

  private GetOperationRequest.Builder question(long id, Duration wait) {
    Duration hold = Collections.min(List.of(wait, LONGEST_HOLD, timeout.dividedBy(2)));
    return GetOperationRequest.newBuilder().setId(id).setWaitMillis((int) hold.toMillis());
  }

  private Operation awaitAnswer(GetOperationRequest request, CompletableFuture<?> left) {
    try {
      return fetch(request, left);
    } catch (RefloatException e) {
      throw e.inDoubt("while waiting for operation " + request.getId());
    }
  }

  public Operation operation(long id) {
    return fetch(question(id, Duration.ZERO).build(), new CompletableFuture<>());
  }

  private Operation fetch(GetOperationRequest request, CompletableFuture<?> left) {
    Operation operation = ask(AdminGrpc.getGetOperationMethod(), request, left);
    if (!receipts.recognises(operation)) {
      throw new RefloatException(
          Code.INTERNAL,
          Effect.NONE,
          "the cluster has lost operation " + request.getId() + ": see 'refloat lost list'");
    }
    return operation;
  }

  public static boolean hasEnded(Operation operation) {
    return operation.getState() == Operation.State.COMPLETED
        || operation.getState() == Operation.State.ROLLED_BACK;
  }

  /** Operations by rising id: the live ones and, unless {@code onlyLive}, those lately ended. */
  public List<Operation> operations(boolean onlyLive) {
    return operationsAfter(0, onlyLive);
  }

  /** The same, but only those with an id above {@code id}. */
  public List<Operation> operationsAfter(long id, boolean onlyLive) {
    var all = new ArrayList<Operation>();
    var request =
        ListOperationsRequest.newBuilder()
            .setAfterId(id)
            .setOnlyLive(onlyLive)
            .setLimit(OPERATIONS_PER_PAGE);
    while (all.addAll(
        ask(AdminGrpc.getListOperationsMethod(), request.build()).getOperationsList())) {
      request.setAfterId(all.get(all.size() - 1).getId());
    }
    return all;
  }

  /** Asks an operation to roll back. False if it is too late for that. */
  public boolean cancel(long id) {
    var request = CancelRequest.newBuilder().setId(id).build();
    return RefloatException.await(
            () -> change(AdminGrpc.getCancelMethod(), request, new CompletableFuture<>()), true)
        .getAccepted();
  }

  /** Until a coordinator has answered, or this client is closed. */
  private void insistOnCancelling(long id) {
    try {
      cancel(id);
    } catch (RefloatException e) {
      if (e.code() == Code.TIMED_OUT || e.code() == Code.OVERLOADED) {
        environment.after(
            ATTENDING_HOLD, () -> environment.start("cancel", () -> insistOnCancelling(id)));
      }
    }
  }

  /** Does not wait long for a coordinator, and says nothing of a failure. */
  void tryToCancel(long id) {
    var request = CancelRequest.newBuilder().setId(id).build();
    coordinator
        .call(AdminGrpc.getCancelMethod(), request, LONGEST_HOLD)
        .exceptionally(failure -> CancelReply.getDefaultInstance())
        .join();
  }

  CompletableFuture<RenewLoadReply> renewLoad(long id, int percent) {
    return call(
        StagingGrpc.getRenewMethod(),
        RenewLoadRequest.newBuilder().setLoad(id).setPercent(percent).build());
  }

  Duration timeout() {
    return timeout;
  }

  public List<TableInfo> tables() {
    return ask(AdminGrpc.getListTablesMethod(), ListTablesRequest.getDefaultInstance())
        .getTablesList()
        .stream()
        .map(Admin::infoOf)
        .toList();
  }

  public TableInfo table(String name) {
    return infoOf(summaryOf(name));
  }

  /** For {@link OperationRequest#keepingTo}. */
  public TableSchema schema(String table) {
    return summaryOf(table).getSchema();
  }

  private TableSummary summaryOf(String name) {
    return ask(AdminGrpc.getListTablesMethod(), ListTablesRequest.getDefaultInstance())
        .getTablesList()
        .stream()
        .filter(table -> table.getSchema().getName().equals(name))
        .findAny()
        .orElseThrow(
            () ->
                new RefloatException(
                    Code.NOT_FOUND, Effect.NONE, "there is no table '" + name + "'"));
  }

  /** All snapshots in order of name, with those by which operations can be undone. */
  public List<SnapshotSummary> snapshots() {
    var all = new ArrayList<SnapshotSummary>();
    var request = ListSnapshotsRequest.newBuilder();
    do {
      ListSnapshotsReply page = ask(AdminGrpc.getListSnapshotsMethod(), request.build());
      all.addAll(page.getSnapshotsList());
      request.setFromName(page.getNextName());
    } while (!request.getFromName().isEmpty());
    return all;
  }

  public Optional<SnapshotSummary> snapshot(String name) {
    var request = ListSnapshotsRequest.newBuilder().setFromName(name).setLimit(1).build();
    return ask(AdminGrpc.getListSnapshotsMethod(), request).getSnapshotsList().stream()
        .filter(it -> it.getName().equals(name))
        .findAny();
  }

  /** The snapshot to restore in order to take an operation back, if one is kept. */
  public Optional<SnapshotSummary> undoOf(long operation) {
    return snapshot(UndoNames.of(operation));
  }

  /** A table's shards, in order of key. */
  public List<ShardInfo> shards(String table) {
    var whole = WatchMapRequest.newBuilder().setTable(table).build();
    MapUpdate map =
        RefloatException.await(
            () -> MapUpdate.fetch(whole, page -> call(AdminGrpc.getWatchMapMethod(), page)), false);
    return map.pages().stream().map(MapPages::unpack).flatMap(Admin::shardsOf).toList();
  }

  /**
   * The files, bytes and load of a table's shards, in order of key. Pages are of several moments.
   */
  public List<ShardSize> shardSizes(String table) {
    var all = new ArrayList<ShardSize>();
    var request = ListShardSizesRequest.newBuilder().setTable(table);
    do {
      ListShardSizesReply page = ask(AdminGrpc.getListShardSizesMethod(), request.build());
      all.addAll(page.getShardsList());
      request.setFromKey(page.getNextKey());
    } while (!request.getFromKey().isEmpty());
    return all;
  }

  /**
   * Ascending keys that cut the shard which holds {@code key} into parts of about equal bytes, for
   * reading them in parallel. There are fewer if it has too few rows in files, or does not serve.
   */
  public List<ByteString> cutKeys(String table, ByteString key, int parts) {
    var request = CutShardRequest.newBuilder().setTable(table).setKey(key).setParts(parts);
    return ask(AdminGrpc.getCutShardMethod(), request.build()).getKeysList();
  }

  /** Asks every node which cluster versions it supports, and says what finalizing would do. */
  public UpgradeStatus upgradeStatus() {
    return ask(AdminGrpc.getGetUpgradeStatusMethod(), GetUpgradeStatusRequest.getDefaultInstance());
  }

  /** Runs {@link OperationRequest#finalizeUpgrade}. */
  public Operation finalizeUpgrade() {
    return run(OperationRequest.finalizeUpgrade());
  }

  public ClusterStatus status() {
    return ask(AdminGrpc.getGetStatusMethod(), GetStatusRequest.getDefaultInstance());
  }

  /**
   * What shards need and shared storage has lost. {@code thorough} also finds what storage does not
   * even list, and takes as long as a {@link #check}.
   */
  public ListLossesReply losses(boolean thorough) {
    return ask(
        AdminGrpc.getListLossesMethod(),
        ListLossesRequest.newBuilder().setThorough(thorough).build());
  }

  /** Has the coordinator verify the cluster's invariants, which changes nothing. */
  public CheckReply check() {
    return ask(AdminGrpc.getCheckMethod(), CheckRequest.getDefaultInstance());
  }

  private static Stream<ShardInfo> shardsOf(MapPage page) {
    var servers = new HashMap<Long, ServerLocation>();
    page.getServersList().forEach(server -> servers.put(server.getIncarnation(), server));
    return page.getShardsList().stream()
        .map(
            shard ->
                new ShardInfo(
                    shard.getShardId(),
                    shard.getRange().getStart(),
                    shard.getRange().getEnd(),
                    shard.getState(),
                    shard.getEpoch(),
                    servers.get(shard.getIncarnation())));
  }

  private static TableInfo infoOf(TableSummary summary) {
    return new TableInfo(
        summary.getSchema().getId(),
        summary.getSchema().getName(),
        summary.getSchema().getFamiliesList().stream().map(Family::of).toList(),
        summary.getShards(),
        summary.getSchema().getGranularity(),
        TableInfo.Settings.of(summary.getSchema().getSettings()));
  }

  private <Q, R> R ask(MethodDescriptor<Q, R> method, Q request) {
    return ask(method, request, new CompletableFuture<>());
  }

  private <Q, R> R ask(MethodDescriptor<Q, R> method, Q request, CompletableFuture<?> left) {
    try {
      return RefloatException.await(
          () ->
              callWithin(
                  timeout, limit -> unless(left, () -> coordinator.call(method, request, limit))),
          false);
    } finally {
      receipts.reportIfNeeded();
    }
  }

  private <Q, R> CompletableFuture<R> call(MethodDescriptor<Q, R> method, Q request) {
    return callWithin(timeout, limit -> coordinator.call(method, request, limit));
  }

  /**
   * A denial, or a refusal of what is too new, uses up no token, so it speaks only for its own
   * copy.
   */
  private <Q, R> CompletableFuture<R> change(
      MethodDescriptor<Q, R> method, Q request, CompletableFuture<?> left) {
    var copies = new AtomicInteger();
    return callWithin(
            timeout,
            limit ->
                unless(
                    left, () -> coordinator.call(method, request, limit, copies::incrementAndGet)))
        .exceptionally(
            failure -> {
              RefloatException told = RefloatException.from(failure, true);
              throw (told.code() == Code.PERMISSION_DENIED || TooNew.isWhy(told))
                      && copies.get() > 1
                  ? told.inDoubt("at a second try")
                  : told;
            });
  }

  /** Failing a call's future ends the call, which would otherwise go on seeking a coordinator. */
  private static <R> CompletableFuture<R> unless(
      CompletableFuture<?> left, Supplier<CompletableFuture<R>> call) {
    if (left.isDone()) {
      return CompletableFuture.failedFuture(ABANDONED.asRuntimeException());
    }
    CompletableFuture<R> reply = call.get();
    // Not on left itself, which would keep every reply of a long wait.
    Callbacks.whenDone(
        CompletableFuture.anyOf(left, reply),
        (value, failure) -> {
          if (failure == null) {
            reply.completeExceptionally(ABANDONED.asRuntimeException());
          }
        });
    return reply;
  }

  /** Sends again after each silence, in case it was only the message that was lost. */
  private static <R> CompletableFuture<R> callWithin(
      Duration left, Function<Duration, CompletableFuture<R>> call) {
    if (left.compareTo(CALL_TIMEOUT.multipliedBy(2)) < 0) {
      return call.apply(left);
    }
    return call.apply(CALL_TIMEOUT)
        .exceptionallyCompose(
            failure ->
                RefloatException.from(failure, false).code() == Code.TIMED_OUT
                    ? callWithin(left.minus(CALL_TIMEOUT), call)
                    : CompletableFuture.failedFuture(failure));
  }
}
