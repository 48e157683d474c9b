package io.refloat.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.protocol.data.DataGrpc;
import io.refloat.protocol.data.Outcome;
import io.refloat.protocol.data.WriteReply;
import io.refloat.protocol.data.WriteRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Calls come 4 ms apart, which is longer than an append takes here. */
class BeatTest {
  private static final int SEEDS = 3;
  private static final int CALLS = 150;
  private static final Duration BETWEEN_CALLS = Duration.ofMillis(4);

  @Test
  void theSmallWritesOfSeveralBusyClientsShareAppends() {
    Testbed.runWithShard(
        SEEDS,
        (bed, server, shard) -> {
          Seen seen = new Callers(server, shard, 20, 100).keepCalling(1);

          assertThat(seen.appends).isBetween(19L, 23L);
          assertThat(seen.last.getNextAppendMicros()).isBetween(1, 30_000);
        });
  }

  @Test
  void oneClientNeverWaitsHoweverBusyItIs() {
    Testbed.runWithShard(
        SEEDS, (bed, server, shard) -> assertUnpaced(new Callers(server, shard, 1, 100_000)));
  }

  @Test
  void aFewDozenCallersThatAwaitTheirAnswersNeverWait() {
    Testbed.runWithShard(
        SEEDS, (bed, server, shard) -> assertUnpaced(new Callers(server, shard, 30, 1)));
  }

  @Test
  void gatheringCanBeTurnedOff() {
    Testbed.run(
        SEEDS,
        bed -> {
          TestServer server = bed.server("a", settings -> settings.withGather(Duration.ZERO));
          assertUnpaced(new Callers(server, bed.newShardOn(server), 20, 100));
        });
  }

  @Test
  void aLongerBeatMakesFewerAppends() {
    Testbed.run(
        SEEDS,
        bed -> {
          TestServer server = bed.server("a", it -> it.withGather(Duration.ofMillis(60)));

          assertThat(new Callers(server, bed.newShardOn(server), 20, 200).keepCalling(1).appends)
              .isBetween(9L, 13L);
        });
  }

  @Test
  void aLargeCallDoesNotWaitForTheBeat() {
    Testbed.runWithShard(
        1,
        (bed, server, shard) ->
            assertThat(new Callers(server, shard, 20, 100).keepCalling(128).appends)
                .isGreaterThan(CALLS / 2));
  }

  @Test
  void theBeatEndsWhenTheCrowdHasGone() {
    Testbed.runWithShard(
        SEEDS,
        (bed, server, shard) -> {
          var callers = new Callers(server, shard, 20, 100);
          callers.keepCalling(1);
          bed.sleep(Duration.ofMillis(200));

          assertThat(callers.call(0, 1).join().getNextAppendMicros()).isZero();
        });
  }

  private static void assertUnpaced(Callers callers) throws InterruptedException {
    Seen seen = callers.keepCalling(1);

    assertThat(seen.appends).isGreaterThan(CALLS / 2);
    assertThat(seen.last.getNextAppendMicros()).isZero();
  }

  private record Seen(long appends, WriteReply last) {}

  private record Callers(TestServer server, ShardRecord shard, int count, int outstandingEach) {
    /** Counts only once the server has had time to see who is calling. */
    Seen keepCalling(int changesEach) throws InterruptedException {
      makeCalls(1);
      long before = server.inspect().getAppends();
      WriteReply last = makeCalls(changesEach);
      return new Seen(server.inspect().getAppends() - before, last);
    }

    private WriteReply makeCalls(int changesEach) throws InterruptedException {
      var replies = new ArrayList<CompletableFuture<WriteReply>>();
      for (int i = 0; i < CALLS; i++) {
        replies.add(call(i % count, changesEach));
        server.bed().sleep(BETWEEN_CALLS);
      }
      assertThat(replies)
          .flatMap(reply -> reply.join().getOutcomesList())
          .containsOnly(Outcome.getDefaultInstance());
      return replies.getLast().join();
    }

    CompletableFuture<WriteReply> call(int client, int changes) {
      var request =
          WriteRequest.newBuilder().setClientId(client + 1).setOutstanding(outstandingEach);
      for (int i = 0; i < changes; i++) {
        request.addChanges(server.bed().changes.put(shard, "row-" + i, "value"));
      }
      return server.send(DataGrpc.getWriteMethod(), request.build());
    }
  }
}
