package io.refloat.protocol;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.refloat.protocol.data.Change;
import io.refloat.protocol.data.DataGrpc;
import io.refloat.protocol.data.Progress;
import io.refloat.protocol.data.WriteReply;
import io.refloat.protocol.data.WriteRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** All calls here share one connection, so the server sees them in order. */
class LargeRequestAdmissionTest {
  private static final int ROOM_BYTES = 1 << 20;
  private static final WriteRequest SMALL = requestOf(100);
  private static final WriteRequest LARGE = requestOf(2 * ROOM_BYTES);

  @AutoClose private final GrpcNetwork network = new GrpcNetwork();

  @AutoClose
  private final Network.Listener server =
      network.listen(
          new Address("127.0.0.1", 0),
          new Routes()
              .add(DataGrpc.getWriteMethod(), ROOM_BYTES, LargeRequestAdmissionTest::answer));

  @Test
  void requestsLargerThanTheRoomGetInOneAfterAnother() {
    for (int i = 0; i < 3; i++) {
      assertThat(send(LARGE)).isEqualTo(Status.Code.OK);
    }
  }

  @Test
  void aLargeRequestIsRefusedWhileOthersAreArrivingAndASmallOneIsNot() {
    assertThat(send(SMALL)).as("connecting").isEqualTo(Status.Code.OK);
    ClientCall<WriteRequest, WriteReply> unfinished =
        network.channel(server.address()).newCall(DataGrpc.getWriteMethod(), CallOptions.DEFAULT);
    unfinished.start(new ClientCall.Listener<>() {}, LargeRequestAdmission.announce(LARGE));

    assertThat(send(LARGE)).isEqualTo(Status.Code.RESOURCE_EXHAUSTED);
    assertThat(send(SMALL)).isEqualTo(Status.Code.OK);

    unfinished.cancel("its sender has left", null);
    assertThat(send(LARGE)).isEqualTo(Status.Code.OK);
  }

  @Test
  void anAnnouncementThatNoBytesFollowKeepsNoOtherConnectionOut() {
    assertThat(send(SMALL)).as("connecting").isEqualTo(Status.Code.OK);
    network
        .channel(server.address())
        .newCall(DataGrpc.getWriteMethod(), CallOptions.DEFAULT)
        .start(new ClientCall.Listener<>() {}, LargeRequestAdmission.announce(LARGE));
    assertThat(send(LARGE)).isEqualTo(Status.Code.RESOURCE_EXHAUSTED);

    try (var other = new GrpcNetwork()) {
      assertThat(send(other, LARGE)).isEqualTo(Status.Code.OK);
    }
  }

  @Test
  void aRequestThatHasStalledKeepsNoOtherConnectionOutForLong() {
    var endless =
        DataGrpc.getWriteMethod().toBuilder().setType(MethodDescriptor.MethodType.BIDI_STREAMING);
    var stalled = network.channel(server.address()).newCall(endless.build(), CallOptions.DEFAULT);
    stalled.start(new ClientCall.Listener<>() {}, LargeRequestAdmission.announce(LARGE));
    stalled.sendMessage(LARGE);
    await().until(() -> send(LARGE) == Status.Code.RESOURCE_EXHAUSTED);

    try (var other = new GrpcNetwork()) {
      await().until(() -> send(other, LARGE) == Status.Code.OK);
    }
  }

  @Test
  void nobodyMakesWayForAConnectionThatOnlyItsOwnAnnouncementsKeepOut() {
    assertThat(send(SMALL)).as("connecting").isEqualTo(Status.Code.OK);
    network
        .channel(server.address())
        .newCall(DataGrpc.getWriteMethod(), CallOptions.DEFAULT)
        .start(new ClientCall.Listener<>() {}, LargeRequestAdmission.announce(LARGE));

    try (var other = new GrpcNetwork()) {
      long began = System.nanoTime();
      while (System.nanoTime() - began < Duration.ofSeconds(3).toNanos()) {
        assertThat(send(LARGE)).isEqualTo(Status.Code.RESOURCE_EXHAUSTED);
        assertThat(send(other, LARGE)).isEqualTo(Status.Code.OK);
      }
    }
  }

  @Test
  void onceAPortHasOfferedItsQueueBulkyWritesWaitThereAndAreNotRefused() {
    assertThat(hadATurn(LARGE)).as("before the offer").isFalse();
    network
        .channel(server.address())
        .newCall(DataGrpc.getWriteMethod(), CallOptions.DEFAULT)
        .start(new ClientCall.Listener<>() {}, LargeRequestAdmission.announce(LARGE));

    assertThat(hadATurn(LARGE)).isTrue();
    assertThat(hadATurn(SMALL)).isFalse();
  }

  private boolean hadATurn(WriteRequest request) {
    WriteReply reply =
        network
            .call(server.address(), DataGrpc.getWriteMethod(), request, Duration.ofMinutes(1))
            .join();
    return reply.getProgress().getCreditBytes() > 0;
  }

  /** Its credit says whether the request has had a turn in the queue. */
  private static CompletableFuture<WriteReply> answer(WriteRequest request) {
    var progress = Progress.newBuilder().setCreditBytes(Callers.TURN.get() == null ? 0 : 1);
    return completedFuture(WriteReply.newBuilder().setProgress(progress).build());
  }

  private Status.Code send(WriteRequest request) {
    return send(network, request);
  }

  /** As a caller that does not wait in the queue. */
  private Status.Code send(GrpcNetwork from, WriteRequest request) {
    var options = CallOptions.DEFAULT.withDeadlineAfter(Duration.ofMinutes(1));
    var call = from.channel(server.address()).newCall(DataGrpc.getWriteMethod(), options);
    var code = new CompletableFuture<Status.Code>();
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onClose(Status status, Metadata trailers) {
            code.complete(status.getCode());
          }
        },
        LargeRequestAdmission.announce(request));
    call.request(1);
    call.sendMessage(request);
    call.halfClose();
    code.join();
    call.cancel("what is left of a refused request", null);
    return code.join();
  }

  private static WriteRequest requestOf(int bytes) {
    return WriteRequest.newBuilder()
        .addChanges(Change.newBuilder().setRow(ByteString.copyFrom(new byte[bytes])))
        .build();
  }
}
