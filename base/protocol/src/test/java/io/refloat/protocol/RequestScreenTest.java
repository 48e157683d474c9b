package io.refloat.protocol;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.grpc.CallOptions;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.stub.ClientCalls;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.admin.CheckReceiptsRequest;
import io.refloat.protocol.admin.CreateTable;
import io.refloat.protocol.admin.SubmitRequest;
import io.refloat.protocol.calls.Asked;
import io.refloat.protocol.control.HeartbeatRequest;
import io.refloat.protocol.control.MembershipGrpc;
import io.refloat.protocol.control.ShardLoad;
import io.refloat.protocol.data.Change;
import io.refloat.protocol.data.Column;
import io.refloat.protocol.data.DataGrpc;
import io.refloat.protocol.data.Mutation;
import io.refloat.protocol.data.Put;
import io.refloat.protocol.data.ScanRequest;
import io.refloat.protocol.data.WriteRequest;
import java.io.InputStream;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class RequestScreenTest {
  private static final int TOO_MANY = Limits.MAX_REQUEST_PARTS + 1;

  private static final long SMALLEST_HEAP = 256 << 20;

  private final AtomicInteger parsed = new AtomicInteger();
  @AutoClose private final GrpcNetwork network = new GrpcNetwork();

  @AutoClose
  private final Network.Listener server =
      network.listen(
          new Address("127.0.0.1", 0),
          counting(counting(new Routes(), DataGrpc.getWriteMethod()), AdminGrpc.getSubmitMethod()));

  @Test
  void clientsWhoFillThePortsMemoryLeaveRoomForNodes() {
    var memory = new RequestMemory(SMALLEST_HEAP);
    RequestMemory ofClients = memory.partFor(DataGrpc.getScanMethod());
    assertThat(ofClients.tryReserve(SMALLEST_HEAP / 8)).isNotNull();
    assertThat(ofClients.tryReserve(1)).isNotNull();
    assertThat(ofClients.tryReserve(1)).isNull();
    var heartbeat =
        HeartbeatRequest.newBuilder()
            .addAllLoads(Collections.nCopies(2_000, ShardLoad.getDefaultInstance()))
            .build();

    var screen = RequestScreen.of(MembershipGrpc.getHeartbeatMethod(), memory);

    assertThat(screen.parse(heartbeat.toByteString()).request().get()).isEqualTo(heartbeat);
  }

  @Test
  void tinyItemsAreCountedBeforeTheyBecomeObjectsWhereverTheyHide() {
    var nested = Change.newBuilder().addAllMutations(many(Mutation.getDefaultInstance()));
    var unknown = UnknownFieldSet.Field.newBuilder();
    many(0).forEach(unknown::addVarint);
    var unknowns = UnknownFieldSet.newBuilder().addField(15, unknown.build()).build();

    assertRefused(emptyChanges(), "parts");
    assertRefused(WriteRequest.newBuilder().addChanges(nested).build(), "parts");
    assertRefused(WriteRequest.newBuilder().setUnknownFields(unknowns).build(), "parts");
    assertThat(submit(TOO_MANY).getDescription()).contains("parts");
    assertThat(parsed).hasValue(0);
  }

  @Test
  void aGroupCannotSmuggleThemIn() {
    var group = UnknownFieldSet.Field.newBuilder().addGroup(emptyChangesAsUnknown()).build();
    var unknowns = UnknownFieldSet.newBuilder().addField(15, group).build();

    assertRefused(WriteRequest.newBuilder().setUnknownFields(unknowns).build(), "group");
  }

  @Test
  void aRequestOfTooManyBytesIsRefused() {
    var change = Change.newBuilder().setRow(bytes(Limits.MAX_REQUEST_BYTES));

    assertRefused(WriteRequest.newBuilder().addChanges(change).build(), "bytes");
  }

  @Test
  void aBatchOfFarTooManyItemsIsRefusedUnparsed() {
    var change = Change.newBuilder().setRow(bytes(32)).build();
    List<Change> changes = Collections.nCopies(3 * Limits.MAX_BATCH_ITEMS, change);

    assertRefused(WriteRequest.newBuilder().addAllChanges(changes).build(), "items");
    assertThat(parsed).hasValue(0);
  }

  @Test
  void aSharedStreamIsNoWayAround() {
    var call =
        network
            .channel(server.address())
            .newCall(CallStreams.twinOf(DataGrpc.getWriteMethod()), CallOptions.DEFAULT);
    var asked = Asked.newBuilder().setRequest(emptyChanges().toByteString()).build();

    Future<?> answer = ClientCalls.futureUnaryCall(call, asked);

    assertThat(answer)
        .failsWithin(Duration.ofMinutes(1))
        .withThrowableThat()
        .withMessageContaining("INVALID_ARGUMENT");
    assertThat(parsed).hasValue(0);
  }

  /** A client fills a batch up to 2 MB, and the change that fills it may be of the largest. */
  @Test
  void theMostThatAClientSendsGetsThrough() {
    Put tiny = Put.newBuilder().setFamily("f").build();
    Put large = tiny.toBuilder().setQualifier(bytes(1)).setValue(bytes(150)).build();
    var request = WriteRequest.newBuilder();
    for (Put put : new Put[] {tiny, tiny, tiny, large}) {
      Mutation mutation = Mutation.newBuilder().setPut(put).build();
      request
          .addChangesBuilder()
          .addAllMutations(Collections.nCopies(Limits.MAX_MUTATIONS_PER_CHANGE, mutation));
    }

    assertThat(send(DataGrpc.getWriteMethod(), request.build()).isOk()).isTrue();
    assertThat(submit(1 << 20).isOk()).isTrue();
    assertThat(parsed).hasValue(2);
  }

  @Test
  void aValidRequestThatThisHeapCouldNeverHoldIsRefusedUnparsed() {
    var screen = RequestScreen.of(DataGrpc.getScanMethod(), new RequestMemory(SMALLEST_HEAP));

    assertThatThrownBy(screen.parse(selecting(1 << 19)).request()::get)
        .hasMessageContaining("INVALID_ARGUMENT")
        .hasMessageContaining("in pieces");
  }

  @Test
  void requestsThatTogetherWouldFillTheHeapAreParsedInTurn() {
    var screen = RequestScreen.of(DataGrpc.getScanMethod(), new RequestMemory(SMALLEST_HEAP));
    ByteString wide = selecting(1 << 18);

    Screened<ScanRequest> first = screen.parse(wide);
    assertThatThrownBy(screen.parse(wide).request()::get)
        .hasMessageContaining("RESOURCE_EXHAUSTED");
    assertThat(screen.parse(selecting(1_000)).request().get()).isNotNull();
    first.release().run();

    assertThat(screen.parse(wide).request().get()).isEqualTo(first.request().get());
  }

  @Test
  void aRequestThatItsHandlerHasNoRoomForIsNotParsed() {
    var method = DataGrpc.getScanMethod();
    var screen =
        new RequestScreen<>(
            method.getRequestMarshaller(),
            RequestLimit.of(method),
            new RequestMemory(SMALLEST_HEAP),
            bytes -> false);

    assertThatThrownBy(screen.parse(selecting(1 << 16)).request()::get)
        .hasMessageContaining("RESOURCE_EXHAUSTED");
  }

  @Test
  void theLargestChangeWithTheMostMutationsSuitsTheSmallestHeap() {
    var put = Put.newBuilder().setFamily("f").setQualifier(bytes(1)).setValue(bytes(151));
    var change =
        Change.newBuilder()
            .addAllMutations(
                Collections.nCopies(
                    Limits.MAX_MUTATIONS_PER_CHANGE, Mutation.newBuilder().setPut(put).build()));
    change.setRow(bytes(Limits.MAX_CHANGE_BYTES - change.build().getSerializedSize()));
    var screen = RequestScreen.of(DataGrpc.getWriteMethod(), new RequestMemory(SMALLEST_HEAP));

    assertThat(
            screen
                .parse(WriteRequest.newBuilder().addChanges(change).build().toByteString())
                .request()
                .get())
        .isNotNull();
  }

  @Test
  void whatNodesSendEachOtherIsScreenedToo() {
    var screen =
        RequestScreen.of(MembershipGrpc.getHeartbeatMethod(), new RequestMemory(SMALLEST_HEAP));
    var loads = HeartbeatRequest.newBuilder().addAllLoads(many(ShardLoad.getDefaultInstance()));

    assertThatThrownBy(screen.parse(loads.build().toByteString()).request()::get)
        .hasMessageContaining("INVALID_ARGUMENT");
  }

  @Test
  void heldQuestionsThatAreTinyOnlyOnTheWireAreCountedAndKeepNobodyElseOut() {
    var memory = new RequestMemory(SMALLEST_HEAP);
    var screen = RequestScreen.of(AdminGrpc.getLocateMethod(), memory);
    var unknowns = UnknownFieldSet.newBuilder();
    for (int number = 300; number < 550; number++) {
      unknowns.addField(number, UnknownFieldSet.Field.newBuilder().addVarint(1).build());
    }
    ByteString padded = unknowns.build().toByteString();
    for (int held = 0; held < 500; held++) {
      screen.parse(padded);
    }

    assertThatThrownBy(screen.parse(padded).request()::get)
        .hasMessageContaining("RESOURCE_EXHAUSTED");
    assertThat(screen.parse(ByteString.EMPTY).request().get()).isNotNull();
    for (var method :
        List.of(MembershipGrpc.getHeartbeatMethod(), AdminGrpc.getWatchMapsMethod())) {
      assertThat(RequestScreen.of(method, memory).parse(padded.concat(padded)).request().get())
          .isNotNull();
    }
  }

  @Test
  void asManyReceiptsAsAClientKeepsGetThrough() {
    var request = CheckReceiptsRequest.newBuilder().setFencesKnown(1L << 40);
    for (int i = 0; i < Limits.MAX_OPERATION_RECEIPTS; i++) {
      request
          .addOperationsBuilder()
          .setId(100_000 + i)
          .setSubmittedMicros(1L << 51)
          .setCommitted(true);
    }
    var screen =
        RequestScreen.of(AdminGrpc.getCheckReceiptsMethod(), new RequestMemory(SMALLEST_HEAP));

    assertThat(screen.parse(request.build().toByteString()).request().get())
        .isEqualTo(request.build());
  }

  private static ByteString selecting(int columns) {
    var column = Column.newBuilder().setFamily("f").setQualifier(bytes(4)).build();
    var request = ScanRequest.newBuilder();
    request.getSelectionBuilder().addAllColumns(Collections.nCopies(columns, column));
    return request.build().toByteString();
  }

  private void assertRefused(WriteRequest request, String reason) {
    Status status = send(DataGrpc.getWriteMethod(), request);
    assertThat(status.getCode()).isEqualTo(Status.Code.INVALID_ARGUMENT);
    assertThat(status.getDescription()).contains(reason);
  }

  private Status submit(int splitKeys) {
    var create = CreateTable.newBuilder().addAllSplitKeys(Collections.nCopies(splitKeys, bytes(8)));
    return send(
        AdminGrpc.getSubmitMethod(), SubmitRequest.newBuilder().setCreateTable(create).build());
  }

  private <Q> Status send(MethodDescriptor<Q, ?> method, Q request) {
    CompletableFuture<?> reply =
        network.call(server.address(), method, request, Duration.ofMinutes(1));
    return reply.thenApply(any -> Status.OK).exceptionally(Status::fromThrowable).join();
  }

  private <Q, R> Routes counting(Routes routes, MethodDescriptor<Q, R> method) {
    return routes.add(
        method,
        request -> {
          parsed.incrementAndGet();
          return completedFuture(method.parseResponse(InputStream.nullInputStream()));
        });
  }

  private static WriteRequest emptyChanges() {
    return WriteRequest.newBuilder().addAllChanges(many(Change.getDefaultInstance())).build();
  }

  private static UnknownFieldSet emptyChangesAsUnknown() {
    var field = UnknownFieldSet.Field.newBuilder();
    many(ByteString.EMPTY).forEach(field::addLengthDelimited);
    return UnknownFieldSet.newBuilder().addField(1, field.build()).build();
  }

  private static <T> Iterable<T> many(T item) {
    return Collections.nCopies(TOO_MANY, item);
  }

  private static ByteString bytes(int count) {
    return ByteString.copyFrom(new byte[count]);
  }
}
