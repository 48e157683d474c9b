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
  void patientWritesShareOneAppendABeat() {
    Testbed.runWithShard(
        SEEDS,
        (bed, server, shard) -> {
          assertThat(new Callers(server, shard, true).countAppends()).isBetween(55L, 70L);
        });
  }

  @Test
  void callersThatAwaitTheirAnswersNeverWait() {
    Testbed.runWithShard(
        SEEDS, (bed, server, shard) -> assertUnpaced(new Callers(server, shard, false)));
  }

  @Test
  void gatheringCanBeTurnedOff() {
    Testbed.run(
        SEEDS,
        bed -> {
          TestServer server = bed.server("a", settings -> settings.withGather(Duration.ZERO));
          assertUnpaced(new Callers(server, bed.newShardOn(server), true));
        });
  }

  @Test
  void aLongerBeatMakesFewerAppends() {
    Testbed.run(
        SEEDS,
        bed -> {
          TestServer server = bed.server("a", it -> it.withGather(Duration.ofMillis(60)));

          assertThat(new Callers(server, bed.newShardOn(server), true).countAppends())
              .isBetween(9L, 13L);
        });
  }

  @Test
  void onlyAPatientWriteThatFollowsAnotherWaits() {
    Testbed.run(
        SEEDS,
        bed -> {
          TestServer server = bed.server("a", it -> it.withGather(Duration.ofMillis(60)));
          ShardRecord shard = bed.newShardOn(server);
          var patient = new Callers(server, shard, true);
          // The second is answered just after a beat.
          patient.call(0).join();
          patient.call(1).join();

          CompletableFuture<WriteReply> waiting = patient.call(2);
          bed.sleep(BETWEEN_CALLS);
          new Callers(server, shard, false).call(3).join();
          assertThat(waiting).isNotDone();

          bed.sleep(Duration.ofMillis(200));
          CompletableFuture<WriteReply> afterALull = patient.call(4);
          bed.sleep(BETWEEN_CALLS.multipliedBy(2));
          assertThat(afterALull).isDone();
        });
  }

  private static void assertUnpaced(Callers callers) throws InterruptedException {
    assertThat(callers.countAppends()).isGreaterThan(CALLS * 9 / 10);
  }

  private record Callers(TestServer server, ShardRecord shard, boolean arePatient) {
    long countAppends() throws InterruptedException {
      long before = server.inspect().getAppends();
      var replies = new ArrayList<CompletableFuture<WriteReply>>();
      for (int i = 0; i < CALLS; i++) {
        replies.add(call(i));
        server.bed().sleep(BETWEEN_CALLS);
      }
      assertThat(replies)
          .flatMap(reply -> reply.join().getOutcomesList())
          .containsOnly(Outcome.getDefaultInstance());
      return server.inspect().getAppends() - before;
    }

    CompletableFuture<WriteReply> call(int client) {
      var request = WriteRequest.newBuilder().setClientId(client + 1).setPatient(arePatient);
      request.addChanges(server.bed().changes.put(shard, "row-" + client, "value"));
      return server.send(DataGrpc.getWriteMethod(), request.build());
    }
  }
}
