package io.refloat.protocol;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.refloat.protocol.data.Change;
import io.refloat.protocol.data.DataGrpc;
import io.refloat.protocol.data.WriteReply;
import io.refloat.protocol.data.WriteRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Two callers contend on a real port, which has room for one write. */
class QueuedWritesTest {
  private static final int ROOM_BYTES = 1 << 20;

  /** Its timeout lets it wait for only a moment. */
  private static final WriteRequest BULKY =
      WriteRequest.newBuilder()
          .addChanges(
              Change.newBuilder()
                  .setRow(ByteString.copyFrom(new byte[ROOM_BYTES]))
                  .setTimeoutMillis(20))
          .build();

  private final AtomicReference<Runnable> endOfLastTurn = new AtomicReference<>(() -> {});
  private volatile boolean lastHadATurn;

  @AutoClose private final GrpcNetwork first = new GrpcNetwork();
  @AutoClose private final GrpcNetwork second = new GrpcNetwork();

  @AutoClose
  private final Network.Listener server =
      first.listen(
          new Address("127.0.0.1", 0),
          new Routes().add(DataGrpc.getWriteMethod(), ROOM_BYTES, request -> answerAndKeepTurn()));

  /** A turn also lapses by the clock, so on a busy host a round may have to be staged again. */
  @Test
  void aCallerIsAskedAgainWhileAnothersTurnIsKeptAndGetsInOnceThatEnds() {
    await()
        .atMost(Duration.ofMinutes(2))
        .until(
            () -> {
              endTurn();
              if (!send(first).isOk() || !NoRoom.isWhy(send(second))) {
                return false;
              }
              endTurn();
              return send(second).isOk() && lastHadATurn;
            });
  }

  private CompletableFuture<WriteReply> answerAndKeepTurn() {
    lastHadATurn = Callers.TURN.get() != null;
    endOfLastTurn.getAndSet(Callers.keepTurn()).run();
    return completedFuture(WriteReply.getDefaultInstance());
  }

  private void endTurn() {
    endOfLastTurn.getAndSet(() -> {}).run();
  }

  private Status send(GrpcNetwork from) {
    return from.call(server.address(), DataGrpc.getWriteMethod(), BULKY, Duration.ofMinutes(1))
        .handle((reply, failure) -> failure == null ? Status.OK : Status.fromThrowable(failure))
        .join();
  }
}
