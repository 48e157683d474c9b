package io.refloat.gateway;

import static com.google.cloud.bigtable.data.v2.models.Filters.FILTERS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.MutateRowsRequest;
import com.google.bigtable.v2.Mutation;
import com.google.bigtable.v2.ReadRowsRequest;
import com.google.cloud.bigtable.data.v2.models.Filters.Filter;
import com.google.cloud.bigtable.data.v2.models.Query;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnknownFieldSet;
import io.grpc.Attributes;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientStreamTracer;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.ClientCalls;
import io.refloat.client.RowChange;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** After each attack on a gateway with a heap of 256 MB, it lives, serves, and holds nothing. */
class HostileCallerTest extends BigtableTestCase {
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final MethodDescriptor<?, ?> READ = BigtableGrpc.getReadRowsMethod();
  private static final MethodDescriptor<?, ?> WRITE = BigtableGrpc.getMutateRowsMethod();

  private final List<ManagedChannel> channels = Stream.generate(cluster::channel).limit(4).toList();
  private final Channel channel = channels.getFirst();

  @AfterEach
  void theGatewayIsAsGoodAsNew() {
    channels.forEach(ManagedChannel::shutdownNow);
    assertThat(cluster.local.dead()).isEmpty();
    await().atMost(PATIENCE).until(() -> metric("refloat_gateway_memory_bytes") == 0);
    assertServes();
  }

  private void assertServes() {
    write("healthy", set("g", "q", 0, "v"));
    assertThat(read("healthy")).containsExactly("g:q@0=v");
  }

  private double metric(String name) throws IOException {
    var url = URI.create("http://" + cluster.address().http().orElseThrow() + "/metrics").toURL();
    try (InputStream page = url.openStream()) {
      return new String(page.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> line.startsWith(name))
          .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
          .sum();
    }
  }

  private void fill(int rows, int bytes) {
    ByteString value = bytes("a".repeat(bytes));
    for (int row = 0; row < rows; row++) {
      cluster.direct.table(name).write(RowChange.of("r" + row).put("f", bytes("q"), value));
    }
  }

  private ReadRowsRequest scan(Filter filter) {
    return ReadRowsRequest.newBuilder()
        .setTableName(GatewayCluster.resource(name))
        .setFilter(filter.toProto())
        .build();
  }

  /** The same method, for requests that its messages could not hold. */
  private static MethodDescriptor<Empty, Empty> untyped(MethodDescriptor<?, ?> method) {
    var marshaller = ProtoUtils.marshaller(Empty.getDefaultInstance());
    return method.toBuilder(marshaller, marshaller).build();
  }

  private static Empty field(int number, ByteString bytes) {
    var field = UnknownFieldSet.Field.newBuilder().addLengthDelimited(bytes).build();
    return Empty.newBuilder()
        .setUnknownFields(UnknownFieldSet.newBuilder().addField(number, field).build())
        .build();
  }

  private static Empty untyped(MessageLite request) throws IOException {
    return Empty.parseFrom(request.toByteString());
  }

  private void call(MethodDescriptor<?, ?> method, Empty request, CallOptions options) {
    ClientCalls.blockingServerStreamingCall(channel, untyped(method), options, request)
        .forEachRemaining(_ -> {});
  }

  /** Sends on many calls, and reads nothing. */
  private void flood(MethodDescriptor<?, ?> method, Empty request, int calls, boolean finish) {
    for (int i = 0; i < calls; i++) {
      var call = channels.get(i % channels.size()).newCall(untyped(method), CallOptions.DEFAULT);
      call.start(new ClientCall.Listener<>() {}, new Metadata());
      call.sendMessage(request);
      if (finish) {
        call.halfClose();
      }
    }
  }

  private void awaitShed(double before, int more) {
    await().atMost(PATIENCE).until(() -> metric("refloat_gateway_shed_total") >= before + more);
  }

  @Test
  void scansThatAreNeverReadMakeWayForOthers() throws IOException {
    fill(6, 2 << 20);
    double before = metric("refloat_gateway_shed_total");

    flood(READ, untyped(scan(FILTERS.pass())), 200, true);

    awaitShed(before, 100);
    assertThat(data.readRows(Query.create(table).prefix("r"))).hasSize(6);
  }

  /** Each page is then a few rows, and is asked for anew from the last key. */
  @Test
  void aScanIsWholeWhileMemoryIsShort() {
    fill(120, 20 << 10);
    var keys = IntStream.range(0, 120).mapToObj(row -> "r" + row).sorted().toList();
    flood(WRITE, field(1, bytes("a".repeat(16 << 20))), 1, false);
    await().atMost(PATIENCE).until(() -> metric("refloat_gateway_memory_bytes") > 32 << 20);

    assertThat(data.readRows(Query.create(table)))
        .map(row -> row.getKey().toStringUtf8())
        .isEqualTo(keys);
    assertThat(data.readRows(Query.create(table).range("r1", "r2").range("r3", "r5").limit(40)))
        .map(row -> row.getKey().toStringUtf8())
        .isEqualTo(keys.stream().filter(key -> key.matches("r[134].*")).limit(40).toList());
  }

  @Test
  void requestsThatAreNeverFinishedMakeWayForOthers() throws IOException {
    double before = metric("refloat_gateway_shed_total");

    flood(WRITE, field(1, bytes("a".repeat(4 << 20))), 100, false);

    awaitShed(before, 70);
    await().atMost(PATIENCE).untilAsserted(this::assertServes);
  }

  @Test
  void oneGetOfMoreLargeRowsThanFitTakesThemInTurn() {
    fill(16, 8 << 20);
    Query all = Query.create(table);
    IntStream.range(0, 16).forEach(row -> all.rowKey("r" + row));

    assertThat(data.readRows(all.filter(FILTERS.value().strip()))).hasSize(16);
  }

  @Test
  void aRowThatCouldNeverFitIsRefusedBeforeItHasAllArrived() {
    ByteString value = bytes("a".repeat(6 << 20));
    IntStream.range(0, 16)
        .forEach(
            i ->
                cluster
                    .direct
                    .table(name)
                    .write(RowChange.of("r").put("f", bytes("q" + i), value)));

    assertFails(Status.Code.RESOURCE_EXHAUSTED, "heap", () -> read("r"));
  }

  @Test
  void aRequestOfMillionsOfPartsOrLevelsIsRefusedUnparsed() throws IOException {
    var mutations = Collections.nCopies(2_000_000, Mutation.getDefaultInstance());
    Empty wide =
        field(
            2,
            MutateRowsRequest.Entry.newBuilder().addAllMutations(mutations).build().toByteString());
    assertFails(
        Status.Code.RESOURCE_EXHAUSTED, "heap", () -> call(WRITE, wide, CallOptions.DEFAULT));

    ByteString chain = ByteString.EMPTY;
    for (int level = 0; level < 20_000; level++) {
      chain = field(1, chain).toByteString();
    }
    Empty deep = field(3, chain);
    assertFails(
        Status.Code.INVALID_ARGUMENT, "nested", () -> call(READ, deep, CallOptions.DEFAULT));
  }

  @Test
  void aCompressedRequestIsPaidForAsItGrows() {
    Empty bomb = field(1, bytes("a".repeat(60 << 20)));

    assertFails(
        Status.Code.RESOURCE_EXHAUSTED,
        "heap",
        () -> call(WRITE, bomb, CallOptions.DEFAULT.withCompression("gzip")));
  }

  @Test
  void theLargestBatchesMayFailEntryByEntry() {
    var batch = MutateRowsRequest.newBuilder().setTableName(GatewayCluster.resource(name));
    for (int row = 0; row < 35_000; row++) {
      batch
          .addEntriesBuilder()
          .setRowKey(bytes("r" + row % 30_000))
          .addMutationsBuilder()
          .getDeleteFromFamilyBuilder()
          .setFamilyName("absent");
    }
    var responses = BigtableGrpc.newBlockingStub(channel).mutateRows(batch.build());

    assertThat(
            Streams.stream(responses)
                .flatMap(it -> it.getEntriesList().stream())
                .filter(it -> it.getStatus().getCode() == Status.Code.INVALID_ARGUMENT.value())
                .count())
        .isEqualTo(35_000);
  }

  @Test
  void filtersThatMultiplyCellsOrNestPatternsAreRefused() {
    fill(1, 1);
    var doubling = FILTERS.chain();
    IntStream.range(0, 60)
        .forEach(
            _ ->
                doubling.filter(
                    FILTERS.interleave().filter(FILTERS.pass()).filter(FILTERS.pass())));
    assertFails(Status.Code.RESOURCE_EXHAUSTED, "heap", () -> data.readRow(table, "r0", doubling));

    Filter nested = FILTERS.value().regex("(".repeat(10_000) + "a" + ")".repeat(10_000));
    assertFails(Status.Code.INVALID_ARGUMENT, "nested", () -> data.readRow(table, "r0", nested));
  }

  @Test
  void aPatternThatWouldTakeHoursEndsAtItsDeadline() throws IOException {
    fill(1, 2 << 20);
    Empty costly = untyped(scan(FILTERS.value().regex("(?:.*a){1000}b")));

    Throwable ending =
        catchThrowable(() -> call(READ, costly, CallOptions.DEFAULT.withDeadlineAfter(1, SECONDS)));

    assertThat(Status.fromThrowable(ending).getCode())
        .as("%s", ending)
        .isEqualTo(Status.Code.DEADLINE_EXCEEDED);
    await().atMost(PATIENCE).until(() -> metric("refloat_gateway_memory_bytes") == 0);
  }

  /** A caller's own timer may be late, and a bare reset must not get in before it. */
  @Test
  void aCallerThatDoesNotWatchItsDeadlineIsToldThatItHasPassed() throws IOException {
    fill(1, 2 << 20);
    Empty costly = untyped(scan(FILTERS.value().regex("(?:.*a){1000}b")));
    var oneSecond =
        new ClientStreamTracer() {
          @Override
          public void streamCreated(Attributes transport, Metadata headers) {
            headers.put(Metadata.Key.of("grpc-timeout", Metadata.ASCII_STRING_MARSHALLER), "1S");
          }
        };
    var options =
        CallOptions.DEFAULT.withStreamTracerFactory(
            new ClientStreamTracer.Factory() {
              @Override
              public ClientStreamTracer newClientStreamTracer(
                  ClientStreamTracer.StreamInfo stream, Metadata headers) {
                return oneSecond;
              }
            });

    assertFails(Status.Code.DEADLINE_EXCEEDED, "deadline", () -> call(READ, costly, options));
  }

  @Test
  void patternsThatWouldTakeHoursShareTheProcessorsAndEndWithTheirCallers() throws IOException {
    fill(1, 2 << 20);
    Empty costly = untyped(scan(FILTERS.value().regex("(?:.*a){1000}b")));

    flood(READ, costly, 16, true);

    // The others may also want its memory before its time is up.
    assertThat(
            Status.fromThrowable(
                    catchThrowable(
                        () ->
                            call(READ, costly, CallOptions.DEFAULT.withDeadlineAfter(1, SECONDS))))
                .getCode())
        .isIn(Status.Code.DEADLINE_EXCEEDED, Status.Code.UNAVAILABLE);
    assertServes();
  }
}
