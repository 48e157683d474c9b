package io.refloat.server;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.refloat.environment.Deadline;
import io.refloat.environment.Environment;
import io.refloat.protocol.DraftedOpens;
import io.refloat.protocol.Routes;
import io.refloat.protocol.control.Addressee;
import io.refloat.protocol.control.AttendReply;
import io.refloat.protocol.control.AttendRequest;
import io.refloat.protocol.control.ChooseSplitKeyReply;
import io.refloat.protocol.control.ChooseSplitKeyRequest;
import io.refloat.protocol.control.CommandReply;
import io.refloat.protocol.control.CommandRequest;
import io.refloat.protocol.control.FetchEditsReply;
import io.refloat.protocol.control.FetchEditsRequest;
import io.refloat.protocol.control.HostingGrpc;
import io.refloat.protocol.control.InspectReply;
import io.refloat.protocol.control.InspectRequest;
import io.refloat.protocol.control.PrepareReply;
import io.refloat.protocol.control.PrepareRequest;
import io.refloat.protocol.waves.WaveService;
import io.refloat.server.hosting.CommandHandler;
import io.refloat.server.hosting.HostedShard;
import io.refloat.server.hosting.HostedShardId;
import io.refloat.server.lifecycle.ServerCounters;
import io.refloat.server.recovery.RecoveryContext;
import io.refloat.server.recovery.RecoveryWire;
import io.refloat.server.recovery.WalSplitter;
import io.refloat.shard.Midpoint;
import io.refloat.shard.Shard;
import io.refloat.shard.model.CorruptDataException;
import io.refloat.storage.StorageException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/**
 * The door for coordinators and heirs. It turns away deposed ones, and calls for another
 * incarnation.
 */
final class HostingService {
  private static final Duration LONGEST_WAIT = Duration.ofMinutes(1);

  private final DraftedOpens drafts;
  private final Incarnations incarnations;
  private final ProcessContext process;

  HostingService(Incarnations incarnations, ProcessContext process) {
    this.incarnations = incarnations;
    this.process = process;
    drafts = new DraftedOpens(process.environment(), process.settings().timeouts());
  }

  void addTo(Routes routes) {
    var cuts = new ReadersCuts(routes);
    routes
        .addBlocking(HostingGrpc.getCommandMethod(), process.environment(), this::command)
        .add(HostingGrpc.getFetchEditsMethod(), this::fetchEdits)
        .addBlocking(
            HostingGrpc.getChooseSplitKeyMethod(),
            process.environment(),
            it -> chooseSplitKey(it, cuts))
        .add(HostingGrpc.getPrepareMethod(), this::prepare)
        .add(HostingGrpc.getAttendMethod(), this::attend)
        .add(
            HostingGrpc.getWitnessMethod(),
            _ -> CompletableFuture.completedFuture(process.clock().report()))
        .addBlocking(HostingGrpc.getInspectMethod(), process.environment(), this::inspect);
    WaveService.addTo(
        routes, process.network(), process.environment(), process.settings().timeouts());
  }

  private CommandReply command(CommandRequest request)
      throws InterruptedException, ExecutionException {
    Incarnation incarnation = addressed(request.getTo());
    CommandReply reply =
        incarnation
            .commands()
            .obey(
                drafts.expand(request),
                bounded(request.getWaitMillis()),
                bounded(request.getIdleWaitMillis()));
    if (incarnation.lifetime().isOver()) {
      throw notAlive(incarnation.number());
    }
    return reply;
  }

  private CompletableFuture<PrepareReply> prepare(PrepareRequest packed) {
    CommandHandler commands = addressed(packed.getTo()).commands();
    PrepareRequest request = DraftedOpens.unpack(packed);
    commands.prepare(request);
    return CompletableFuture.completedFuture(drafts.keep(request));
  }

  private CompletableFuture<FetchEditsReply> fetchEdits(FetchEditsRequest request) {
    WalSplitter stretches = living(request.getSplitterIncarnation()).stretches();
    return stretches
        .take(RecoveryWire.decode(request), RecoveryContext.SPLITTER_ANSWERS_WITHIN)
        .thenApply(RecoveryWire::encode);
  }

  private ChooseSplitKeyReply chooseSplitKey(ChooseSplitKeyRequest request, ReadersCuts cuts) {
    HostedShard hosted =
        addressed(request.getTo()).findShard(new HostedShardId(request.getShardId()));
    Shard shard = hosted == null ? null : hosted.serving();
    if (hosted == null || shard == null) {
      throw refusal("the shard is not open here");
    }
    var reply = ChooseSplitKeyReply.newBuilder();
    if (request.getByLoad() && request.getParts() > 0) {
      hosted
          .keySample()
          .cut(request.getParts())
          .forEach(it -> reply.addCuts(ByteString.copyFrom(it)));
      return reply.build();
    }
    if (request.getByLoad()) {
      return reply.setKey(ByteString.copyFrom(hosted.keySample().divide())).build();
    }
    try {
      if (request.getParts() > 0) {
        Environment environment = process.environment();
        var deadline =
            Deadline.after(
                environment, environment.stretched(process.settings().timeouts().call()));
        return reply
            .addAllCuts(cuts.of(shard, request.getShardId(), request.getParts(), deadline))
            .build();
      }
      Midpoint midpoint = shard.midpoint();
      return reply.setKey(ByteString.copyFrom(midpoint.row())).setBytes(midpoint.bytes()).build();
    } catch (StorageException | CorruptDataException e) {
      throw Status.UNAVAILABLE.withDescription(e.getMessage()).asRuntimeException();
    }
  }

  private CompletableFuture<AttendReply> attend(AttendRequest request) {

    long number = request.getTo().getIncarnation();
    CompletableFuture<Boolean> resigned =
        incarnations.hasResigned(number)
            ? CompletableFuture.completedFuture(true)
            : addressed(request.getTo()).lifetime().endsWithin(bounded(request.getWaitMillis()));
    return resigned.thenApply(
        over ->
            AttendReply.newBuilder()
                .setResigned(over)
                .setPadding(request.getPadding())
                .setInternalError(incarnations.hasEndedByBug(number))
                .build());
  }

  private InspectReply inspect(InspectRequest request) {
    ServerCounters counters = process.counters();
    var reply =
        InspectReply.newBuilder()
            .setName(process.settings().identity().name())
            .setBlockCacheBytes(
                process.settings().blockCacheBytes(process.settings().flush().memoryBytes()))
            .setWallMicros(process.environment().wallMicros())
            .setCpuMicros(process.environment().cpuTime().toNanos() / 1_000)
            .setFlushes(counters.flushes().sum())
            .setCompactions(counters.compactions().sum())
            .setLogBytesSplit(counters.logBytesSplit().sum())
            .setEditsReplayed(counters.editsReplayed().sum())
            .setRunsInherited(counters.runsInherited().sum())
            .setStretchesFetched(counters.stretchesFetched().sum())
            .setTailsReadMicros(counters.tailsReadMicros().get())
            .setToldToOpenMicros(counters.toldToOpenMicros().get())
            .setOpenedMicros(counters.openedMicros().get())
            .setChangesApplied(counters.changesApplied().sum())
            .setRequestsRefused(counters.requestsRefused().sum());
    Incarnation incarnation = incarnations.current();
    if (incarnation != null) {
      incarnation.describe(reply);
      if (request.getDeadCount() > 0) {
        incarnation.describeInheritance(request.getDeadList(), reply);
      } else {
        reply.setInherited(incarnation.inherited());
      }
    }
    return reply.build();
  }

  private Incarnation living(long number) {
    Incarnation incarnation = incarnations.current();
    if (incarnation == null || incarnation.number() != number) {
      throw notAlive(number);
    }
    return incarnation;
  }

  private Incarnation addressed(Addressee to) {
    Incarnation incarnation = living(to.getIncarnation());
    long highest = incarnation.calledBy(to.getGeneration());
    if (to.getGeneration() < highest) {
      throw refusal("generation " + to.getGeneration() + " has been succeeded by " + highest);
    }
    return incarnation;
  }

  private static Duration bounded(int waitMillis) {
    return Duration.ofMillis(Math.min(Integer.toUnsignedLong(waitMillis), LONGEST_WAIT.toMillis()));
  }

  private static StatusRuntimeException notAlive(long incarnation) {
    return refusal("incarnation " + incarnation + " is not alive here");
  }

  private static StatusRuntimeException refusal(String why) {
    return Status.FAILED_PRECONDITION.withDescription(why).asRuntimeException();
  }
}
