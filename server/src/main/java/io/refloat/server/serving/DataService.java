package io.refloat.server.serving;

import com.google.protobuf.Message;
import io.refloat.environment.Environment;
import io.refloat.protocol.Routes;
import io.refloat.protocol.data.DataGrpc;
import io.refloat.protocol.data.Got;
import io.refloat.protocol.data.Outcome;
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
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The door for clients: gives each request that there is room for a thread, and refuses the rest.
 */
public final class DataService {
  private final Supplier<@Nullable Desk> current;
  private final Environment environment;
  private final Counters counters;

  // Apart, so that writes waiting for a slow log cannot keep reads out, nor the reverse.
  private final Admission writing;
  private final Admission reading;

  /** A read's size is not known beforehand, so its memory is bounded by taking turns. */
  private final Semaphore readTurns;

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
    this.counters = counters;
    writing = new Admission(requestBytes);
    reading = new Admission(requestBytes / 2);
    readTurns = new Semaphore(Math.clamp(2 * requestBytes / Reads.REPLY_BYTES, 8, 256), true);
  }

  public void addTo(Routes routes) {
    routes
        .add(DataGrpc.getWriteMethod(), this::write)
        .add(DataGrpc.getReadMethod(), this::read)
        .add(DataGrpc.getScanMethod(), this::scan);
  }

  private CompletableFuture<WriteReply> write(WriteRequest request) {
    return answer(
            request,
            writing,
            desk -> desk.writes().write(request),
            refusal ->
                WriteReply.newBuilder()
                    .addAllOutcomes(
                        Collections.nCopies(request.getChangesCount(), ReplyWire.refused(refusal)))
                    .build())
        .thenApply(this::counted);
  }

  private CompletableFuture<ReadReply> read(ReadRequest request) {
    return answer(
            request,
            reading,
            desk -> inTurn(() -> desk.reads().read(request)),
            refusal -> Reads.refuse(request, refusal))
        .thenApply(this::counted);
  }

  private CompletableFuture<ScanReply> scan(ScanRequest request) {
    return answer(request, reading, desk -> inTurn(() -> desk.reads().scan(request)), Reads::refuse)
        .thenApply(this::counted);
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

  private <R> R inTurn(Supplier<R> read) {
    readTurns.acquireUninterruptibly();
    try {
      return read.get();
    } finally {
      readTurns.release();
    }
  }

  private WriteReply counted(WriteReply reply) {
    int refused = 0;
    int applied = 0;
    for (Outcome outcome : reply.getOutcomesList()) {
      if (outcome.hasRefusal()) {
        refused++;
      } else if (!outcome.getConditionNotMet()) {
        applied++;
      }
    }
    counters.changesApplied().add(applied);
    counters.requestsRefused().add(refused);
    return reply;
  }

  private ReadReply counted(ReadReply reply) {
    counters.requestsRefused().add(reply.getResultsList().stream().filter(Got::hasRefusal).count());
    return reply;
  }

  private ScanReply counted(ScanReply reply) {
    counters.requestsRefused().add(reply.hasRefusal() ? 1 : 0);
    return reply;
  }
}
