package io.refloat.server;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.protocol.Limits;
import io.refloat.protocol.data.Change;
import io.refloat.protocol.data.DataGrpc;
import io.refloat.protocol.data.Outcome;
import io.refloat.protocol.data.Refusal;
import io.refloat.protocol.data.WriteReply;
import io.refloat.protocol.data.WriteRequest;
import io.refloat.storage.memory.Faults.Call;
import io.refloat.storage.memory.Faults.Fate;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The calls that one beat reads are run as one, and each is still answered as if it were alone. */
class MergedCallsTest {
  private static final int SEEDS = 3;

  @Test
  void eachCallGetsItsOwnOutcomesHoweverManyABeatBrings() {
    onALongBeat(
        (bed, server, shard) -> {
          var replies = new ArrayList<CompletableFuture<WriteReply>>();
          for (int client = 0; client < 200; client++) {
            replies.add(
                send(
                    server,
                    client,
                    bed.changes.increment(shard, "n" + client, client),
                    bed.changes.put(shard, "r", client % 7 == 0 ? "no such family" : "f", "v")));
          }

          for (int client = 0; client < 200; client++) {
            WriteReply reply = replies.get(client).join();
            assertThat(reply.getProgress().getTicket()).isZero();
            assertThat(reply.getOutcomes(0).getCountersList()).containsExactly((long) client);
            assertThat(reply.getOutcomes(1).getRefusal().getReason())
                .isEqualTo(
                    client % 7 == 0 ? Refusal.Reason.INVALID : Refusal.Reason.REASON_UNSPECIFIED);
          }
        });
  }

  @Test
  void aCallWaitsForNoOtherCallsRead() {
    onALongBeat(
        (bed, server, shard) -> {
          server.write(bed.changes.increment(shard, "cold", 1));
          bed.move(shard, server, server);
          var slowly = new Fate.Succeed(ofSeconds(2), ofSeconds(2));
          server.storage().inject((call, _) -> call == Call.READ_FILE ? slowly : Fate.PROMPT);
          strikeBeat(bed, server, shard);

          var before = send(server, 1, bed.changes.put(shard, "a", "v"));
          var mixed =
              send(
                  server,
                  2,
                  bed.changes.increment(shard, "cold", 10),
                  bed.changes.put(shard, "b", "v"));
          var cold = send(server, 3, bed.changes.increment(shard, "cold", 100));
          var after = send(server, 4, bed.changes.put(shard, "c", "v"));
          bed.sleep(ofMillis(200));

          assertThat(List.of(before, after))
              .allMatch(CompletableFuture::isDone)
              .flatMap(reply -> reply.join().getOutcomesList())
              .containsExactly(Outcome.getDefaultInstance(), Outcome.getDefaultInstance());
          assertThat(List.of(mixed, cold))
              .allMatch(it -> it.isDone() && it.join().getProgress().getTicket() != 0);
          List<Outcome> ofMixed = allOutcomes(server, mixed.join());
          assertThat(ofMixed.get(1)).isEqualTo(Outcome.getDefaultInstance());
          assertThat(
                  List.of(
                      ofMixed.get(0).getCounters(0),
                      allOutcomes(server, cold.join()).getFirst().getCounters(0)))
              .isIn(List.of(11L, 111L), List.of(111L, 101L));
        });
  }

  @Test
  void allAreHeardOfInTimeWhileTheLogIsSlow() {
    onALongBeat(
        (bed, server, shard) -> {
          var slowly = new Fate.Succeed(ofSeconds(2), ofSeconds(2));
          server.storage().inject((call, _) -> call == Call.APPEND ? slowly : Fate.PROMPT);

          var replies = new ArrayList<CompletableFuture<WriteReply>>();
          for (int client = 0; client < 5; client++) {
            replies.add(send(server, client, bed.changes.increment(shard, "n" + client, client)));
          }
          bed.sleep(Limits.CALL_TIMEOUT.dividedBy(2));

          assertThat(replies).allMatch(it -> it.isDone() && it.join().getOutcomesCount() == 0);
          for (int client = 0; client < 5; client++) {
            assertThat(allOutcomes(server, replies.get(client).join()).getFirst().getCounters(0))
                .isEqualTo(client);
          }
        });
  }

  private static void onALongBeat(Testbed.ShardScript script) {
    Testbed.run(
        SEEDS,
        bed -> {
          TestServer server = bed.server("a", it -> it.withGather(ofMillis(60)));
          ShardRecord shard = bed.newShardOn(server);
          strikeBeat(bed, server, shard);
          script.run(bed, server, shard);
        });
  }

  /** The second is answered just after a beat, so all that is sent next waits for one. */
  private static void strikeBeat(Testbed bed, TestServer server, ShardRecord shard) {
    send(server, 1_000, bed.changes.put(shard, "first", "v")).join();
    send(server, 1_000, bed.changes.put(shard, "second", "v")).join();
  }

  private static CompletableFuture<WriteReply> send(
      TestServer server, int client, Change... changes) {
    var request = WriteRequest.newBuilder().setClientId(100 + client).setPatient(true);
    request.setAcceptsParts(true).addAllChanges(List.of(changes));
    return server.send(DataGrpc.getWriteMethod(), request.build());
  }

  /** In the order of the call's changes. */
  private static List<Outcome> allOutcomes(TestServer server, WriteReply first) {
    var byIndex = new TreeMap<Integer, Outcome>();
    for (WriteReply part = first; ; ) {
      List<Integer> indexes = part.getProgress().getIndexesList();
      for (int at = 0; at < part.getOutcomesCount(); at++) {
        byIndex.put(indexes.isEmpty() ? at : indexes.get(at), part.getOutcomes(at));
      }
      if (part.getProgress().getTicket() == 0) {
        return List.copyOf(byIndex.values());
      }
      var next = WriteRequest.newBuilder().setTicket(part.getProgress().getTicket());
      part = server.send(DataGrpc.getWriteMethod(), next.build()).join();
    }
  }
}
