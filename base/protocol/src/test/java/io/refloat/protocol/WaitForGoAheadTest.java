package io.refloat.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.refloat.environment.RetryPatience;
import io.refloat.protocol.data.Change;
import io.refloat.protocol.data.DataGrpc;
import io.refloat.protocol.data.WriteRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The caller's side of a port's queue, once the port has offered it. */
class WaitForGoAheadTest {
  private static final WriteRequest BULKY =
      WriteRequest.newBuilder()
          .addChanges(Change.newBuilder().setRow(ByteString.copyFrom(new byte[1 << 20])))
          .build();

  private final SteppedTime time = new SteppedTime(Limits.CALL_TIMEOUT);
  private final PeerCalls calls =
      new PeerCalls(new SilentPeer(), new StandingStreams(time), () -> {}, time);
  private ClientCall.Listener<?> latest = new ClientCall.Listener<>() {};
  private int sent;

  @BeforeEach
  void offerTheQueue() {
    CompletableFuture<?> first = write();
    var trailers = new Metadata();
    trailers.put(Metadata.Key.of("refloat-has-queue", Metadata.ASCII_STRING_MARSHALLER), "1");
    latest.onClose(NoRoom.TO_ARRIVE, trailers);
    assertThat(first).isDone();
    sent = 0;
  }

  @Test
  void aWriteThatGetsNoGoAheadIsRefusedUnsentAndItsRetryDoesNotWait() {
    CompletableFuture<?> reply = write();
    time.step();
    assertThat(reply).isCompletedExceptionally();
    assertThat(reply.handle((value, failure) -> NoRoom.isWhy(Status.fromThrowable(failure))))
        .isCompletedWithValue(true);
    latest.onHeaders(new Metadata());
    assertThat(sent).isZero();

    assertThat(write()).isNotDone();
    assertThat(sent).isOne();
  }

  @Test
  void aWriteThatHasGoneAheadMayTakeLonger() {
    CompletableFuture<?> reply = write();
    latest.onHeaders(new Metadata());
    time.step();

    assertThat(sent).isOne();
    assertThat(reply).isNotDone();
  }

  private CompletableFuture<?> write() {
    Duration timeout = Duration.ofMinutes(1);
    return calls.callAlone(DataGrpc.getWriteMethod(), BULKY, new RetryPatience(timeout, timeout));
  }

  private final class SilentPeer extends Channel {
    @Override
    public <Q, R> ClientCall<Q, R> newCall(MethodDescriptor<Q, R> method, CallOptions options) {
      return new ClientCall<>() {
        @Override
        public void start(Listener<R> listener, Metadata headers) {
          latest = listener;
        }

        @Override
        public void sendMessage(Q message) {
          sent++;
        }

        @Override
        public void request(int messages) {}

        @Override
        public void cancel(@Nullable String message, @Nullable Throwable cause) {}

        @Override
        public void halfClose() {}
      };
    }

    @Override
    public String authority() {
      return "silent";
    }
  }
}
