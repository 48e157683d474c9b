package io.refloat.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.admin.LocateRequest;
import io.refloat.protocol.calls.Asked;
import io.refloat.protocol.control.MembershipGrpc;
import io.refloat.protocol.data.DataGrpc;
import io.refloat.protocol.data.ScanReply;
import io.refloat.protocol.data.ScanRequest;
import io.refloat.protocol.inspection.InspectionGrpc;
import io.refloat.protocol.relay.PingMessage;
import io.refloat.protocol.relay.RelayGrpc;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A handler learns when its reply has left, and can have one dropped that is not being read. */
class StreamGuardTest {
  private static final MethodDescriptor<ScanRequest, ScanReply> SCAN = DataGrpc.getScanMethod();

  /** More than the window of flow control. */
  private static final ScanReply LARGE =
      ScanReply.newBuilder().setResumeAt(ByteString.copyFrom(new byte[20 << 20])).build();

  private final BlockingQueue<TrackedReply<ScanReply>> replies = new LinkedBlockingQueue<>();

  @AutoClose private final GrpcNetwork network = new GrpcNetwork();

  @AutoClose
  private final Network.Listener server =
      network.listen(new Address("127.0.0.1", 0), new Routes().add(SCAN, 1 << 20, this::answer));

  @Test
  void aReplyThatIsReadCountsAsSent() throws InterruptedException {
    var request = ScanRequest.getDefaultInstance();

    network.call(server.address(), SCAN, request, Duration.ofMinutes(1)).join();

    assertThat(replies.take().sent().join()).isTrue();
  }

  @Test
  void abandoningAReplyThatIsNotReadResetsItsStreamAndFreesTheOthersOnIt() throws Exception {
    var stream =
        network.channel(server.address()).newCall(CallStreams.twinOf(SCAN), CallOptions.DEFAULT);
    stream.start(new ClientCall.Listener<>() {}, new Metadata());
    stream.sendMessage(Asked.newBuilder().setNumber(1).setRequest(held()).build());
    stream.sendMessage(Asked.newBuilder().setNumber(2).setRequest(held()).build());
    TrackedReply<ScanReply> first = replies.take();
    TrackedReply<ScanReply> second = replies.take();
    first.complete(LARGE);
    second.complete(LARGE);
    assertThat(second.sent()).isNotDone();

    first.abandon();

    assertThat(second.sent().join()).isTrue();
  }

  @Test
  void largeRequestsThatWereNotAnnouncedAndNeverEndCannotPileUp() {
    // A unary call's message leaves only with its end, so these are made to look like streams.
    var endless = SCAN.toBuilder().setType(MethodDescriptor.MethodType.BIDI_STREAMING).build();
    var request = ScanRequest.newBuilder();
    request.getRangeBuilder().setStart(LARGE.getResumeAt());
    var reset = new CompletableFuture<Status>();

    for (int i = 0; i < 5; i++) {
      var call = network.channel(server.address()).newCall(endless, CallOptions.DEFAULT);
      call.start(
          new ClientCall.Listener<>() {
            @Override
            public void onClose(Status status, Metadata trailers) {
              reset.complete(status);
            }
          },
          new Metadata());
      call.sendMessage(request.build());
    }

    assertThat(reset.join().getCode()).isEqualTo(Status.Code.CANCELLED);
  }

  @Test
  void aHandlerLearnsThatItsCallerHasGoneBeforeItHasAnswered() throws InterruptedException {
    var stream =
        network.channel(server.address()).newCall(CallStreams.twinOf(SCAN), CallOptions.DEFAULT);
    stream.start(new ClientCall.Listener<>() {}, new Metadata());
    stream.sendMessage(Asked.newBuilder().setNumber(1).setRequest(held()).build());
    TrackedReply<ScanReply> reply = replies.take();

    stream.cancel("gone", null);

    assertThat(reply.sent().join()).isTrue();
  }

  @Test
  void aPingThatIsLargeOnlyOnceUnpackedIsNotParsed() {
    var padding = UnknownFieldSet.Field.newBuilder().addLengthDelimited(LARGE.getResumeAt());
    var unknown = UnknownFieldSet.newBuilder().addField(1_000, padding.build()).build();
    var relay =
        RelayGrpc.newBlockingStub(network.channel(server.address())).withCompression("gzip");

    assertThatThrownBy(() -> relay.ping(PingMessage.newBuilder().setUnknownFields(unknown).build()))
        .hasMessageContaining("CANCELLED");
    assertThat(relay.ping(PingMessage.getDefaultInstance())).isNotNull();
  }

  @Test
  void theOldestUnreadReplyThatNoHandlerCountsIsDroppedWhenTheyAreTooMany() throws Exception {
    var routes = new Routes().add(SCAN, 1 << 20, this::answer);
    var guards = StreamGuard.factoryFor(routes, List.of(), new UnsentReplies(50 << 20));
    var calls = new ArrayList<Context>();

    for (int i = 0; i < 4; i++) {
      var guard = guards.newServerStreamTracer(SCAN.getFullMethodName(), new Metadata());
      calls.add(guard.filterContext(Context.ROOT));
      var sent =
          calls.get(i).call(() -> StreamGuard.track(CompletableFuture.completedFuture(LARGE)));
      if (i == 0) {
        sent.complete(true);
      }
    }

    assertThat(calls).map(Context::isCancelled).containsExactly(false, true, false, false);
  }

  @Test
  void unreadRepliesThatTheirHandlerCountsAreDroppedToo() {
    var guards = StreamGuard.factoryFor(new Routes(), List.of(), new UnsentReplies(50 << 20));
    var calls = new ArrayList<Context>();

    for (int i = 0; i < 3; i++) {
      calls.add(arrive(guards, SCAN, 0));
      calls.get(i).run(() -> StreamGuard.track(answer(ScanRequest.getDefaultInstance())));
    }

    assertThat(calls).map(Context::isCancelled).containsExactly(true, false, false);
  }

  @Test
  void unfinishedRequestsMakeWayOldestFirstAndAMonitorsTakeNoRoomFromNodes() {
    var guards = StreamGuard.factoryFor(new Routes(), List.of());
    Context report = arrive(guards, MembershipGrpc.getRecordFilesMethod(), 2_000);
    Context first = arrive(guards, InspectionGrpc.getGetOverviewMethod(), 60_000);

    for (long held = 0; held < 3 * BufferShares.ARRIVING; held += 1 << 20) {
      arrive(guards, InspectionGrpc.getGetOverviewMethod(), 1 << 20);
    }

    assertThat(arrive(guards, DataGrpc.getWriteMethod(), 2_000).isCancelled()).isFalse();
    assertThat(arrive(guards, MembershipGrpc.getRecordFilesMethod(), 2_000).isCancelled())
        .isFalse();
    assertThat(report.isCancelled()).isFalse();
    assertThat(first.isCancelled()).isTrue();
  }

  @Test
  void everyMethodThatAClientMayCallHasALimitOnItsRequests() {
    assertThat(InspectionGrpc.getServiceDescriptor().getMethods())
        .allMatch(method -> RequestLimit.of(method).equals(RequestLimit.QUESTION));
  }

  @Test
  void tinyUnreadRefusalsOnSharedStreamsAreCountedToo() throws Exception {
    var routes = new Routes().add(SCAN, 1 << 20, this::answer);
    var guards = StreamGuard.factoryFor(routes, List.of(), new UnsentReplies(50 << 10));
    String shared = CallStreams.twinOf(SCAN).getFullMethodName();
    var streams = new ArrayList<Context>();
    for (int i = 0; i < 3; i++) {
      streams.add(guards.newServerStreamTracer(shared, new Metadata()).filterContext(Context.ROOT));
      for (int call = 0; call < 40; call++) {
        var refusal = CompletableFuture.failedFuture(Status.NOT_FOUND.asException());
        streams.get(i).run(() -> StreamGuard.track(refusal));
      }
    }

    assertThat(streams).map(Context::isCancelled).containsExactly(true, false, false);
  }

  @Test
  void aHandlerThatHoldsACallIsToldWhenItsCallerGoes() {
    var held = new CompletableFuture<Boolean>();
    var gone = new CompletableFuture<Boolean>();
    var routes =
        new Routes()
            .add(
                AdminGrpc.getLocateMethod(),
                request -> {
                  Callers.whenGone(() -> gone.complete(true));
                  held.complete(true);
                  return new CompletableFuture<>();
                });
    try (var port = network.listen(new Address("127.0.0.1", 0), routes)) {
      var call =
          network.call(
              port.address(),
              AdminGrpc.getLocateMethod(),
              LocateRequest.getDefaultInstance(),
              Duration.ofHours(1));
      held.join();
      assertThat(gone).isNotDone();

      call.cancel(false);

      assertThat(gone.join()).isTrue();
    }
  }

  @Test
  void aHeldCallKeepsNothingOfACallerThatHasGone() {
    var held = new CompletableFuture<ScanReply>();
    var sent = new CompletableFuture<Boolean>();
    var caller = new WeakReference<>(StreamGuard.unlessGone(held, sent));

    sent.complete(true);

    await().until(() -> isCollected(caller));
    assertThat(held).isNotDone();
  }

  private static Context arrive(
      ServerStreamTracer.Factory guards, MethodDescriptor<?, ?> method, int bytes) {
    var guard = guards.newServerStreamTracer(method.getFullMethodName(), new Metadata());
    Context call = guard.filterContext(Context.ROOT);
    guard.inboundWireSize(bytes);
    return call;
  }

  private static boolean isCollected(Reference<?> reference) {
    System.gc();
    return reference.get() == null;
  }

  private static ByteString held() {
    return ScanRequest.newBuilder().setShardId(1).build().toByteString();
  }

  private CompletableFuture<ScanReply> answer(ScanRequest request) {
    var reply = new TrackedReply<ScanReply>();
    replies.add(reply);
    if (request.getShardId() == 0) {
      reply.complete(LARGE);
    }
    return reply;
  }
}
