package io.refloat.client.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.grpc.Status;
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
import java.time.Duration;
import java.util.ArrayDeque;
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
 * What this client has seen acknowledged: how far each server's log, and which operation last. If
 * the whole cluster loses power and disks go back in time, nobody else may know. It compares that
 * with where the logs were fenced, and reports what is missing. Requests for the tables concerned
 * then fail until an operator has accepted the loss. For any thread.
 */
public final class Receipts {
  private static final Duration REPORT_EVERY = Duration.ofSeconds(1);

  /** A dead server's reply can arrive after the news of its fence. */
  private static final int FENCED_LOGS_KEPT = 4096;

  private static final long UNKNOWN = -1;

  private static final class Log {
    final long incarnation;
    final AtomicLong seenEnd = new AtomicLong();
    final Set<String> tables = ConcurrentHashMap.newKeySet();
    volatile long fencedEnd = UNKNOWN;

    /** A deposed coordinator may have told of a wrong end, so a shortfall needs confirming. */
    volatile boolean isLost;

    Log(long incarnation) {
      this.incarnation = incarnation;
    }
  }

  private final ActiveCoordinator coordinator;
  private final Environment environment;
  private final Map<Long, Log> logs = new ConcurrentHashMap<>();
  private final Map<Address, Log> latestAt = new ConcurrentHashMap<>();
  private final Map<Long, Log> cutShort = new ConcurrentHashMap<>();
  private final AtomicBoolean reporting = new AtomicBoolean();
  private volatile boolean operationLost;
  private volatile boolean closed;

  // Guarded by this.
  private final Queue<Long> fenced = new ArrayDeque<>();
  private long fencesKnown = UNKNOWN;
  private long generation;
  private Operation completed = Operation.getDefaultInstance();

  /** The coordinator that last confirmed an operation. */
  private long confirmedBy;

  Receipts(ActiveCoordinator coordinator, Environment environment) {
    this.coordinator = coordinator;
    this.environment = environment;
  }

  /** Takes in what a coordinator has said of an operation. */
  public synchronized void saw(Operation operation) {
    if (operation.getState() == Operation.State.COMPLETED
        && operation.getEndedMicros() >= completed.getEndedMicros()
        && !operationLost) {
      completed = operation;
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

  /** Must come before the news of maps that it came with. */
  void heard(LogEnds ends) {
    take(ends);
    reportIfNeeded();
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
        fenced.add(log.incarnation);
      }
    }
    while (fenced.size() > FENCED_LOGS_KEPT) {
      logs.remove(fenced.remove());
    }
    // The answer to a first request has no ends, and must not make us pass over any.
    if (fencesKnown == UNKNOWN || ends.getEndsCount() > 0 || ends.getFencesKnown() < fencesKnown) {
      fencesKnown = ends.getFencesKnown();
    }
    generation = Math.max(generation, ends.getGeneration());
  }

  private synchronized boolean needsReport() {
    boolean isUnconfirmed = completed.getId() != 0 && confirmedBy < generation;
    return !closed && (isUnconfirmed || operationLost || !cutShort.isEmpty());
  }

  private void reportIfNeeded() {
    if (needsReport() && !reporting.getAndSet(true)) {
      ask()
          .whenComplete(
              (done, failure) ->
                  environment.after(
                      needsReport() ? REPORT_EVERY : Duration.ZERO, this::reportAgain));
    }
  }

  private void reportAgain() {
    reporting.set(false);
    reportIfNeeded();
  }

  private CompletableFuture<?> ask() {
    CheckReceiptsRequest request = question();
    return Network.withoutThrowing(
            () ->
                coordinator.call(AdminGrpc.getCheckReceiptsMethod(), request, Limits.CALL_TIMEOUT))
        .handle(
            (reply, failure) -> {
              if (reply == null) { // its cause must not pass for that of the call to a server
                throw Status.DEADLINE_EXCEEDED.asRuntimeException();
              }
              takeVerdict(request, reply);
              heard(reply.getLogEnds());
              return reply;
            });
  }

  private synchronized CheckReceiptsRequest question() {
    var request =
        CheckReceiptsRequest.newBuilder()
            .setOperation(completed.getId())
            .setOperationSubmittedMicros(completed.getSubmittedMicros());
    putFencesKnown(request::setFencesKnown);
    cutShort.forEach((incarnation, log) -> request.putSeenEnds(incarnation, log.seenEnd.get()));
    return request.build();
  }

  private synchronized void takeVerdict(CheckReceiptsRequest request, CheckReceiptsReply reply) {
    for (Log log : List.copyOf(cutShort.values())) {
      if (reply.getLostLogsList().contains(log.incarnation)) {
        log.isLost = true;
      } else if (request.containsSeenEnds(log.incarnation)) {
        cutShort.remove(log.incarnation);
      }
    }
    if (request.getOperation() == completed.getId()) {
      operationLost = reply.getOperationLost();
      confirmedBy = reply.getLogEnds().getGeneration();
    }
  }
}
