package io.refloat.coordinator.api;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.refloat.coordinator.access.CallerRights;
import io.refloat.coordinator.access.OwnerPace;
import io.refloat.coordinator.access.Owners;
import io.refloat.coordinator.backup.ScheduleViews;
import io.refloat.coordinator.balancing.Balancer;
import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.detection.FailureDetector;
import io.refloat.coordinator.operations.AbandonLost;
import io.refloat.coordinator.operations.OwnerShare;
import io.refloat.coordinator.operations.Refusable;
import io.refloat.coordinator.operations.Refusal;
import io.refloat.coordinator.placement.ReportedLoads;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.RowKey;
import io.refloat.coordinator.state.TableState;
import io.refloat.coordinator.upgrade.VersionSurvey;
import io.refloat.environment.ClusterVersion;
import io.refloat.environment.Feature;
import io.refloat.procedure.Engine;
import io.refloat.procedure.OverloadedException;
import io.refloat.procedure.ProcedureId;
import io.refloat.procedure.ProcedureStatus;
import io.refloat.procedure.Token;
import io.refloat.procedure.View;
import io.refloat.protocol.Callers;
import io.refloat.protocol.UnknownFields;
import io.refloat.protocol.admin.CancelReply;
import io.refloat.protocol.admin.CancelRequest;
import io.refloat.protocol.admin.ClusterStatus;
import io.refloat.protocol.admin.GetOperationRequest;
import io.refloat.protocol.admin.GetTimeReply;
import io.refloat.protocol.admin.ListOperationsReply;
import io.refloat.protocol.admin.ListOperationsRequest;
import io.refloat.protocol.admin.ListShardSizesReply;
import io.refloat.protocol.admin.ListShardSizesRequest;
import io.refloat.protocol.admin.ListSnapshotsReply;
import io.refloat.protocol.admin.ListSnapshotsRequest;
import io.refloat.protocol.admin.ListTablesReply;
import io.refloat.protocol.admin.ListTablesRequest;
import io.refloat.protocol.admin.Operation;
import io.refloat.protocol.admin.SubmitReply;
import io.refloat.protocol.admin.SubmitRequest;
import io.refloat.protocol.security.CertificateHolder;
import io.refloat.protocol.security.Rights;
import io.refloat.storage.SharedStorage;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** Operators submit operations, follow them, and ask how the cluster is. */
public final class AdminService {
  /** The engine keeps these until their time is up, whether or not their callers still wait. */
  private static final int MOST_HELD_CALLS =
      (int) Math.min(Runtime.getRuntime().maxMemory() >> 15, 50_000);

  private static final int USUAL_PAGE = 1_000;
  private static final int LONGEST_PAGE = 10_000;
  private static final int PAGE_BYTES = 2 << 20;
  private static final Duration LONGEST_WAIT = Duration.ofMinutes(1);

  /** As they are on the wire or in the log. As objects, short split keys take ten times that. */
  private static final long MOST_ARGUMENT_BYTES = Runtime.getRuntime().maxMemory() / 128;

  /** The engine bounds the memory of all operations, which is enough for those of usual size. */
  private static final int USUAL_ARGUMENT_BYTES = 512;

  /** Of the large submissions that are on their way to the core or the log. */
  private final AtomicLong submittingBytes = new AtomicLong();

  private final Semaphore heldCalls = new Semaphore(MOST_HELD_CALLS);
  private final OwnerPace owners = new OwnerPace();
  private final Listings listings;
  private final Attendance attendance;
  private final Engine<ClusterState, ClusterChange, Effect> engine;
  private final SharedStorage storage;
  private final ReportedLoads loads;
  private final FailureDetector detector;

  private final Balancer balancer;
  private final CheckService checks;
  private final VersionSurvey versions;
  private final CallerRights callers;

  public AdminService(
      Engine<ClusterState, ClusterChange, Effect> engine,
      SharedStorage storage,
      ReportedLoads loads,
      FailureDetector detector,
      Balancer balancer,
      CheckService checks,
      VersionSurvey versions,
      CallerRights callers) {
    this.callers = callers;
    this.versions = versions;
    this.checks = checks;
    this.loads = loads;
    this.detector = detector;
    this.balancer = balancer;
    this.storage = storage;
    this.engine = engine;
    listings = new Listings(engine);
    attendance = new Attendance(engine);
  }

  /** Room is judged by what came before, so that the largest operation can always have its turn. */
  public CompletableFuture<SubmitReply> submit(SubmitRequest request) {
    int bytes = request.getSerializedSize();
    if (bytes <= USUAL_ARGUMENT_BYTES) {
      return record(request, Long.MAX_VALUE);
    }
    long before = submittingBytes.getAndAdd(bytes);
    CompletableFuture<SubmitReply> reply;
    try {
      requireRoom(before, MOST_ARGUMENT_BYTES);
      reply = record(request, MOST_ARGUMENT_BYTES);
    } catch (RuntimeException e) {
      reply = CompletableFuture.failedFuture(e);
    }
    return reply.whenComplete((_, _) -> submittingBytes.addAndGet(-bytes));
  }

  private static void requireRoom(long takenBytes, long mostBytes) {
    if (takenBytes >= mostBytes) {
      throw new OverloadedException("too many large operations are waiting already");
    }
  }

  /**
   * The token comes first: a retry must not be refused because its first try has succeeded. Nor may
   * a late copy succeed where the first was refused, so a refusal uses up its token too, as an
   * operation that is rolled back before its first step.
   */
  private CompletableFuture<SubmitReply> record(SubmitRequest request, long mostLiveBytes) {
    Rights rights = callers.of(request.getOnBehalfOf());
    Owners.screen(rights, request);
    Token token = OperationParser.token(request, rights);
    Duration deadline = OperationParser.deadline(request);
    String submitter =
        rights.tenant().map(Owners::submitter).orElse(OperationParser.submitter(request));
    boolean isAttended = request.getAttendedSinceMicros() != 0;
    CompletableFuture<Refusable> parsed;
    try {
      parsed = operationOf(request, token);
    } catch (IllegalArgumentException invalid) {
      // A coordinator of another build may have accepted an earlier copy.
      return engine.transact(
          view ->
              Submission.repeated(view, view.submitted(token).orElseThrow(() -> invalid)).reply());
    }
    return parsed
        .thenCompose(
            operation ->
                engine.transact(
                    transaction -> {
                      Optional<ProcedureId> earlier = transaction.submitted(token);
                      if (earlier.isPresent()) {
                        return Submission.repeated(transaction, earlier.get());
                      }

                      Optional<Refusal> ofOwner = Owners.admit(rights, request, transaction);
                      rights
                          .tenant()
                          .ifPresent(it -> owners.requireRoom(it.name(), request, transaction));
                      Refusable storable =
                          operation.storableAt(transaction.state().version().active());
                      requireRoom(
                          transaction.bytesAheadOf(storable.locks(transaction.state())),
                          mostLiveBytes);
                      Optional<Refusal> refusal =
                          ofOwner
                              .or(() -> storable.refusalOnArrival(transaction))
                              .or(
                                  () ->
                                      OwnerShare.refusal(transaction.state(), submitter, storable));
                      refusal.ifPresent(it -> requireRoomFor(it, transaction));
                      Duration left = deadline.minus(timeUnderWay(request, transaction));

                      ProcedureId id =
                          transaction.submit(
                              storable,
                              token,
                              left,
                              dueMicros(request, left, transaction),
                              isAttended);
                      transaction.attribute(id, submitter);
                      rights
                          .tenant()
                          .ifPresent(it -> owners.submitted(it.name(), request, id, transaction));
                      if (refusal.isPresent()) {
                        transaction.cancel(id, refusal.get().asReason());
                      } else if (left.isZero()) {
                        transaction.cancel(id, "its deadline passed while it was on its way");
                      } else if (isAttended) {
                        attendance.require(id);
                      }
                      return Submission.of(transaction, id, refusal);
                    }))
        .thenApply(Submission::reply);
  }

  /** Half of the room for tokens is kept for requests that can be carried out. */
  private static void requireRoomFor(Refusal refusal, View<ClusterState> view) {
    if (view.isShortOfTokens()) {
      throw new OverloadedException(
          "too many requests are remembered to record this refusal: " + refusal.message());
    }
  }

  /**
   * Servers take writes while no coordinator is active. So that time counts towards a deadline that
   * the caller has set, and towards the usual one of an operation that may delete those writes. It
   * does not shorten a hold.
   */
  private static long dueMicros(SubmitRequest request, Duration left, View<ClusterState> view) {
    boolean mayDelete =
        request.hasDropTable()
            || request.hasDeleteRows()
            || request.hasRestoreSnapshot()
            || request.hasAlterTable();
    if (request.hasHoldTable() || (request.getDeadlineMillis() == 0 && !mayDelete)) {
      return 0;
    }
    return microsIn(view) + TimeUnit.MICROSECONDS.convert(left);
  }

  /** At most its deadline. */
  private static Duration timeUnderWay(SubmitRequest request, View<ClusterState> view) {
    long since = request.getAttendedSinceMicros();
    long most = TimeUnit.MICROSECONDS.convert(OperationParser.deadline(request));
    return Duration.of(
        since <= 0 ? 0 : Math.clamp(microsIn(view) - since, 0, most), ChronoUnit.MICROS);
  }

  private static long microsIn(View<ClusterState> view) {
    return view.timeOfDay().orElse(Math.max(view.wallMicros(), view.state().time().micros()));
  }

  public CompletableFuture<GetTimeReply> getTime() {
    return engine.transact(view -> GetTimeReply.newBuilder().setMicros(microsIn(view)).build());
  }

  /**
   * Only storage can say what is lost, and the core's thread must not wait for it. A retry is no
   * new order, and must not give up what has been lost since.
   */
  private CompletableFuture<Refusable> operationOf(SubmitRequest request, Token token) {
    UnknownFields.refuseAnyIn(request);
    if (request.hasFinalizeUpgrade()) {
      return versions.finalization().thenApply(Refusable.class::cast);
    }
    if (!request.hasAbandonLost()) {
      return CompletableFuture.completedFuture(ConditionsParser.operation(request));
    }
    List<String> paths = OperationParser.lostPaths(request);
    boolean areOff = request.getAbandonLost().getServersAreOff();
    return engine
        .<Supplier<CompletableFuture<AbandonLost>>>transact(
            view -> {
              if (view.submitted(token).isPresent()) {
                return () -> CompletableFuture.completedFuture(new AbandonLost(List.of()));
              }
              boolean cannotStore = !view.state().allows(Feature.ORDERS_NAME_SILENT_NODES);
              return () -> checks.orderFor(paths, areOff, cannotStore);
            })
        .thenCompose(Supplier::get)
        .thenApply(Refusable.class::cast);
  }

  public CompletableFuture<Operation> getOperation(GetOperationRequest request) {
    var id = new ProcedureId(request.getId());
    boolean attends = request.getAttends();
    if (attends) {
      attendance.noteAskedAbout(id);
    }
    if (!heldCalls.tryAcquire()) {
      return CompletableFuture.failedFuture(
          new OverloadedException(MOST_HELD_CALLS + " callers wait for operations already"));
    }
    return engine
        .watch(
            id,
            waitOf(request.getWaitMillis()),
            view ->
                (attends && view.awaitsSubmitter(id))
                    || view.procedure(id).map(ProcedureStatus::ended).orElse(true),
            view -> view.procedure(id))
        .whenComplete((_, _) -> heldCalls.release())
        .thenApply(status -> StatusViews.operation(status.orElseThrow(() -> unknown(id))));
  }

  public CompletableFuture<ListOperationsReply> listOperations(ListOperationsRequest request) {
    var after = new ProcedureId(request.getAfterId());
    int limit = request.getLimit() <= 0 ? USUAL_PAGE : Math.min(request.getLimit(), LONGEST_PAGE);
    return listings.make(
        view -> {
          var reply = ListOperationsReply.newBuilder();
          int bytes = 0;
          for (ProcedureStatus status :
              request.getLatestEnded()
                  ? view.latestEnded(limit)
                  : view.procedures(after, limit, request.getOnlyLive())) {
            Operation operation = StatusViews.operation(status);
            reply.addOperations(operation);
            bytes += operation.getSerializedSize();
            if (bytes >= PAGE_BYTES) {
              break;
            }
          }
          return reply.build();
        });
  }

  public CompletableFuture<CancelReply> cancel(CancelRequest request) {
    var id = new ProcedureId(request.getId());
    Rights rights = callers.of(request.getOnBehalfOf());
    Optional<String> canceller =
        rights.tenant().map(CertificateHolder::name).or(() -> OperationParser.canceller(request));
    String reason = "cancelled" + canceller.map(it -> " by " + it).orElse("");
    return engine.transact(
        transaction -> {
          Optional<ProcedureStatus> found = transaction.procedure(id);
          if (!Owners.commands(rights, found.map(ProcedureStatus::submitter).orElse(""))) {
            throw rights.denial("needs the role admin to cancel what it has not submitted");
          }
          if (found.isEmpty()) {
            throw unknown(id);
          }
          return CancelReply.newBuilder().setAccepted(transaction.cancel(id, reason)).build();
        });
  }

  public CompletableFuture<ListTablesReply> listTables(ListTablesRequest request) {
    return listings.make(
        view -> StatusViews.tables(view.state(), request.getTable(), loads, detector));
  }

  public CompletableFuture<ListSnapshotsReply> listSnapshots(ListSnapshotsRequest request) {
    int limit = request.getLimit() <= 0 ? USUAL_PAGE : Math.min(request.getLimit(), USUAL_PAGE);
    return listings.make(
        view -> SnapshotViews.page(view, request.getFromName(), limit, PAGE_BYTES));
  }

  public CompletableFuture<ListShardSizesReply> listShardSizes(ListShardSizesRequest request) {
    String name = OperationParser.name("table", request.getTable());
    RowKey from = OperationParser.key(request.getFromKey());
    return listings.make(
        view ->
            view.state()
                .tableNamed(name)
                .filter(table -> table.stage() == TableState.Stage.SERVING)
                .map(table -> StatusViews.shardSizes(view.state(), table, from, loads))
                .orElseThrow(
                    Status.NOT_FOUND.withDescription("there is no table '" + name + "'")
                        ::asRuntimeException));
  }

  /**
   * Names no version past the caller's newest. A gateway ignores one that its build lacks, and then
   * acts as at its oldest, at which it may not attend its drops.
   */
  public CompletableFuture<ClusterStatus> getStatus() {
    int newest = Callers.newestVersion().map(ClusterVersion::number).orElse(Integer.MAX_VALUE);
    return engine
        .transact(this::status)
        .thenApply(
            it ->
                it.toBuilder().setClusterVersion(Math.min(it.getClusterVersion(), newest)).build());
  }

  ClusterStatus status(View<ClusterState> view) {
    return StatusViews.status(view, engine.generation(), storage, loads, detector).toBuilder()
        .addAllAutomations(balancer.status(view.state()))
        .addAllBackupSchedules(ScheduleViews.of(view))
        .setTimeInDoubt(view.state().time().inDoubt())
        .build();
  }

  static Duration waitOf(int millis) {
    return Duration.ofMillis(Math.min(Integer.toUnsignedLong(millis), LONGEST_WAIT.toMillis()));
  }

  private static StatusRuntimeException unknown(ProcedureId id) {
    return Status.NOT_FOUND
        .withDescription("there is no operation " + id + ", or it ended too long ago")
        .asRuntimeException();
  }

  private static Status statusOf(Refusal refusal) {
    Status status =
        switch (refusal.kind()) {
          case INVALID -> Status.INVALID_ARGUMENT;
          case NOT_FOUND -> Status.NOT_FOUND;
          case ALREADY_EXISTS -> Status.ALREADY_EXISTS;
          case UNMET_CONDITION -> Status.FAILED_PRECONDITION;
        };
    return status.withDescription(refusal.message());
  }

  private record Submission(ProcedureId id, long micros, Optional<Refusal> refusal) {
    static Submission of(View<ClusterState> view, ProcedureId id, Optional<Refusal> refusal) {
      return new Submission(
          id, view.procedure(id).map(ProcedureStatus::submittedMicros).orElse(0L), refusal);
    }

    static Submission repeated(View<ClusterState> view, ProcedureId id) {
      return of(
          view, id, view.procedure(id).map(ProcedureStatus::reason).flatMap(Refusal::inReason));
    }

    SubmitReply reply() {
      if (refusal.isPresent()) {
        throw statusOf(refusal.get()).asRuntimeException();
      }
      return SubmitReply.newBuilder().setId(id.value()).setSubmittedMicros(micros).build();
    }
  }
}
