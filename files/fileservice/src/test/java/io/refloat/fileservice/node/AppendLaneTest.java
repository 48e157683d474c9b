package io.refloat.fileservice.node;

import static io.refloat.fileservice.node.NodeCalls.FRAME_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import io.refloat.environment.Feature;
import io.refloat.fileservice.LocalNode;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.protocol.Address;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.files.AppendReply;
import io.refloat.protocol.files.AppendRequest;
import io.refloat.protocol.files.ConfirmReply;
import io.refloat.protocol.files.ConfirmRequest;
import io.refloat.protocol.files.CopiesGrpc;
import io.refloat.protocol.lanes.Lanes;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One file node, whose appends come by lanes. */
class AppendLaneTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private final GrpcNetwork network = new GrpcNetwork();
  @TempDir private Path folder;
  private LocalNode node;

  @BeforeEach
  void start() {
    network.version().learn(Feature.LANES.since());
    node = new LocalNode("a", "rack", folder, List.of(new Address("127.0.0.1", 1)));
  }

  @AfterEach
  void stop() {
    network.close();
    node.close();
  }

  @Test
  void smallAndLargeAppendsAreStoredInOrderAndTheEndTakesTheToken() throws Exception {
    var writer = new Writer(1);
    writer.send(0, 1);
    writer.send(1, 3_000);
    writer.send(3_000, 3_001);
    writer.awaitSynced(3_001);
    writer.call.halfClose();

    assertThat(writer.ending.join().getCode()).isEqualTo(Status.Code.OK);
    assertThat(writer.calls.read(0, 3_001 * FRAME_BYTES, 1 << 20))
        .isEqualTo(writer.calls.frames(0, 3_001));
    assertThatThrownBy(writer.confirm()::join).hasMessageContaining("FAILED_PRECONDITION");
  }

  @Test
  void appendsThatArriveDuringASyncShareTheNext() throws Exception {
    var writer = new Writer(1);
    writer.hangOn(0);
    int before = node.disk().syncs();
    for (int frame = 1; frame < 100; frame++) {
      writer.send(frame, frame + 1);
    }
    writer.awaitSent();
    node.disk().heal();

    writer.awaitSynced(100);
    assertThat(node.disk().syncs() - before).isEqualTo(2);
  }

  @Test
  void aHungSyncHoldsUpNoConfirmationAndNoFenceAndIsNeverAcknowledged() throws Exception {
    var writer = new Writer(1);
    writer.send(0, 1);
    writer.awaitSynced(1);
    writer.hangOn(1);

    for (int question = 0; question < 200; question++) {
      assertThat(writer.confirm().join().hasClocks()).isTrue();
    }
    assertThat(writer.calls.revoke(writer.token).getExtent().getLength()).isEqualTo(FRAME_BYTES);
    assertThatThrownBy(writer.confirm()::join).hasMessageContaining("FAILED_PRECONDITION");
    node.disk().heal();

    assertThat(writer.ending.join().getCode()).isEqualTo(Status.Code.FAILED_PRECONDITION);
    assertThat(writer.synced).isEqualTo(FRAME_BYTES);
  }

  @Test
  void moreLogsThanThreadsAreAllServed() throws Exception {
    var writers = new ArrayList<Writer>();
    for (int log = 1; log <= 70; log++) {
      writers.add(new Writer(log));
    }
    node.disk().hang();
    writers.forEach(it -> it.send(0, 1));
    await().atMost(PATIENCE).until(() -> node.disk().hanging() == 64);
    node.disk().heal();

    writers.forEach(it -> it.awaitSynced(1));
  }

  @Test
  void anIdleWriterHearsOfAFenceAndOfTheNodesEnd() throws Exception {
    var fenced = new Writer(1);
    var orphaned = new Writer(2);
    fenced.send(0, 1);
    fenced.awaitSynced(1);

    fenced.calls.revoke(fenced.token);
    assertThat(fenced.ending.join().getCode()).isEqualTo(Status.Code.FAILED_PRECONDITION);
    orphaned.hangOn(0);
    node.close();
    assertThat(orphaned.ending.join().getCode()).isEqualTo(Status.Code.UNAVAILABLE);
  }

  @Test
  void aLaneNeedsTheToken() throws Exception {
    var impostor = new Writer(1, token -> token + 1);
    impostor.send(0, 1);

    assertThat(impostor.ending.join().getCode()).isEqualTo(Status.Code.FAILED_PRECONDITION);
    assertThat(node.sizeOf(impostor.calls.segment())).isZero();
  }

  @Test
  void aWriterThatLeavesLosesItsToken() throws Exception {
    var writer = new Writer(1);
    writer.send(0, 1);
    writer.awaitSynced(1);

    writer.call.cancel("it has left", null);

    await().atMost(PATIENCE).until(() -> writer.confirm().handle((_, e) -> e != null).join());
  }

  private final class Writer extends ClientCall.Listener<AppendReply> {
    final NodeCalls calls;
    final long token;
    final ClientCall<AppendRequest, AppendReply> call;
    final CompletableFuture<Status> ending = new CompletableFuture<>();
    volatile long synced;

    Writer(int segment) throws Exception {
      this(segment, LongUnaryOperator.identity());
    }

    Writer(int segment, LongUnaryOperator shown) throws Exception {
      calls = new NodeCalls(network, node, new SegmentId(1, segment));
      network.prepareLane(node.address(), CopiesGrpc.getAppendMethod());
      token = calls.create();
      call =
          await()
              .atMost(PATIENCE)
              .pollInterval(Duration.ofMillis(1))
              .until(
                  () -> network.lane(node.address(), CopiesGrpc.getAppendMethod()),
                  it -> it.getClass().getPackage().equals(Lanes.class.getPackage()));
      call.start(this, new Metadata());
      call.sendMessage(
          AppendRequest.newBuilder()
              .setNode(node.name())
              .setSegment(calls.segment().toProto())
              .setToken(shown.applyAsLong(token))
              .build());
    }

    void send(int first, int end) {
      ByteString frames = calls.frames(first, end);
      call.sendMessage(AppendRequest.newBuilder().setFrames(frames).setSync(true).build());
    }

    void hangOn(int frame) {
      node.disk().hang();
      send(frame, frame + 1);
      await().atMost(PATIENCE).until(() -> node.disk().hanging() > 0);
    }

    /** A question that goes by a lane leaves from the same thread, and so behind the appends. */
    void awaitSent() {
      await()
          .atMost(PATIENCE)
          .until(
              () ->
                  confirm()
                      .thenApply(
                          _ ->
                              StackWalker.getInstance()
                                  .walk(
                                      it ->
                                          it.anyMatch(at -> at.getClassName().contains(".lanes."))))
                      .join());
    }

    void awaitSynced(int frames) {
      await()
          .atMost(PATIENCE)
          .pollInterval(Duration.ofMillis(1))
          .until(() -> synced == (long) frames * FRAME_BYTES);
    }

    CompletableFuture<ConfirmReply> confirm() {
      var request =
          ConfirmRequest.newBuilder()
              .setNode(node.name())
              .setSegment(calls.segment().toProto())
              .setToken(token);
      return network.call(node.address(), CopiesGrpc.getConfirmMethod(), request.build(), PATIENCE);
    }

    @Override
    public void onMessage(AppendReply reply) {
      synced = reply.getSynced();
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      ending.complete(status);
    }
  }
}
