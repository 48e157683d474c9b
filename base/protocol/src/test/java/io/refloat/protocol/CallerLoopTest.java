package io.refloat.protocol;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.epoll.Epoll;
import io.refloat.protocol.data.DataGrpc;
import io.refloat.protocol.data.ScanReply;
import io.refloat.protocol.data.ScanRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Over a real socket, to a server that echoes a number, or for 0 holds its answer. */
class CallerLoopTest {
  private final CompletableFuture<ScanReply> held = new CompletableFuture<>();
  private final GrpcNetwork server = new GrpcNetwork();
  private final GrpcNetwork client = new GrpcNetwork().lendingLoopsToCallers();
  private final Network.Listener port =
      server.listen(
          new Address("127.0.0.1", 0), new Routes().add(DataGrpc.getScanMethod(), this::answer));

  @BeforeEach
  void needsEpoll() {
    assumeTrue(Epoll.isAvailable());
  }

  @AfterEach
  void close() {
    client.close();
    port.close();
    server.close();
  }

  @Test
  void anAnswerThatComesAfterTheCallerHasLeftTheLoopIsStillRead() {
    CompletableFuture<Long> earlier = echo(0);
    callUntilTheLoopIsLent();

    held.complete(ScanReply.getDefaultInstance());

    assertThat(earlier).succeedsWithin(Duration.ofSeconds(20));
  }

  @Test
  void aCallerThatRunsTheLoopCanBeInterruptedAndLeavesItWorking() {
    callUntilTheLoopIsLent();

    Thread.currentThread().interrupt();
    assertThatThrownBy(BlockingCaller.send(() -> echo(0))::get)
        .isInstanceOf(InterruptedException.class);

    assertThat(echo(7).join()).isEqualTo(7);
  }

  @Test
  void callersThatComeAndGoAllGetTheirOwnAnswers() {
    Runnable bursts =
        () -> {
          var random = ThreadLocalRandom.current();
          for (int i = 1; i <= 1_000; i++) {
            long number = random.nextLong(1, Long.MAX_VALUE);
            assertThat(BlockingCaller.send(() -> echo(number)).join()).isEqualTo(number);
            LockSupport.parkNanos(i % 50 == 0 ? random.nextLong(80_000_000) : 0);
          }
        };

    IntStream.range(0, 3)
        .mapToObj(i -> CompletableFuture.runAsync(bursts, work -> new Thread(work).start()))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private void callUntilTheLoopIsLent() {
    long giveUp = System.nanoTime() + Duration.ofSeconds(30).toNanos();
    // Several in a row, as a callback also runs here if it is added after the answer has come.
    for (int inARow = 0; inARow < 20; ) {
      Thread reader =
          BlockingCaller.send(() -> echo(1).thenApply(it -> Thread.currentThread())).join();
      inARow = reader.equals(Thread.currentThread()) ? inARow + 1 : 0;
      assertThat(System.nanoTime() - giveUp).as("the loop was never lent").isNegative();
    }
  }

  private CompletableFuture<Long> echo(long number) {
    var request = ScanRequest.newBuilder().setShardId(number).build();
    return client
        .call(port.address(), DataGrpc.getScanMethod(), request, Duration.ofMinutes(1))
        .thenApply(ScanReply::getFamilySet);
  }

  private CompletableFuture<ScanReply> answer(ScanRequest request) {
    long number = request.getShardId();
    return number == 0
        ? held
        : completedFuture(ScanReply.newBuilder().setFamilySet(number).build());
  }
}
