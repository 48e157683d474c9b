package io.refloat.client.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.grpc.Status;
import io.refloat.environment.Callbacks;
import io.refloat.environment.Environment;
import io.refloat.protocol.ActiveCoordinator;
import io.refloat.protocol.Address;
import io.refloat.protocol.Limits;
import io.refloat.protocol.Network;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.admin.CheckReceiptsReply;
import io.refloat.protocol.admin.CheckReceiptsRequest;
import io.refloat.protocol.admin.LogEnds;
import io.refloat.protocol.admin.Operation;
import io.refloat.protocol.admin.OperationReceipt;
import io.refloat.protocol.admin.SubmitReply;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What this client has seen acknowledged: how far each server's log, and its latest operations. If
 * the whole cluster loses power and disks go back in time, nobody else may know. It compares that
 * with where the logs were fenced, and reports what is missing. Requests for the tables concerned
 * then fail until an operator has accepted the loss. For any thread.
 */
public final class Receipts {
  private static final Duration REPORT_EVERY = Duration.ofSeconds(1);

  /**
   * A dead server's reply can arrive after the news of its fence, and storage takes a while to put
   * a length on record. This is far longer than either.
   */
  private static final long KEPT_NANOS = Duration.ofHours(1).toNanos();

  /** Of each kind, which keeps a call under 16 KB. */
  private static final int RECEIPTS_PER_CALL = 256;

  private static final long UNKNOWN = -1;

  private static final class Log {
    final long incarnation;
    final AtomicLong seenEnd = new AtomicLong();
    final Set<String> tables = ConcurrentHashMap.newKeySet();
    volatile long fencedEnd = UNKNOWN;
    long fencedNanos;

    /** A deposed coordinator may have told of a wrong end, so a shortfall needs confirming. */
    volatile boolean isLost;

    Log(long incarnation) {
      this.incarnation = incarnation;
    }
  }

  private record SeenOperation(OperationReceipt receipt, long nanos) {}

  /**
   * A change of either may mean a new coordinator, which need not have a higher generation.
   *
   * @param located changes only when a search finds one
   * @param ofMaps 0 before the first map
   */
  private record Generations(long located, long ofMaps) {}

  private final ActiveCoordinator coordinator;
  private final Environment environment;
  private final Map<Long, Log> logs = new ConcurrentHashMap<>();
  private final Map<Address, Log> latestAt = new ConcurrentHashMap<>();
  private final Map<Long, Log> cutShort = new ConcurrentHashMap<>();
  private final AtomicBoolean reporting = new AtomicBoolean();
  private volatile boolean operationLost;
  private volatile boolean closed;

  // Guarded by this.
  private final Queue<Log> fenced = new ArrayDeque<>();
  private long fencesKnown = UNKNOWN;
  private final Map<Long, SeenOperation> operations = new LinkedHashMap<>();

  private long mapsGeneration;

  /** As they were when the operations were last confirmed, or the first was given. */
  private Generations confirmedUnder = new Generations(0, 0);

  Receipts(ActiveCoordinator coordinator, Environment environment) {
    this.coordinator = coordinator;
    this.environment = environment;
  }

  /** Takes in that an operation is durable, and returns its id. */
  public long submitted(SubmitReply reply) {
    if (reply.getSubmittedMicros() != 0) {
      keep(reply.getId(), reply.getSubmittedMicros(), false);
    }
    return reply.getId();
  }

  /** False if this client knows another operation by that id, which has then been lost. */
  public synchronized boolean recognises(Operation operation) {
    SeenOperation known = operations.get(operation.getId());
    if (known != null && known.receipt.getSubmittedMicros() != operation.getSubmittedMicros()) {
      return false;
    }
    if (operation.getState() == Operation.State.COMPLETED) {
      keep(operation.getId(), operation.getSubmittedMicros(), true);
      // It may have accepted a loss, so requests wait for the next verdict and do not fail at once.
      cutShort.values().forEach(log -> log.isLost = false);
    }
    return true;
  }

  private synchronized void keep(long id, long submittedMicros, boolean committed) {
    if (operations.isEmpty()) {
      confirmedUnder = generations();
    }
    var receipt = OperationReceipt.newBuilder().setId(id).setSubmittedMicros(submittedMicros);
    long now = environment.nanos();
    if (!needsReport()) {
      operations.values().removeIf(it -> now - it.nanos > KEPT_NANOS);
    }
    operations.put(id, new SeenOperation(receipt.setCommitted(committed).build(), now));
    if (operations.size() > Limits.MAX_OPERATION_RECEIPTS) {
      operations.remove(operations.keySet().iterator().next());
    }
  }

  void close() {
    closed = true;
  }

  /**
   * Tells {@code request} which fences need not be sent, unless no coordinator has answered yet.
   */
  synchronized void putFencesKnown(LongConsumer request) {
    if (fencesKnown != UNKNOWN) {
      request.accept(fencesKnown);
    }
  }

  /** The news of maps that came with them must wait for the result, and fail if it does. */
  CompletableFuture<?> heard(LogEnds ends) {
    synchronized (this) {
      mapsGeneration = ends.getGeneration();
      take(ends);
    }
    CompletableFuture<?> confirmed = isUnconfirmed() ? ask() : completedFuture(true);
    return confirmed.whenComplete((done, failure) -> reportIfNeeded());
  }

  /** Notes a server's reply, and fails it if it may lack what this client has seen. */
  CompletableFuture<RequestKind.Reply> check(
      Address server, List<Attempt> attempts, RequestKind.Reply reply) {
    long incarnation = reply.progress().getIncarnation();
    if (incarnation == 0) {
      return completedFuture(reply);
    }
    Log log = logs.computeIfAbsent(incarnation, Log::new);
    note(log, attempts, reply.progress().getLogEnd());
    Log before = latestAt.get(server);
    if (log.equals(before)) {
      return unlessLost(attempts, reply);
    }
    // A server that has started again may have its old shards back, and answer before any map does.
    CompletableFuture<?> informed =
        before == null || before.fencedEnd != UNKNOWN ? completedFuture(true) : ask();
    return informed.thenCompose(
        done -> {
          latestAt.put(server, log);
          return unlessLost(attempts, reply);
        });
  }

  /** Why no answer about the table can be believed, if so. */
  @Nullable String lossIn(String table) {
    String lost = operationLost ? "an operation that this client saw completed" : null;
    if (!cutShort.isEmpty()) {
      for (Log log : cutShort.values()) {
        if (log.isLost && log.tables.contains(table)) {
          lost =
              "writes in "
                  + StorageLayout.serverLog(log.incarnation)
                  + " that this client saw acknowledged";
        }
      }
    }
    return lost == null ? null : "the cluster has lost " + lost + ": see 'refloat lost list'";
  }

  private CompletableFuture<RequestKind.Reply> unlessLost(
      List<Attempt> attempts, RequestKind.Reply reply) {
    boolean isLost =
        operationLost || (!cutShort.isEmpty() && attempts.stream().anyMatch(this::isInDoubt));
    return isLost
        ? CompletableFuture.failedFuture(Status.DATA_LOSS.asRuntimeException())
        : completedFuture(reply);
  }

  private boolean isInDoubt(Attempt attempt) {
    return cutShort.values().stream().anyMatch(it -> it.tables.contains(attempt.request.table));
  }

  private void note(Log log, List<Attempt> attempts, long end) {
    String last = null;
    for (Attempt attempt : attempts) {
      String table = attempt.request.table;
      if (!table.equals(last) && !log.tables.contains(table)) {
        log.tables.add(table);
      }
      last = table;
    }
    if (end > log.seenEnd.get()) {
      log.seenEnd.accumulateAndGet(end, Math::max);
      if (noteIfCutShort(log)) {
        reportIfNeeded();
      }
    }
  }

  private boolean noteIfCutShort(Log log) {
    long end = log.fencedEnd;
    return end != UNKNOWN && end < log.seenEnd.get() && cutShort.put(log.incarnation, log) == null;
  }

  private synchronized void take(LogEnds ends) {
    for (int i = 0; i < Math.min(ends.getIncarnationsCount(), ends.getEndsCount()); i++) {
      Log log = logs.computeIfAbsent(ends.getIncarnations(i), Log::new);
      if (log.fencedEnd == UNKNOWN) {
        log.fencedEnd = ends.getEnds(i);
        noteIfCutShort(log);
        log.fencedNanos = environment.nanos();
        fenced.add(log);
      }
    }
    while (!fenced.isEmpty() && environment.nanos() - fenced.element().fencedNanos > KEPT_NANOS) {
      Log old = fenced.remove();
      logs.remove(old.incarnation);
      latestAt.values().remove(old);
    }
    // The answer to a first request has no ends, and must not make us pass over any.
    if (fencesKnown == UNKNOWN || ends.getEndsCount() > 0 || ends.getFencesKnown() < fencesKnown) {
      fencesKnown = ends.getFencesKnown();
    }
  }

  private synchronized Generations generations() {
    return new Generations(coordinator.generation(), mapsGeneration);
  }

  private synchronized boolean isUnconfirmed() {
    return !operations.isEmpty() && !confirmedUnder.equals(generations());
  }

  private synchronized boolean needsReport() {
    return !closed && (isUnconfirmed() || operationLost || !cutShort.isEmpty());
  }

  /** Has a new coordinator confirm the operations. Never blocks. */
  public void reportIfNeeded() {
    if (needsReport() && !reporting.getAndSet(true)) {
      Callbacks.whenDone(
          ask(),
          (done, failure) ->
              environment.after(needsReport() ? REPORT_EVERY : Duration.ZERO, this::reportAgain));
    }
  }

  /** Whether or not a report is under way. */
  void reportAgain() {
    reporting.set(false);
    reportIfNeeded();
  }

  private CompletableFuture<?> ask() {
    Generations asked = generations();
    Map<Long, Log> askedLogs = new LinkedHashMap<>(cutShort);
    var verdict = completedFuture(CheckReceiptsReply.newBuilder());
    for (CheckReceiptsRequest part : questions(askedLogs.values())) {
      verdict = verdict.thenCombine(call(part), (all, reply) -> all.mergeFrom(reply));
    }
    return verdict.thenAccept(
        all -> {
          takeVerdict(asked, askedLogs.keySet(), all.build());
          reportIfNeeded();
        });
  }

  private CompletableFuture<CheckReceiptsReply> call(CheckReceiptsRequest request) {
    return Network.withoutThrowing(
            () ->
                coordinator.call(AdminGrpc.getCheckReceiptsMethod(), request, Limits.CALL_TIMEOUT))
        .handle(
            (reply, failure) -> {
              if (failure == null) {
                take(reply.getLogEnds());
                return reply;
              }
              // Its cause must not pass for that of the call to a server.
              throw Status.DEADLINE_EXCEEDED.asRuntimeException();
            });
  }

  private synchronized List<CheckReceiptsRequest> questions(Collection<Log> askedLogs) {
    var empty = CheckReceiptsRequest.newBuilder();
    putFencesKnown(empty::setFencesKnown);
    var parts = new ArrayList<CheckReceiptsRequest>();
    for (List<SeenOperation> some : Iterables.partition(operations.values(), RECEIPTS_PER_CALL)) {
      parts.add(empty.clone().addAllOperations(Lists.transform(some, it -> it.receipt)).build());
    }
    for (List<Log> some : Iterables.partition(askedLogs, RECEIPTS_PER_CALL)) {
      CheckReceiptsRequest.Builder part = empty.clone();
      some.forEach(log -> part.putSeenEnds(log.incarnation, log.seenEnd.get()));
      parts.add(part.build());
    }
    return parts.isEmpty() ? List.of(empty.build()) : parts;
  }

  private synchronized void takeVerdict(
      Generations asked, Set<Long> askedLogs, CheckReceiptsReply reply) {
    for (Log log : List.copyOf(cutShort.values())) {
      if (reply.getLostLogsList().contains(log.incarnation)) {
        log.isLost = true;
      } else if (askedLogs.contains(log.incarnation)) {
        cutShort.remove(log.incarnation);
      }
    }
    operationLost = reply.getLostOperationsCount() > 0;
    confirmedUnder = asked;
  }
}
