package io.refloat.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.refloat.environment.RetryPatience;
import io.refloat.protocol.calls.Answered;
import io.refloat.protocol.data.DataGrpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A client's streams to 600 servers. */
class StandingStreamsTest {
  private static final int SERVERS = 600;
  private static final Duration GAP = Duration.ofMillis(10);
  private static final RetryPatience PATIENCE =
      new RetryPatience(Limits.CALL_TIMEOUT, Limits.CALL_TIMEOUT);

  private final HeldTime time = new HeldTime();
  private final MuteChannel channel = new MuteChannel();
  private final StandingStreams streams = new StandingStreams(time);
  private final List<PeerCalls> servers =
      Stream.generate(() -> new PeerCalls(channel, streams, () -> {}, time))
          .limit(SERVERS)
          .toList();

  @Test
  void theyShareTheirAlarmsAndEndOnceTheyAreIdle() {
    for (PeerCalls server : servers) {
      CompletableFuture<?> reply = ask(server);
      var answer = Answered.newBuilder().setNumber(1).build();
      streams.byToken.values().forEach(stream -> ((ClientCallMux) stream).onMessage(answer));
      assertThat(reply).isCompleted();
      time.pass(GAP);
    }

    time.pass(Duration.ofSeconds(50));
    assertThat(channel.openCalls).hasSize(SERVERS);
    time.pass(Duration.ofSeconds(15));
    assertThat(channel.openCalls).isEmpty();
    time.pass(Duration.ofMinutes(10));
    assertThat(time.rings()).isLessThan(30);
  }

  @Test
  void eachCallTimesOutAfterItsTimeAndWithinHalfOfThatMore() {
    var waits = new ArrayList<Duration>();
    for (PeerCalls server : servers) {
      long asked = time.nanos();
      var unused = ask(server).whenComplete((reply, failure) -> waits.add(time.since(asked)));
      time.pass(GAP);
    }

    time.pass(Duration.ofMinutes(1));

    Duration longest = Limits.CALL_TIMEOUT.multipliedBy(3).dividedBy(2);
    assertThat(waits)
        .hasSize(SERVERS)
        .allSatisfy(it -> assertThat(it).isBetween(Limits.CALL_TIMEOUT, longest));
    assertThat(channel.openCalls).isEmpty();
  }

  @Test
  void aRingLeavesAloneOneThatHasYetToBeAsked() {
    time.pass(Duration.ofHours(1));
    CompletableFuture<?> first = ask(servers.get(0));
    channel.onStart = () -> time.pass(Limits.CALL_TIMEOUT.multipliedBy(2));

    CompletableFuture<?> second = ask(servers.get(1));

    assertThat(first).isCompletedExceptionally();
    assertThat(second).isNotDone();
  }

  private static CompletableFuture<?> ask(PeerCalls server) {
    return server.ask(DataGrpc.getWriteMethod(), ByteString.EMPTY, PATIENCE);
  }
}
