package io.refloat.protocol;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.supplyAsync;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.netty.NettyChannelBuilder;
import io.refloat.protocol.calls.Answered;
import io.refloat.protocol.calls.Asked;
import io.refloat.protocol.data.DataGrpc;
import io.refloat.protocol.data.ScanReply;
import io.refloat.protocol.data.ScanRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A request's number of rows is the size of its reply, and its shard says which thread answers. */
class CallFramesTest {
  private static final Duration LONG = Duration.ofMinutes(1);
  private static final long TOKEN = 7;
  private static final int OVER_THE_WINDOW = 20 << 20;

  private final AtomicInteger handled = new AtomicInteger();

  @AutoClose private final GrpcNetwork network = new GrpcNetwork();

  @AutoClose
  private final Network.Listener server =
      network.listen(
          new Address("127.0.0.1", 0), new Routes().add(DataGrpc.getScanMethod(), this::answer));

  @Test
  void aSmallAnswerComesAsAFrameAndALargeOneOrARefusalOnTheStream() {
    try (var caller = new RawCaller()) {
      caller.stream.request(Integer.MAX_VALUE);
      caller.send(1, requestFor(40_000).toByteString());
      caller.send(2, requestFor(CallFrames.MOST_BYTES_OF_AN_ANSWER).toByteString());
      caller.send(3, ByteString.copyFromUtf8("no message"));

      await().atMost(LONG).until(() -> caller.asFrames.size() + caller.onStream.size() == 3);
      assertThat(caller.asFrames).containsOnly(Map.entry(1L, replyOf(40_000).toByteString()));
      assertThat(caller.onStream)
          .containsOnly(Map.entry(2L, 0), Map.entry(3L, Status.Code.INVALID_ARGUMENT.value()));
    }
  }

  @Test
  void framesWaitWhileTheirCallerTakesNoAnswers() {
    try (var caller = new RawCaller()) {
      caller.send(1, requestFor(OVER_THE_WINDOW).toByteString());
      caller.send(2, requestFor(1).toByteString());
      DataGrpc.newBlockingStub(caller.channel).scan(requestFor(1));
      assertThat(handled).hasValueLessThanOrEqualTo(2);

      caller.stream.request(Integer.MAX_VALUE);

      await().atMost(LONG).until(() -> caller.asFrames.size() + caller.onStream.size() == 2);
    }
  }

  @Test
  void aStreamWhoseWaitingFramesPileUpIsReset() {
    try (var caller = new RawCaller()) {
      caller.send(1, requestFor(OVER_THE_WINDOW).toByteString());
      var filler = ByteString.copyFrom(new byte[CallFrames.MOST_BYTES]);
      long most = Runtime.getRuntime().maxMemory() / 16 / CallFrames.MOST_BYTES;
      for (int sent = 0; sent < most && !caller.closed.isDone(); sent++) {
        caller.send(2, filler);
      }
      caller.stream.request(1); // gRPC tells of the end only once the rest has been read

      assertThat(caller.closed.thenApply(Status::getCode))
          .succeedsWithin(LONG)
          .isEqualTo(Status.Code.CANCELLED);
      assertThat(handled).hasValue(1);
    }
  }

  /** Each much longer timeout retires a stream while its last frames are on their way. */
  @Test
  void theEndOfAStreamOvertakesNoFrameInEitherDirection() {
    var replies = new ArrayList<CompletableFuture<ScanReply>>();
    for (int stream = 0; stream < 200; stream++) {
      Duration timeout = Duration.ofHours(1 + stream);
      for (int call = 0; call < 20; call++) {
        var request = requestFor(replies.size()).toBuilder().setShardId(call % 2).build();
        replies.add(network.call(server.address(), DataGrpc.getScanMethod(), request, timeout));
        if (call == 0) {
          replies.get(replies.size() - 1).join();
        }
      }
    }

    for (int i = 0; i < replies.size(); i++) {
      assertThat(replies.get(i).join().getResumeAt().size()).isEqualTo(i);
    }
  }

  private CompletableFuture<ScanReply> answer(ScanRequest request) {
    handled.incrementAndGet();
    ScanReply reply = replyOf(request.getMaxRows());
    return request.getShardId() == 0 ? completedFuture(reply) : supplyAsync(() -> reply);
  }

  private static ScanRequest requestFor(int bytes) {
    return ScanRequest.newBuilder().setMaxRows(bytes).build();
  }

  private static ScanReply replyOf(int bytes) {
    return ScanReply.newBuilder().setResumeAt(ByteString.copyFrom(new byte[bytes])).build();
  }

  /** One stream, which takes no answers from gRPC until it is told to. */
  private final class RawCaller extends ClientCall.Listener<Answered>
      implements CallFrames.Receiver, AutoCloseable {
    final Map<Long, ByteString> asFrames = new ConcurrentHashMap<>();
    final Map<Long, Integer> onStream = new ConcurrentHashMap<>();
    final CompletableFuture<Status> closed = new CompletableFuture<>();
    final ManagedChannel channel;
    final ClientCall<Asked, Answered> stream;
    private final CompletableFuture<CallFrames> offered = new CompletableFuture<>();

    RawCaller() {
      var credentials =
          Negotiators.forCalling(
              Optional.empty(),
              (pipeline, http2) -> CallFrames.call(pipeline, http2, Map.of(TOKEN, this)));
      Address to = server.address();
      channel =
          NettyChannelBuilder.forAddress(to.host(), to.port(), credentials)
              .maxInboundMessageSize(GrpcNetwork.MAX_MESSAGE_BYTES)
              .build();
      stream = channel.newCall(CallStreams.twinOf(DataGrpc.getScanMethod()), CallOptions.DEFAULT);
      var headers = new Metadata();
      headers.put(CallFrames.TOKEN, Long.toString(TOKEN));
      stream.start(this, headers);
    }

    void send(long number, ByteString request) {
      while (!offered.join().trySend(TOKEN, number, request) && !closed.isDone()) {
        Thread.onSpinWait();
      }
    }

    @Override
    public void onFrame(CallFrames via, long number, ByteString message) {
      if (!offered.complete(via)) {
        asFrames.put(number, message);
      }
    }

    @Override
    public void onMessage(Answered answer) {
      onStream.put(answer.getNumber(), answer.getCode());
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      closed.complete(status);
    }

    @Override
    public void close() {
      channel.shutdownNow();
    }
  }
}
