package io.refloat.server.rpc;

import static io.refloat.server.scheduling.RequestScheduler.NO_TABLE;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.refloat.environment.Environment;
import io.refloat.environment.VersionGate;
import io.refloat.protocol.Beat;
import io.refloat.protocol.Callers;
import io.refloat.protocol.Limits;
import io.refloat.protocol.Network;
import io.refloat.protocol.Routes;
import io.refloat.protocol.TrackedReply;
import io.refloat.protocol.access.OnBehalfOf;
import io.refloat.protocol.data.Advice;
import io.refloat.protocol.data.DataGrpc;
import io.refloat.protocol.data.Origin;
import io.refloat.protocol.data.Outcome;
import io.refloat.protocol.data.Progress;
import io.refloat.protocol.data.ReadReply;
import io.refloat.protocol.data.ReadRequest;
import io.refloat.protocol.data.ScanReply;
import io.refloat.protocol.data.ScanRequest;
import io.refloat.protocol.data.WriteReply;
import io.refloat.protocol.data.WriteRequest;
import io.refloat.protocol.security.CertificateHolder;
import io.refloat.protocol.security.Proxies;
import io.refloat.server.hosting.HostedShard;
import io.refloat.server.hosting.HostedShardId;
import io.refloat.server.hosting.HostedShards;
import io.refloat.server.lifecycle.ServerCounters;
import io.refloat.server.lifecycle.TimeChecks;
import io.refloat.server.rpc.PendingCall.Tickets;
import io.refloat.server.scheduling.Admission;
import io.refloat.server.scheduling.Caller;
import io.refloat.server.scheduling.Flow;
import io.refloat.server.scheduling.RequestScheduler;
import io.refloat.server.scheduling.WorkKind;
import io.refloat.server.wal.StorageClockCheck;
import io.refloat.server.wal.WriteAheadLog;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The door for clients: admits each call that there is room for, and refuses the rest at once. */
public final class DataService {
  private final Supplier<@Nullable Desk> current;
  private final TimeChecks time;
  private final RequestScheduler scheduler;
  private final WaitingCallers callers;
  private final Environment environment;
  private final RequestMetrics tally;
  private final SlowRequestLog slowLog;
  private final VersionGate version;
  private final EqualAlarms holds;
  private final WriteMerger merger;
  private final ReadGatherer gatherer;
  private final Tickets<WriteReply> writeTickets = new Tickets<>();
  private final Tickets<ReadReply> readTickets = new Tickets<>();
  private final Tickets<ScanReply> scanTickets = new Tickets<>();

  /** What one incarnation offers to clients. */
  public record Desk(
      long incarnation,
      WriteAheadLog log,
      HostedShards shards,
      WriteHandler writes,
      ReadHandler reads,
      StorageClockCheck clocks)
      implements SlowRequestLog.Tables {
    public long tableOf(long shardId) {
      HostedShard hosted = shards.find(new HostedShardId(shardId));
      return hosted == null ? NO_TABLE : hosted.table();
    }

    boolean isOpening(long shardId) {
      HostedShard hosted = shards.find(new HostedShardId(shardId));
      return hosted == null || hosted.isOpening();
    }

    @Override
    public String tableNameOf(long shardId) {
      HostedShard hosted = shards.find(new HostedShardId(shardId));
      return hosted == null ? "(unknown)" : hosted.schema().tableName();
    }

    boolean limitsAge(long shardId) {
      HostedShard hosted = shards.find(new HostedShardId(shardId));
      return hosted != null && hosted.schema().limitsAge();
    }

    private boolean limitsAge(RowItems<?> operations) {
      for (int index = 0; index < operations.count(); index++) {
        if (limitsAge(operations.item(index).shardId())) {
          return true;
        }
      }
      return false;
    }
  }

  private record ItemsAtDesk(Desk desk, RowItems<?> operations) implements Admission.Items {
    @Override
    public int count() {
      return operations.count();
    }

    @Override
    public long tableOf(int index) {
      return desk.tableOf(operations.item(index).shardId());
    }

    @Override
    public int timeoutMillis(int index) {
      return operations.item(index).timeoutMillis();
    }

    @Override
    public boolean waitsForRecovery(int index, boolean hasDetoured) {
      HostedShard hosted = desk.shards().find(new HostedShardId(operations.item(index).shardId()));
      return hosted != null && (hasDetoured || hosted.isOpening()) && hosted.isNewlyInherited();
    }

    @Override
    public @Nullable ByteString rowOf(int index) {
      return operations.rowOf(index);
    }

    @Override
    public int bytesWritten(int index) {
      return operations.bytesWritten(index);
    }
  }

  /**
   * @param current gives null between incarnations
   */
  public DataService(
      Supplier<@Nullable Desk> current,
      TimeChecks time,
      RequestScheduler scheduler,
      Environment environment,
      ServerCounters counters,
      SlowRequestLog slowLog,
      Beat beat,
      Network network) {
    this.slowLog = slowLog;
    version = network.version();
    gatherer = new ReadGatherer(beat, environment, network);
    merger = new WriteMerger(network.afterTurn(environment), this::admitMerged, gatherer::onBeat);
    this.current = current;
    this.time = time;
    this.scheduler = scheduler;
    callers = new WaitingCallers(scheduler::areReadsWaitingForMemory);
    this.environment = environment;
    holds = new EqualAlarms(environment, PendingCall.HOLD);
    this.tally = new RequestMetrics(counters, environment);
  }

  /** Of each method's large requests, {@code arrivingBytes} may be on their way in. */
  public void addTo(Routes routes, long arrivingBytes) {
    routes
        .add(DataGrpc.getWriteMethod(), arrivingBytes, scheduler::hasRoomFor, this::write)
        .add(DataGrpc.getReadMethod(), arrivingBytes, scheduler::hasRoomFor, this::read)
        .add(DataGrpc.getScanMethod(), arrivingBytes, scheduler::hasRoomFor, this::scan);
  }

  private CompletableFuture<WriteReply> write(WriteRequest request) {
    checkBatch(request.getChangesCount());
    Desk desk = current.get();
    CompletableFuture<WriteReply> reply;
    if (request.getTicket() != 0) {
      reply = writeTickets.redeem(request.getTicket());
    } else if (desk == null) {
      reply = completedFuture(WriteHandler.refuse(request, RequestRefusals.NOT_HERE));
    } else {
      var tickets = request.getAcceptsParts() ? writeTickets : null;
      var changes = desk.writes().of(time.asUploaded(request, Callers.uploadTime()));
      if (changes == null) {
        reply = completedFuture(desk.writes().refuseAsHeldUp(request));
      } else {
        var call = arrived(request, desk, changes, tickets);
        Caller caller = callerOf(request.getOrigin());
        if (merger.tryAdd(desk, caller, call)) {
          return call.reply();
        }
        reply = admit(call, WorkKind.WRITE, caller, request.getOrigin(), desk);
      }
    }
    reply.thenAccept(tally::count);
    return reply;
  }

  private CompletableFuture<ReadReply> read(ReadRequest request) {
    checkBatch(request.getGetsCount());
    Desk desk = current.get();
    CompletableFuture<ReadReply> reply;
    if (request.getTicket() != 0) {
      reply = readTickets.redeem(request.getTicket());
    } else if (desk == null) {
      reply = completedFuture(ReadHandler.refuse(request, RequestRefusals.NOT_HERE));
    } else {
      var tickets = request.getAcceptsParts() ? readTickets : null;
      var reads = desk.reads().of(request, gatherer.wants(request.getOrigin()));
      var call = arrived(request, desk, reads, tickets);
      reply = admitRead(call, WorkKind.GET, request.getOrigin(), desk);
    }
    reply.thenAccept(tally::count);
    return reply;
  }

  private CompletableFuture<ScanReply> scan(ScanRequest request) {
    Desk desk = current.get();
    CompletableFuture<ScanReply> reply;
    if (request.getTicket() != 0) {
      reply = scanTickets.redeem(request.getTicket());
    } else if (desk == null) {
      reply = completedFuture(ReadHandler.refuse(RequestRefusals.NOT_HERE));
    } else {
      var tickets = request.getAcceptsParts() ? scanTickets : null;
      var reads = desk.reads().of(request, gatherer.wants(request.getOrigin()));
      var call = arrived(request, desk, reads, tickets);
      reply = admitRead(call, WorkKind.SCAN, request.getOrigin(), desk);
    }
    reply.thenAccept(tally::count);
    return reply;
  }

  /** Even a refusal is many times the size of an empty item, so such a batch gets just one. */
  private static void checkBatch(int items) {
    if (items > Limits.MAX_BATCH_ITEMS) {
      throw new IllegalArgumentException(
          "a batch has at most " + Limits.MAX_BATCH_ITEMS + " items, not " + items);
    }
  }

  private <Q extends Message, A, R> ArrivedCall<Q, A, R> arrived(
      Q request, Desk desk, RowOperations<A, R> operations, @Nullable Tickets<R> tickets) {
    boolean isHeld = operations.count() > 0 && desk.isOpening(operations.item(0).shardId());
    return new ArrivedCall<>(
        request,
        operations,
        tickets,
        Callers.current(),
        isHeld,
        environment.nanos(),
        new TrackedReply<>());
  }

  private <A, R> CompletableFuture<R> admitRead(
      ArrivedCall<?, A, R> call, WorkKind kind, Origin origin, Desk desk) {
    Caller caller = callerOf(origin);
    if (!call.operations().isPatient() || !call.mayWaitUncounted()) {
      return admit(call, kind, caller, origin, desk);
    }
    gatherer.add(
        () -> {
          try {
            var _ = admit(call, kind, caller, origin, desk);
          } catch (RuntimeException e) {
            call.reply().completeExceptionally(e);
          }
        });
    return call.reply();
  }

  private <A, R> CompletableFuture<R> admit(
      ArrivedCall<?, A, R> call, WorkKind kind, Caller caller, Origin origin, Desk desk) {
    RowOperations<A, R> operations = call.operations();
    Admission admission =
        scheduler.admit(
            new Admission.Call(
                caller,
                kind,
                origin,
                new ItemsAtDesk(desk, operations),
                call.request().getSerializedSize(),
                call.heapBytes()));
    if (!admission.isGranted()) {
      call.reply().handOver(refuseAll(operations, admission, 0));
      return call.reply();
    }
    Runnable endTurn = Callers.keepTurn();
    Runnable release =
        () -> {
          admission.release();
          endTurn.run();
        };
    PendingCall<A, R> pending = pending(call, desk, admission, release);
    pending.keepCallerWaiting(holds);
    Supplier<TimeChecks.Check> checks =
        () ->
            call.request() instanceof WriteRequest write
                ? time.ofWrites(desk.limitsAge(operations), List.of(write), desk.clocks())
                : time.ofRead(desk.limitsAge(operations));
    var runner = new CallRunner<>(operations, pending, admission, scheduler, environment);
    admission.begin(
        operations.isSmall(),
        () ->
            runner.startWith(CallContext.onceTimeIsChecked(desk, checks, call.tickets() != null)));
    return call.reply();
  }

  private void admitMerged(WriteMerger.Kind kind, MergedWrites writes) {
    Desk desk = kind.desk();
    Admission admission =
        scheduler.admit(
            new Admission.Call(
                kind.caller(),
                WorkKind.WRITE,
                writes.origin(),
                new ItemsAtDesk(desk, writes),
                writes.wireBytes(),
                writes.heapBytes()));
    if (!admission.isGranted()) {
      for (MergedWrites.Member member : writes.members) {
        WriteReply reply = refuseAll(member.call.operations(), admission, member.first);
        tally.count(reply);
        member.call.reply().handOver(reply);
      }
      return;
    }
    var replies = new MergedReplies(writes, new MergedAtDesk(desk, admission), environment);
    replies.keepCallersWaiting(holds);
    Supplier<TimeChecks.Check> checks =
        () -> time.ofWrites(kind.limitsAge(), writes.requests(), desk.clocks());
    new CallRunner<>(writes, replies, admission, scheduler, environment)
        .startWith(CallContext.onceTimeIsChecked(desk, checks, true));
  }

  private final class MergedAtDesk implements MergedReplies.Door {
    private final Desk desk;
    private final Admission admission;

    MergedAtDesk(Desk desk, Admission admission) {
      this.desk = desk;
      this.admission = admission;
    }

    @Override
    public Progress progress() {
      return withReceipt(loadOf(admission), desk).build();
    }

    @Override
    public void count(
        ArrivedCall<WriteRequest, Outcome, WriteReply> call, WriteReply reply, long nanos) {
      tally.count(reply);
      slowLog.ended(call, desk, nanos);
    }

    @Override
    public PendingCall<Outcome, WriteReply> answerInParts(
        ArrivedCall<WriteRequest, Outcome, WriteReply> call, Runnable release) {
      call.reply().thenAccept(tally::count);
      return pending(call, desk, admission, release);
    }

    @Override
    public void release() {
      admission.release();
    }
  }

  /** With TLS a caller is who its certificate says, or a gateway that has seen it. */
  private static Caller callerOf(Origin origin) {
    OnBehalfOf claim = origin.getOnBehalfOf();
    String claimed = claim.getName().isEmpty() ? origin.getCaller() : claim.getName();
    if (claimed.length() > Limits.MAX_NAME_LENGTH) {
      throw new IllegalArgumentException(
          "a caller's name has at most " + Limits.MAX_NAME_LENGTH + " characters");
    }
    return new Caller(
        Proxies.caller(claim).map(CertificateHolder::name).orElse(claimed),
        origin.getLowPriority() ? Caller.Priority.LOW : Caller.Priority.NORMAL);
  }

  private <A, R> PendingCall<A, R> pending(
      ArrivedCall<?, A, R> call, Desk desk, Admission admission, Runnable release) {
    Callers.Peer peer = call.peer();
    var terms =
        new PendingCall.Terms<>(
            call.tickets(),
            () -> withReceipt(loadOf(admission), desk),
            callers.callOf(peer.connection(), admission::mayKeepOthersOut, peer::keepsPace),
            () -> {
              release.run();
              slowLog.ended(call, desk, environment.nanos());
            });
    var pending = new PendingCall<>(call.operations(), terms, environment, call.reply());
    pending.endWithTheCallerOf(call.reply());
    return pending;
  }

  /** No answer rests on an edit past this end, so its client can tell if a fence falls short. */
  private Progress.Builder withReceipt(Progress.Builder progress, Desk desk) {
    return progress.setIncarnation(desk.incarnation()).setLogEnd(desk.log().editsEnd());
  }

  private Progress.Builder loadOf(Admission admission) {
    Flow flow = admission.firstFlow();
    Advice advice = admission.advice();
    var progress = Progress.newBuilder();
    return (advice == null ? progress : progress.setAdvice(advice))
        .setClusterVersion(version.activeAtLeast().number())
        .setIsAlone(time.isAlone())
        .setCreditBytes(admission.creditWithin(scheduler.credit(flow)));
  }

  /** {@code first} is the index of the first of these items among those of the admission. */
  private <A, R> R refuseAll(RowOperations<A, R> operations, Admission admission, int first) {
    List<A> refusals =
        IntStream.range(first, first + operations.count())
            .mapToObj(index -> Objects.requireNonNull(admission.refusalAtTheDoor(index)))
            .map(operations::refused)
            .toList();
    return operations.reply(refusals, loadOf(admission).build());
  }
}
