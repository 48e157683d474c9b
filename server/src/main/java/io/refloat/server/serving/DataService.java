package io.refloat.server.serving;

import com.google.protobuf.Message;
import io.refloat.environment.Environment;
import io.refloat.protocol.Limits;
import io.refloat.protocol.Routes;
import io.refloat.protocol.data.DataGrpc;
import io.refloat.protocol.data.ReadReply;
import io.refloat.protocol.data.ReadRequest;
import io.refloat.protocol.data.Refusal;
import io.refloat.protocol.data.ScanReply;
import io.refloat.protocol.data.ScanRequest;
import io.refloat.protocol.data.WriteReply;
import io.refloat.protocol.data.WriteRequest;
import io.refloat.server.life.Counters;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The door for clients: gives each request that there is room for a thread, and refuses the rest.
 */
public final class DataService {
  private static final int SMALL_REPLY_BYTES = 8 << 10;

  /** So few are read one after another, unless they must wait anyway. */
  private static final int FEW_ROWS = 4;

  private static final int PREFETCHES_PER_TURN = 16;

  private final Supplier<@Nullable Desk> current;
  private final Environment environment;
  private final Tally tally;
  private final long arrivingBytes;

  // Apart, so that writes waiting for a slow log cannot keep reads out, nor the reverse.
  private final Admission writing;
  private final Admission reading;

  // A read's size is not known beforehand, so its memory is bounded by taking turns. Gets have
  // their own, or each batch of them would stand behind every waiting scan.
  private final Semaphore getTurns;
  private final Semaphore scanTurns;
  private final Prefetcher readPrefetcher;
  private final Prefetcher writePrefetcher;

  /** What one incarnation offers to clients. */
  public record Desk(Writes writes, Reads reads) {}

  /**
   * @param current gives null between incarnations
   * @param requestBytes how much of requests may be in flight
   */
  public DataService(
      Supplier<@Nullable Desk> current,
      long requestBytes,
      Environment environment,
      Counters counters) {
    this.current = current;
    this.environment = environment;
    this.tally = new Tally(counters, environment);
    arrivingBytes = 2 * requestBytes;
    writing = new Admission(requestBytes);
    reading = new Admission(requestBytes / 2);
    int turns = Math.clamp(requestBytes / Reads.REPLY_BYTES, 4, 128);
    getTurns = new Semaphore(turns, true);
    scanTurns = new Semaphore(turns, true);
    readPrefetcher = new Prefetcher(environment, PREFETCHES_PER_TURN * turns);
    writePrefetcher = new Prefetcher(environment, PREFETCHES_PER_TURN * turns);
  }

  public void addTo(Routes routes) {
    routes
        .add(DataGrpc.getWriteMethod(), arrivingBytes, this::write)
        .add(DataGrpc.getReadMethod(), this::read)
        .add(DataGrpc.getScanMethod(), this::scan);
  }

  private CompletableFuture<WriteReply> write(WriteRequest request) {
    checkBatch(request.getChangesCount());
    var limit = TimeLimit.fromNow(environment);
    return answer(
            request,
            writing,
            desk -> write(desk, request, limit),
            refusal ->
                WriteReply.newBuilder()
                    .addAllOutcomes(
                        Collections.nCopies(request.getChangesCount(), ReplyWire.refused(refusal)))
                    .build())
        .thenApply(tally::count);
  }

  private WriteReply write(Desk desk, WriteRequest request, TimeLimit limit) {
    List<Runnable> fetches = desk.reads().fetchesFor(request);
    if (fetches.size() > FEW_ROWS) {
      writePrefetcher.fetchWhatFits(fetches);
    }
    return desk.writes().write(request, limit);
  }

  private CompletableFuture<ReadReply> read(ReadRequest request) {
    checkBatch(request.getGetsCount());
    Function<Refusal, ReadReply> refuse = refusal -> Reads.refuse(request, refusal);
    Function<Desk, ReadReply> serve =
        desk -> {
          int ready = prefetch(desk, request);
          return inTurn(
              getTurns,
              () -> desk.reads().read(request, ready, TimeLimit.fromNow(environment)),
              refuse);
        };
    return answer(request, reading, serve, refuse).thenApply(tally::count);
  }

  /**
   * Returns how many of the gets to serve. Those left over would be read one at a time, and go
   * faster by being asked again.
   */
  private int prefetch(Desk desk, ReadRequest request) {
    int gets = request.getGetsCount();
    if (gets <= FEW_ROWS && getTurns.availablePermits() > 0) {
      return gets;
    }
    return Math.max(gets - readPrefetcher.fetch(desk.reads().fetchesFor(request)), 1);
  }

  private CompletableFuture<ScanReply> scan(ScanRequest request) {
    Function<Desk, ScanReply> serve =
        desk -> {
          if (scanTurns.availablePermits() == 0) {
            readPrefetcher.fetch(desk.reads().fetchesFor(request));
          }
          return inTurn(scanTurns, () -> desk.reads().scan(request), Reads::refuse);
        };
    return answer(request, reading, serve, Reads::refuse).thenApply(tally::count);
  }

  /** Even a refusal is many times the size of an empty item, so such a batch gets just one. */
  private static void checkBatch(int items) {
    if (items > Limits.MAX_BATCH_ITEMS) {
      throw new IllegalArgumentException(
          "a batch has at most " + Limits.MAX_BATCH_ITEMS + " items, not " + items);
    }
  }

  private <R> CompletableFuture<R> answer(
      Message request, Admission admission, Function<Desk, R> serve, Function<Refusal, R> refuse) {
    Desk desk = current.get();
    int bytes = request.getSerializedSize();
    if (desk == null || !admission.tryEnter(bytes)) {
      return CompletableFuture.completedFuture(
          refuse.apply(desk == null ? Refusals.NOT_HERE : Refusals.BUSY));
    }
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return serve.apply(desk);
          } finally {
            admission.leave(bytes);
          }
        },
        work -> environment.start("request", work));
  }

  /**
   * A read that has waited too long for its turn is refused. Were it served, the queue could grow
   * until every caller had given up and asked again before its turn came, and never shrink.
   *
   * <p>A small reply gives its turn back before it waits for the lease. When appends are slower
   * than the lease every read must wait for one, and this way they all share it.
   */
  private <R extends Message> R inTurn(
      Semaphore turns, Supplier<Reads.Unconfirmed<R>> read, Function<Refusal, R> refuse) {
    var wait = TimeLimit.fromNow(environment);
    Reads.Unconfirmed<R> reply;
    turns.acquireUninterruptibly();
    try {
      if (wait.hasPassed()) {
        return refuse.apply(Refusals.WAITED_TOO_LONG);
      }
      reply = read.get();
      if (reply.bytes() > SMALL_REPLY_BYTES) {
        return reply.confirmOr(refuse);
      }
    } finally {
      turns.release();
    }
    return reply.confirmOr(refuse);
  }
}
