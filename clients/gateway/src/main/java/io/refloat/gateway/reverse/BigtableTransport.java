package io.refloat.gateway.reverse;

import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.ReadRowsRequest;
import com.google.bigtable.v2.ReadRowsResponse;
import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.ClientInterceptor;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.MetadataUtils;
import io.grpc.stub.StreamObserver;
import io.refloat.client.ClientOptions;
import io.refloat.client.routing.RequestFailure;
import io.refloat.client.routing.RequestFailure.Reason;
import io.refloat.environment.Backoff;
import io.refloat.environment.Environment;
import io.refloat.gateway.calls.CallMemory;
import io.refloat.gateway.calls.GatewayCall;
import io.refloat.protocol.Address;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.RowTransport;
import io.refloat.protocol.access.OnBehalfOf;
import io.refloat.protocol.data.Change;
import io.refloat.protocol.data.Get;
import io.refloat.protocol.data.Got;
import io.refloat.protocol.data.Outcome;
import io.refloat.protocol.data.Row;
import io.refloat.protocol.data.ScanReply;
import io.refloat.protocol.data.ScanRequest;
import java.nio.channels.ClosedChannelException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * Sends each request once, as Bigtable's, to the gateways in turn. It takes from an error only what
 * docs/using/bigtable.md promises, so that a drill's record checks those promises. So it sends a
 * call again only if a full gateway says that it has not begun it, and within the time that the
 * first had.
 */
public final class BigtableTransport implements RowTransport {
  /** Few enough that a long scan is many calls, and enough that one call spans shards. */
  private static final int ROWS_PER_CALL = 2_000;

  private static final Backoff BACKOFF = new Backoff(Duration.ofMillis(250), Duration.ofSeconds(4));

  private final List<Address> gateways;
  private final GrpcNetwork network;
  private final ClientInterceptor headers;
  private final AtomicInteger turn = new AtomicInteger();

  public BigtableTransport(List<Address> gateways, GrpcNetwork network) {
    this(gateways, network, new Metadata());
  }

  private BigtableTransport(List<Address> gateways, GrpcNetwork network, Metadata headers) {
    this.headers = MetadataUtils.newAttachHeadersInterceptor(headers);
    this.gateways = gateways;
    this.network = network;
  }

  /** A gateway believes the name only without TLS. */
  @Override
  public RowTransport onBehalfOf(OnBehalfOf caller) {
    var named = new Metadata();
    named.put(GatewayCall.NAME, caller.getName());
    return new BigtableTransport(gateways, network, named);
  }

  @Override
  public List<CompletableFuture<Outcome>> write(String table, List<Change> changes) {
    if (changes.size() < 2 || !changes.stream().allMatch(BigtableRequests::isBlind)) {
      return changes.stream().map(change -> write(table, change)).toList();
    }
    var responses =
        call(BigtableGrpc.getMutateRowsMethod(), BigtableRequests.batch(table, changes));
    var statuses =
        responses.thenApply(
            all -> {
              var byIndex = new com.google.rpc.Status[changes.size()];
              all.forEach(
                  part ->
                      part.getEntriesList()
                          .forEach(it -> byIndex[(int) it.getIndex()] = it.getStatus()));
              return List.of(byIndex);
            });
    return IntStream.range(0, changes.size())
        .mapToObj(index -> statuses.thenApply(all -> outcomeOf(all.get(index))))
        .toList();
  }

  private CompletableFuture<Outcome> write(String table, Change change) {
    var outcome = Outcome.newBuilder();
    if (BigtableRequests.isBlind(change)) {
      return call(BigtableGrpc.getMutateRowMethod(), BigtableRequests.blind(table, change))
          .thenApply(_ -> outcome.build());
    }
    if (change.hasCondition()) {
      boolean mustMatch = change.getCondition().hasValue();
      return call(
              BigtableGrpc.getCheckAndMutateRowMethod(),
              BigtableRequests.conditional(table, change))
          .thenApply(
              it ->
                  outcome
                      .setConditionNotMet(it.getFirst().getPredicateMatched() != mustMatch)
                      .build());
    }
    return call(
            BigtableGrpc.getReadModifyWriteRowMethod(), BigtableRequests.increment(table, change))
        .thenApply(it -> it.getFirst().getRow().getFamilies(0).getColumns(0).getCells(0).getValue())
        .thenApply(value -> outcome.addCounters(value.asReadOnlyByteBuffer().getLong()).build());
  }

  @Override
  public CompletableFuture<Got> get(String table, Get get) {
    ReadRowsRequest.Builder request = BigtableRequests.read(table, get.getSelection());
    request.getRowsBuilder().addRowKeys(get.getRow());
    return read(request)
        .thenApply(
            rows ->
                rows.isEmpty()
                    ? Got.getDefaultInstance()
                    : Got.newBuilder().setRow(rows.getFirst()).build());
  }

  @Override
  public CompletableFuture<ScanReply> scan(String table, ScanRequest scan) {
    int limit = Math.min(scan.getMaxRows(), ROWS_PER_CALL);
    ReadRowsRequest.Builder request = BigtableRequests.read(table, scan.getSelection());
    request
        .setRowsLimit(limit)
        .getRowsBuilder()
        .addRowRangesBuilder()
        .setStartKeyClosed(scan.getRange().getStart())
        .setEndKeyOpen(scan.getRange().getEnd());
    return read(request)
        .thenApply(
            rows -> {
              var reply = ScanReply.newBuilder().addAllRows(rows);
              if (rows.size() == limit) {
                reply.setResumeAt(rows.getLast().getKey().concat(ByteString.copyFrom(new byte[1])));
              }
              return reply.build();
            });
  }

  private CompletableFuture<List<Row>> read(ReadRowsRequest.Builder request) {
    return call(BigtableGrpc.getReadRowsMethod(), request.build())
        .thenApply(BigtableTransport::rowsOf);
  }

  private static List<Row> rowsOf(List<ReadRowsResponse> responses) {
    var rows = new ArrayList<Row>();
    var row = Row.newBuilder();
    var cell = io.refloat.protocol.data.Cell.newBuilder();
    for (var chunk : responses.stream().flatMap(it -> it.getChunksList().stream()).toList()) {
      row.setKey(row.getKey().concat(chunk.getRowKey()));
      cell.setFamily(chunk.hasFamilyName() ? chunk.getFamilyName().getValue() : cell.getFamily())
          .setQualifier(
              chunk.hasQualifier() ? chunk.getQualifier().getValue() : cell.getQualifier())
          .setTimestampMicros(Math.max(chunk.getTimestampMicros(), cell.getTimestampMicros()))
          .setValue(cell.getValue().concat(chunk.getValue()));
      if (chunk.getValueSize() == 0) {
        row.addCells(cell.build());
        cell.clearTimestampMicros().clearValue();
      }
      if (chunk.getCommitRow()) {
        rows.add(row.build());
        row.clear();
      }
    }
    return rows;
  }

  private <Q, R> CompletableFuture<List<R>> call(MethodDescriptor<Q, R> method, Q request) {
    var result = new CompletableFuture<List<R>>();
    var options = CallOptions.DEFAULT.withDeadlineAfter(ClientOptions.DEFAULT.timeout());
    attempt(method, request, options, 1, result);
    return result;
  }

  private <Q, R> void attempt(
      MethodDescriptor<Q, R> method,
      Q request,
      CallOptions options,
      int number,
      CompletableFuture<List<R>> result) {
    Address gateway = gateways.get(Math.floorMod(turn.getAndIncrement(), gateways.size()));
    var responses = new ArrayList<R>();
    ClientCalls.asyncServerStreamingCall(
        headers.interceptCall(method, options.withWaitForReady(), network.channel(gateway)),
        request,
        new StreamObserver<>() {
          @Override
          public void onNext(R response) {
            responses.add(response);
          }

          @Override
          public void onError(Throwable failure) {
            Status status = Status.fromThrowable(failure);
            if (CallMemory.NOT_BEGUN.equals(status.getDescription())) {
              Environment environment = Environment.system();
              environment.after(
                  BACKOFF.after(number, environment.random()),
                  () -> attempt(method, request, options, number + 1, result));
            } else {
              result.completeExceptionally(failureOf(status));
            }
          }

          @Override
          public void onCompleted() {
            result.complete(responses);
          }
        });
  }

  private static Outcome outcomeOf(com.google.rpc.Status entry) {
    Status status = Status.fromCodeValue(entry.getCode()).withDescription(entry.getMessage());
    if (!status.isOk()) {
      throw failureOf(status);
    }
    return Outcome.getDefaultInstance();
  }

  /** What no fault excuses is called invalid, which a drill reports. */
  static RequestFailure failureOf(Status status) {
    String why = status.getCode() + ": " + status.getDescription();
    if (status.getCause() instanceof ClosedChannelException) {
      // This process's own gRPC calls that UNKNOWN, when a gateway dies under a call.
      return new RequestFailure(Reason.TIMED_OUT, why, true, null);
    }
    return switch (status.getCode()) {
      case DEADLINE_EXCEEDED, CANCELLED, UNAVAILABLE ->
          new RequestFailure(Reason.TIMED_OUT, why, true, null);
      case ABORTED -> new RequestFailure(Reason.OVERLOADED, why, false, null);
      case NOT_FOUND -> new RequestFailure(Reason.NO_SUCH_TABLE, why, false, null);
      case RESOURCE_EXHAUSTED -> new RequestFailure(Reason.STORAGE_FULL, why, false, null);
      default -> new RequestFailure(Reason.INVALID, why, false, null);
    };
  }
}
