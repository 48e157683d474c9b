package io.refloat.protocol;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.refloat.protocol.data.DataGrpc;
import io.refloat.protocol.data.ScanReply;
import io.refloat.protocol.data.ScanRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A request's shard says how it is to be treated, and its number of rows the size of its reply. */
class CallStreamsTest {
  private static final Duration LONG = Duration.ofMinutes(1);
  private static final int ANSWERED = 0;
  private static final int HELD = 1;
  private static final int REFUSED = 2;

  private final CompletableFuture<ScanReply> held = new CompletableFuture<>();
  private final Multiset<Integer> delivered = ConcurrentHashMultiset.create();
  private final Set<Object> streams = ConcurrentHashMap.newKeySet();
  private final AtomicInteger ended = new AtomicInteger();

  @AutoClose private final GrpcNetwork network = new GrpcNetwork();
  @AutoClose private Network.Listener server = listen(new Address("127.0.0.1", 0));

  /** A call with a much longer timeout retires the stream. */
  @Test
  void callsThatWaitBehindLargeAnswersAreAnsweredThoughTheirStreamIsRetired() {
    for (int round = 0; round < 20; round++) {
      send(ANSWERED, 0, LONG).join();
      send(ANSWERED, 0, LONG).join();
      List<CompletableFuture<ScanReply>> replies =
          IntStream.range(0, 20).mapToObj(i -> send(ANSWERED, 1 << 20, LONG)).toList();

      send(ANSWERED, 0, Duration.ofHours(1 + round)).join();

      assertThat(replies).allSatisfy(reply -> assertThat(failureOf(reply)).isNull());
    }
  }

  @Test
  void eachOfManyCallsGetsItsOwnAnswerThoughTheyOutgrowTheConnectionsWindow() {
    List<CompletableFuture<ScanReply>> replies =
        IntStream.range(0, 1_000).mapToObj(i -> send(ANSWERED, i * 50, LONG)).toList();

    for (int i = 0; i < replies.size(); i++) {
      assertThat(replies.get(i).join().getResumeAt().size()).isEqualTo(i * 50);
    }
  }

  @Test
  void neitherASlowCallNorARefusedOneHoldsUpTheOthers() {
    CompletableFuture<ScanReply> slow = send(HELD, 0, LONG);
    Status refusal = Status.fromThrowable(failureOf(send(REFUSED, 0, LONG)));
    send(ANSWERED, 0, LONG).join();

    assertThat(refusal.getCode()).isEqualTo(Status.Code.INVALID_ARGUMENT);
    assertThat(refusal.getDescription()).isEqualTo("no");
    assertThat(slow).isNotDone();
  }

  @Test
  void aCallTimesOutByItsOwnTimeoutAndOneOnARetiredStreamIsStillAnswered() {
    CompletableFuture<ScanReply> patient = send(HELD, 0, LONG);
    Throwable failure = failureOf(send(HELD, 0, Duration.ofMillis(100)));

    assertThat(Status.fromThrowable(failure).getCode()).isEqualTo(Status.Code.DEADLINE_EXCEEDED);
    assertThat(Network.neverSent(failure)).isFalse();
    held.complete(ScanReply.getDefaultInstance());
    assertThat(patient.join()).isEqualTo(ScanReply.getDefaultInstance());
  }

  @Test
  void onlyACallThatNeverLeftIsSaidToHaveReachedNobodyAndARestartedServerIsFound() {
    CompletableFuture<ScanReply> arrived = send(HELD, 0, LONG);
    send(ANSWERED, 0, LONG).join();
    Address address = server.address();
    server.close();

    assertThat(Network.neverSent(failureOf(arrived))).isFalse();
    await()
        .atMost(LONG)
        .until(() -> Network.neverSent(failureOf(send(ANSWERED, 0, LONG, address))));

    server = listen(address);
    await().atMost(LONG).ignoreExceptions().until(() -> send(ANSWERED, 0, LONG).join() != null);
  }

  /** A refusal proves that a write changed nothing only because of this. */
  @Test
  void noCallIsDeliveredTwiceThoughConnectionsKeepBreaking() {
    Address address = server.address();
    var replies = new ArrayList<CompletableFuture<ScanReply>>();
    for (int restarts = 0; restarts < 5; restarts++) {
      await().atMost(LONG).ignoreExceptions().until(() -> send(ANSWERED, 0, LONG).join() != null);
      for (int i = 0; i < 200; i++) {
        if (i == 100) {
          send(ANSWERED, 0, LONG).join();
          server.close();
          server = listen(address);
        }
        replies.add(send(HELD, replies.size() + 1, LONG));
      }
    }
    held.complete(ScanReply.getDefaultInstance());

    for (int i = 0; i < replies.size(); i++) {
      Throwable failure = failureOf(replies.get(i));
      int least = failure == null ? 1 : 0;
      int most = failure != null && Network.neverSent(failure) ? 0 : 1;
      assertThat(delivered.count(i + 1)).as("call %d: %s", i, failure).isBetween(least, most);
    }
  }

  @Test
  void callsShareAStreamWhateverTheirTimeouts() {
    send(ANSWERED, 0, LONG).join();

    send(ANSWERED, 0, LONG.dividedBy(2)).join();
    send(ANSWERED, 0, LONG.multipliedBy(2)).join();

    assertThat(streams).hasSize(1);
  }

  @Test
  void aHandlerHearsOfItsCallsEndThoughTheStreamStands() {
    send(ANSWERED, 0, LONG).join();

    await().atMost(LONG).until(() -> ended.get() == 1);
  }

  @Test
  void aPortLetsGoOfACallThatHasTimedOutAndTheNextHasANewStream() {
    send(ANSWERED, 0, LONG).join();
    failureOf(send(HELD, 0, Duration.ofMillis(100)));

    await().atMost(LONG).until(() -> ended.get() == 2);
    send(ANSWERED, 0, LONG).join();
    assertThat(streams).hasSize(2);
  }

  @Test
  void aStreamDoesNotOutlastItsAdmission() {
    try (var stranger = new GrpcNetwork()) {
      stranger.bindTo(1);
      Supplier<CompletableFuture<ScanReply>> call =
          () ->
              stranger.call(
                  server.address(),
                  DataGrpc.getScanMethod(),
                  ScanRequest.getDefaultInstance(),
                  LONG);
      call.get().join();

      network.bindTo(2);

      assertThat(failureOf(call.get())).isNotNull();
      assertThat(WrongClusterException.messageIn(failureOf(call.get()))).isPresent();
      assertThat(delivered).hasSize(1);
    }
  }

  @Test
  void norWhatItsCallerHasSaidOfItself() {
    network.bindTo(2);
    try (var stranger = new GrpcNetwork()) {
      Supplier<CompletableFuture<ScanReply>> call =
          () ->
              stranger.call(
                  server.address(),
                  DataGrpc.getScanMethod(),
                  ScanRequest.getDefaultInstance(),
                  LONG);
      call.get().join();

      stranger.bindTo(1);

      assertThat(WrongClusterException.messageIn(failureOf(call.get()))).isPresent();
    }
  }

  private Network.Listener listen(Address address) {
    return network.listen(address, new Routes().add(DataGrpc.getScanMethod(), this::answer));
  }

  private CompletableFuture<ScanReply> answer(ScanRequest request) {
    delivered.add(request.getMaxRows());
    streams.add(StreamGuard.current());
    Callers.whenGone(ended::incrementAndGet);
    if (request.getShardId() == REFUSED) {
      throw new IllegalArgumentException("no");
    }
    var bytes = ByteString.copyFrom(new byte[request.getMaxRows()]);
    return request.getShardId() == HELD
        ? held
        : completedFuture(ScanReply.newBuilder().setResumeAt(bytes).build());
  }

  private CompletableFuture<ScanReply> send(int treatment, int replyBytes, Duration timeout) {
    return send(treatment, replyBytes, timeout, server.address());
  }

  private CompletableFuture<ScanReply> send(
      int treatment, int replyBytes, Duration timeout, Address to) {
    var request = ScanRequest.newBuilder().setShardId(treatment).setMaxRows(replyBytes).build();
    return network.call(to, DataGrpc.getScanMethod(), request, timeout);
  }

  private static Throwable failureOf(CompletableFuture<?> call) {
    return catchThrowable(call::join);
  }
}
