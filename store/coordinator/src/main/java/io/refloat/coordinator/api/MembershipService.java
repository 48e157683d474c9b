package io.refloat.coordinator.api;

import io.grpc.Status;
import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.core.StateWire;
import io.refloat.coordinator.detection.DeathCause;
import io.refloat.coordinator.detection.Evictions;
import io.refloat.coordinator.detection.FailureDetector;
import io.refloat.coordinator.placement.LoadReport;
import io.refloat.coordinator.placement.ReportedLoads;
import io.refloat.coordinator.recovery.FileReport;
import io.refloat.coordinator.recovery.HandoverReport;
import io.refloat.coordinator.recovery.LostAssignments;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.ServerRegistry;
import io.refloat.coordinator.state.ServerState;
import io.refloat.coordinator.state.ShardId;
import io.refloat.coordinator.time.Timekeeping;
import io.refloat.procedure.Engine;
import io.refloat.procedure.OverloadedException;
import io.refloat.procedure.Transaction;
import io.refloat.protocol.Address;
import io.refloat.protocol.control.ClockReport;
import io.refloat.protocol.control.ClusterTime;
import io.refloat.protocol.control.CountReferencesReply;
import io.refloat.protocol.control.CountReferencesRequest;
import io.refloat.protocol.control.FileChange;
import io.refloat.protocol.control.HeartbeatReply;
import io.refloat.protocol.control.HeartbeatRequest;
import io.refloat.protocol.control.JoinReply;
import io.refloat.protocol.control.JoinRequest;
import io.refloat.protocol.control.ListShardFilesReply;
import io.refloat.protocol.control.ListShardFilesRequest;
import io.refloat.protocol.control.MovedFile;
import io.refloat.protocol.control.OpenedEpoch;
import io.refloat.protocol.control.RecordFilesReply;
import io.refloat.protocol.control.RecordFilesRequest;
import io.refloat.protocol.control.RecordManifestReply;
import io.refloat.protocol.control.RecordManifestRequest;
import io.refloat.storage.Locator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;

/** Servers join, show that they are alive, and report their files. */
public final class MembershipService {

  private static final int MAX_ADDRESS_LENGTH = 300;

  /** As a record it may take twice this, which still fits in an entry of the log. */
  private static final int MAX_REPORT_BYTES = 12 << 20;

  /** The engine leaves it to its callers to bound what they post. */
  private static final int MAX_HEARTBEATS_WAITING = 20_000;

  private final Semaphore roomForHeartbeats = new Semaphore(MAX_HEARTBEATS_WAITING);
  private final Engine<ClusterState, ClusterChange, Effect> engine;
  private final FailureDetector detector;
  private final Evictions evictions;
  private final ReportedLoads loads;
  private final Timekeeping time;
  private final LostAssignments lost;

  public MembershipService(
      Engine<ClusterState, ClusterChange, Effect> engine,
      FailureDetector detector,
      Evictions evictions,
      ReportedLoads loads,
      Timekeeping time,
      LostAssignments lost) {
    this.lost = lost;
    this.engine = engine;
    this.detector = detector;
    this.evictions = evictions;
    this.loads = loads;
    this.time = time;
  }

  public CompletableFuture<JoinReply> join(JoinRequest request) {

    if (request.getAddress().length() > MAX_ADDRESS_LENGTH) {
      throw new IllegalArgumentException(
          "an address has at most " + MAX_ADDRESS_LENGTH + " characters");
    }
    var joined =
        new ClusterChange.ServerJoined(
            OperationParser.name("server", request.getName()),
            OperationParser.rack(request.getRack()),
            Address.parse(request.getAddress()),
            request.getToken());
    var former = new IncarnationId(request.getAfterIncarnation());
    DeathCause end =
        former.equals(IncarnationId.NONE)
            ? DeathCause.REPLACED
            : DeathCause.resignation(request.getAfterInternalError());
    return engine.transact(
        transaction -> {
          IncarnationId incarnation = join(transaction, joined, former, end);
          ServerState server = transaction.state().servers().get(incarnation);
          return JoinReply.newBuilder()
              .setIncarnation(incarnation.value())
              .setTime(time.heard(transaction.state(), server, request.getClock()))
              .build();
        });
  }

  private IncarnationId join(
      Transaction<ClusterState, ClusterChange, Effect> transaction,
      ClusterChange.ServerJoined joined,
      IncarnationId former,
      DeathCause end) {
    ServerRegistry servers = transaction.state().servers();
    ServerState namesake = servers.named(joined.name()).orElse(null);
    if (namesake != null) {
      if (namesake.joinToken() == joined.token()) {
        return namesake.incarnation();
      }
      // A zombie and the process that replaced it would otherwise oust each other for ever.
      if (namesake.stage() == ServerState.Stage.LIVE
          && !former.equals(IncarnationId.NONE)
          && namesake.incarnation().compareTo(former) > 0) {
        throw Status.ALREADY_EXISTS
            .withDescription("the name now belongs to the server at " + namesake.address())
            .asRuntimeException();
      }
      evictions.evict(transaction, namesake.incarnation(), end, "it joined again");
    }
    // A new process, and not one that was evicted and has joined again.
    if (former.equals(IncarnationId.NONE)
        && transaction.state().directives().isDrained(joined.name())) {
      transaction.change(new ClusterChange.DrainEnded(joined.name()));
    }
    transaction.change(joined);
    return servers.named(joined.name()).orElseThrow().incarnation();
  }

  /** The usual answer promises nothing, and so need not wait for the log. */
  public CompletableFuture<HeartbeatReply> heartbeat(HeartbeatRequest request) {
    requireMeant(request.getGeneration());
    if (!roomForHeartbeats.tryAcquire()) {
      return CompletableFuture.failedFuture(
          new OverloadedException("too many heartbeats are waiting"));
    }
    var server = new IncarnationId(request.getIncarnation());
    var shards =
        request.getLoadsCount() == 0 ? LoadReport.NONE : new LoadReport(request.getLoadsList());
    var stalled = Duration.ofMillis(Integer.toUnsignedLong(request.getLogStalledMillis()));
    var overslept = Duration.ofMillis(Integer.toUnsignedLong(request.getOversleptMillis()));
    var unanswered =
        Duration.ofMillis(Integer.toUnsignedLong(request.getCatalogUnansweredMillis()));
    var usual = new CompletableFuture<Optional<HeartbeatReply>>();
    engine.post(
        transaction -> {
          roomForHeartbeats.release();
          if (transaction.state().servers().isLiving(server)) {
            loads.reportLogEnd(server, request.getLogEditsEnd());
          }
          lost.heard(transaction, server, request);
          detector.heartbeat(server, stalled, unanswered, overslept);
          usual.complete(
              heard(transaction, server, shards, request.getClock())
                  ? Optional.of(replyWithTime(transaction.state(), server, request.getClock()))
                  : Optional.empty());
        });
    return usual.thenCompose(
        reply ->
            reply.map(CompletableFuture::completedFuture).orElseGet(() -> dismissIfDead(server)));
  }

  /** A server must notice a successor at the same address too, or it would repeat nothing to it. */
  private void requireMeant(long generation) {
    if (generation != 0 && generation < engine.generation()) {
      throw Status.UNAVAILABLE
          .withDescription("generation " + generation + " has been succeeded")
          .asRuntimeException();
    }
  }

  private CompletableFuture<HeartbeatReply> dismissIfDead(IncarnationId server) {
    return engine.transact(
        transaction ->
            HeartbeatReply.newBuilder()
                .setDismissed(!transaction.state().servers().isLiving(server))
                .build());
  }

  private HeartbeatReply replyWithTime(
      ClusterState state, IncarnationId server, ClockReport report) {
    ClusterTime now = time.heard(state, state.servers().get(server), report);
    return HeartbeatReply.newBuilder()
        .setTime(now)
        .addAllKeptBackEpochs(lost.keptBackOn(state, server))
        .build();
  }

  private boolean heard(
      Transaction<ClusterState, ClusterChange, Effect> transaction,
      IncarnationId server,
      LoadReport shards,
      ClockReport report) {
    ServerRegistry servers = transaction.state().servers();
    if (!servers.isLiving(server)) {
      return false;
    }
    if (servers.get(server).stage() == ServerState.Stage.JOINING
        && !Timekeeping.isAwaitedBy(report, transaction.state())) {
      transaction.change(new ClusterChange.ServerReady(server));
    }
    // Most heartbeats have no report, and a server that has been emptied never sends one.
    if (!shards.isEmpty() || transaction.state().shardsOn(server).isEmpty()) {
      loads.report(server, shards, transaction.state());
    }
    return true;
  }

  public CompletableFuture<ListShardFilesReply> listShardFiles(ListShardFilesRequest request) {
    return engine.transact(transaction -> ShardFilePages.page(transaction.state(), request));
  }

  public CompletableFuture<CountReferencesReply> countReferences(CountReferencesRequest request) {
    return engine.transact(transaction -> ReferenceCounts.of(transaction.state(), request));
  }

  public CompletableFuture<RecordManifestReply> recordManifest(RecordManifestRequest request) {
    requireMeant(request.getGeneration());
    ManifestReport report = ManifestReport.of(request);
    return engine.transact(
        transaction ->
            RecordManifestReply.newBuilder().setRecorded(report.record(transaction)).build());
  }

  public CompletableFuture<RecordFilesReply> recordFiles(RecordFilesRequest request) {
    requireMeant(request.getGeneration());
    if (request.getSerializedSize() > MAX_REPORT_BYTES) {
      throw new IllegalArgumentException("a report has at most " + MAX_REPORT_BYTES + " bytes");
    }
    var server = new IncarnationId(request.getIncarnation());
    if (request.getOpenedCount() > 0) {
      return recordOpens(server, request.getOpenedList());
    }
    var reports = new ArrayList<FileReport>();
    var recordings = new ArrayList<Predicate<Transaction<ClusterState, ClusterChange, Effect>>>();
    for (FileChange change : request.getChangesList()) {
      Optional<HandoverReport> handover = HandoverReport.of(change);
      if (handover.isPresent()) {
        recordings.add(transaction -> record(transaction, server, handover.get()));
      } else {
        FileReport report = FileReport.of(change);
        reports.add(report);
        recordings.add(transaction -> report.record(transaction, server));
      }
    }
    if (request.hasClosing()) {
      // All in one record, since the file goes as soon as no shard refers to it.
      ManifestReport.partsOf(request.getClosing(), server)
          .forEach(part -> recordings.add(transaction -> record(transaction, server, part)));
    }
    return engine.transact(
        transaction -> {
          FileReport.checkAll(reports, server, transaction.state());
          var reply = RecordFilesReply.newBuilder();
          recordings.forEach(it -> reply.addRecorded(it.test(transaction)));
          request
              .getClosedList()
              .forEach(it -> lost.closed(transaction, server, HandoverReport.of(it)));
          request
              .getDroppedList()
              .forEach(it -> lost.dropped(transaction, server, HandoverReport.of(it)));
          request.getMovedList().forEach(moved -> recordMove(transaction, server, moved));
          return reply.build();
        });
  }

  private boolean record(
      Transaction<ClusterState, ClusterChange, Effect> transaction,
      IncarnationId server,
      HandoverReport handover) {
    lost.closed(transaction, server, handover);
    return handover.record(transaction, server);
  }

  private CompletableFuture<RecordFilesReply> recordOpens(
      IncarnationId server, List<OpenedEpoch> opens) {
    return engine
        .transact(
            transaction ->
                opens.stream().filter(it -> !lost.opened(transaction, server, it)).toList())
        .thenApply(
            waiting -> {
              if (!waiting.isEmpty()) {
                throw Status.ABORTED
                    .withDescription("a lost open awaits earlier reports")
                    .asRuntimeException();
              }
              return RecordFilesReply.getDefaultInstance();
            });
  }

  /** Servers repeat themselves, so most of what they say here is known. */
  private static void recordMove(
      Transaction<ClusterState, ClusterChange, Effect> transaction,
      IncarnationId server,
      MovedFile moved) {
    Locator locator = StateWire.locator(moved.getLocator());
    transaction
        .state()
        .findShard(new ShardId(moved.getShardId()))
        .filter(shard -> shard.assignment().hasLivingOwner() && shard.server().equals(server))
        .filter(
            shard ->
                shard.contents().files().stream()
                    .anyMatch(
                        it -> it.path().equals(moved.getPath()) && !it.locator().equals(locator)))
        .ifPresent(
            shard ->
                transaction.change(
                    new ClusterChange.FileMoved(shard.id(), moved.getPath(), locator)));
  }
}
