package io.refloat.server.rpc;

import static io.refloat.server.scheduling.RequestScheduler.NO_TABLE;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.Message;
import io.refloat.environment.Environment;
import io.refloat.environment.VersionGate;
import io.refloat.protocol.Callers;
import io.refloat.protocol.Limits;
import io.refloat.protocol.Routes;
import io.refloat.protocol.TrackedReply;
import io.refloat.protocol.data.DataGrpc;
import io.refloat.protocol.data.Progress;
import io.refloat.protocol.data.ReadReply;
import io.refloat.protocol.data.ReadRequest;
import io.refloat.protocol.data.Refusal;
import io.refloat.protocol.data.ScanReply;
import io.refloat.protocol.data.ScanRequest;
import io.refloat.protocol.data.WriteReply;
import io.refloat.protocol.data.WriteRequest;
import io.refloat.server.hosting.HostedShard;
import io.refloat.server.hosting.HostedShardId;
import io.refloat.server.hosting.HostedShards;
import io.refloat.server.lifecycle.ServerCounters;
import io.refloat.server.lifecycle.TimeChecks;
import io.refloat.server.rpc.PendingCall.Tickets;
import io.refloat.server.scheduling.RequestScheduler;
import io.refloat.server.wal.StorageClockCheck;
import io.refloat.server.wal.WriteAheadLog;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The door for clients: admits each call that there is room for, and refuses the rest at once. */
public final class DataService {
  /** A request is held as it was parsed, as a shard takes it, as an edit and in the log's entry. */
  private static final int HEAP_PER_WIRE_BYTE = 4;

  /** The objects around a call or an item, with a parked thread's if it has one. */
  private static final int HEAP_PER_ITEM = 1 << 10;

  private static final int HEAP_PER_PART = 256;

  private final Supplier<@Nullable Desk> current;
  private final TimeChecks time;
  private final RequestScheduler scheduler;
  private final WaitingCallers callers;
  private final Environment environment;
  private final RequestMetrics tally;
  private final SlowRequestLog slowLog;
  private final VersionGate version;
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
      StorageClockCheck clocks) {
    long tableOf(long shardId) {
      HostedShard hosted = shards.find(new HostedShardId(shardId));
      return hosted == null ? NO_TABLE : hosted.table();
    }

    boolean isOpening(long shardId) {
      HostedShard hosted = shards.find(new HostedShardId(shardId));
      return hosted == null || hosted.isOpening();
    }

    String tableNameOf(long shardId) {
      HostedShard hosted = shards.find(new HostedShardId(shardId));
      return hosted == null ? "(unknown)" : hosted.schema().tableName();
    }

    boolean limitsAge(long shardId) {
      HostedShard hosted = shards.find(new HostedShardId(shardId));
      return hosted != null && hosted.schema().limitsAge();
    }

    private boolean limitsAge(RowOperations<?, ?> operations) {
      return IntStream.range(0, operations.count())
          .anyMatch(index -> limitsAge(operations.item(index).shardId()));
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
      VersionGate version) {
    this.slowLog = slowLog;
    this.version = version;
    this.current = current;
    this.time = time;
    this.scheduler = scheduler;
    callers = new WaitingCallers(scheduler::areReadsWaitingForMemory);
    this.environment = environment;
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
      reply =
          changes == null
              ? completedFuture(desk.writes().refuseAsHeldUp(request))
              : admit(request, desk, changes, tickets);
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
      reply = admit(request, desk, desk.reads().of(request), tickets);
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
      reply = admit(request, desk, desk.reads().of(request), tickets);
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

  /** A client mixes tables only in small calls, so the first item may speak for the rest. */
  private <A, R> CompletableFuture<R> admit(
      Message request, Desk desk, RowOperations<A, R> operations, @Nullable Tickets<R> tickets) {
    long table = operations.count() == 0 ? NO_TABLE : desk.tableOf(operations.item(0).shardId());
    long bytes = heapBytes(request, operations);
    Runnable release = scheduler.admit(table, bytes);
    if (release == null) {
      return completedFuture(refuseAll(operations, RequestRefusals.BUSY, table));
    }
    boolean isHeld = operations.count() > 0 && desk.isOpening(operations.item(0).shardId());
    Runnable noteEnd = slowLog.begin(request, operations, desk::tableNameOf, isHeld);
    Runnable end =
        () -> {
          release.run();
          noteEnd.run();
        };
    var reply = new TrackedReply<R>();
    var terms =
        new PendingCall.Terms<>(
            tickets,
            () -> withReceipt(loadOf(table), desk),
            callers.callOf(
                Callers.connection(),
                () -> scheduler.mayKeepOthersOut(table, bytes),
                Callers.keepsPace()),
            end);
    var call = new PendingCall<>(operations, terms, environment, reply);
    call.endWithTheCallerOf(reply);
    call.keepCallerWaiting();
    Supplier<TimeChecks.Check> checks =
        () ->
            request instanceof WriteRequest write
                ? time.ofWrite(desk.limitsAge(operations), write, desk.clocks())
                : time.ofRead(desk.limitsAge(operations));
    var runner = new CallRunner<>(operations, call, scheduler, environment);
    runner.startWith(CallContext.onceTimeIsChecked(desk, checks, tickets != null));
    return reply;
  }

  /** No answer rests on an edit past this end, so its client can tell if a fence falls short. */
  private Progress.Builder withReceipt(Progress.Builder progress, Desk desk) {
    return progress.setIncarnation(desk.incarnation()).setLogEnd(desk.log().editsEnd());
  }

  private Progress.Builder loadOf(long table) {
    return Progress.newBuilder()
        .setClusterVersion(version.activeAtLeast().number())
        .setIsAlone(time.isAlone())
        .setCreditBytes(scheduler.credit(table))
        .setShortOfProcessors(scheduler.isShortOfProcessors(table));
  }

  private static long heapBytes(Message request, RowOperations<?, ?> operations) {
    return (long) HEAP_PER_WIRE_BYTE * request.getSerializedSize()
        + HEAP_PER_ITEM * (operations.count() + 1L)
        + HEAP_PER_PART * operations.parts();
  }

  private <A, R> R refuseAll(RowOperations<A, R> operations, Refusal refusal, long table) {
    return operations.reply(
        Collections.nCopies(operations.count(), operations.refused(refusal)),
        loadOf(table).build());
  }
}
