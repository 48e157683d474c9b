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
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The door for clients: gives each request that there is room for a thread, and refuses the rest.
 */
public final class DataService {
  private static final int SMALL_READS_PER_TURN = 16;

  private final Supplier<@Nullable Desk> current;
  private final Environment environment;
  private final Tally tally;
  private final long arrivingBytes;

  // Apart, so that writes waiting for a slow log cannot keep reads out, nor the reverse.
  private final Admission writing;
  private final Admission reading;

  private final ReadScheduler readScheduler;
  private final SideBySide writePrefetcher;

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
    int smallReads = SMALL_READS_PER_TURN * turns;
    readScheduler = new ReadScheduler(environment, turns, new SideBySide(environment, smallReads));
    writePrefetcher = new SideBySide(environment, smallReads);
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
            desk -> desk.writes().write(request, limit, writePrefetcher),
            refusal ->
                WriteReply.newBuilder()
                    .addAllOutcomes(
                        Collections.nCopies(request.getChangesCount(), ReplyWire.refused(refusal)))
                    .build())
        .thenApply(tally::count);
  }

  private CompletableFuture<ReadReply> read(ReadRequest request) {
    checkBatch(request.getGetsCount());
    Function<Refusal, ReadReply> refuse = refusal -> Reads.refuse(request, refusal);
    Function<Desk, ReadReply> serve = desk -> readScheduler.read(desk.reads(), request);
    return answer(request, reading, serve, refuse).thenApply(tally::count);
  }

  private CompletableFuture<ScanReply> scan(ScanRequest request) {
    Function<Desk, ScanReply> serve = desk -> readScheduler.scan(desk.reads(), request);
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
}
