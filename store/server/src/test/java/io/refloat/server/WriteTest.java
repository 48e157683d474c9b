package io.refloat.server;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static io.refloat.protocol.data.Refusal.Reason.INVALID;
import static io.refloat.protocol.data.Refusal.Reason.NOT_SERVING;
import static io.refloat.protocol.data.Refusal.Reason.UNCERTAIN;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.refloat.protocol.Limits;
import io.refloat.protocol.data.Change;
import io.refloat.protocol.data.Mutation;
import io.refloat.protocol.data.Outcome;
import io.refloat.protocol.data.Put;
import io.refloat.protocol.data.Refusal;
import io.refloat.protocol.table.KeyRange;
import io.refloat.server.Testbed.Gate;
import io.refloat.storage.memory.Faults;
import io.refloat.storage.memory.Faults.Call;
import io.refloat.storage.memory.Faults.Fate;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The write path, from the request to the log and back. */
class WriteTest {
  @Test
  void aWriteIsNeitherAcknowledgedNorSeenBeforeItIsDurable() {
    Testbed.runWithShard(
        (bed, server, shard) -> {
          server.put(shard, "r", "old");
          var log = new Gate(Call.APPEND, "");
          server
              .storage()
              .inject(
                  (call, name) ->
                      Thread.currentThread().getName().contains("confirm")
                          ? Fate.PROMPT
                          : log.fateOf(call, name));

          CompletableFuture<Outcome> write = server.writeLater(bed.changes.put(shard, "r", "new"));
          bed.await("the append is under way", log::isHolding);

          assertThat(server.valueOf(shard, "r")).isEqualTo("old");
          assertThat(write).isNotDone();
          log.open();
          assertThat(write.join().hasRefusal()).isFalse();
          assertThat(server.valueOf(shard, "r")).isEqualTo("new");
        });
  }

  @Test
  void theFirstClientsFlagsForAPutInPlaceAndAPickedPutAreServed() {
    Testbed.runWithShard(
        (bed, server, shard) -> {
          for (int field : List.of(5, 6)) {
            var put =
                Put.newBuilder()
                    .setFamily("f")
                    .setQualifier(ByteString.copyFromUtf8("q"))
                    .setValue(ByteString.copyFromUtf8("v"))
                    .setTimestampMicros(1_000)
                    .mergeFrom(new byte[] {(byte) (field << 3), 1});
            Change change = bed.changes.of(shard, "r" + field, Mutation.newBuilder().setPut(put));

            assertThat(server.writeLater(change).join().hasRefusal()).isFalse();
            assertThat(server.valueOf(shard, "r" + field)).isEqualTo("v");
          }
        });
  }

  @Test
  void requestsForManyShardsShareAFewEntries() {
    Testbed.run(
        bed -> {
          TestServer server = bed.server("a");
          List<ShardRecord> shards =
              Stream.generate(() -> bed.newShardOn(server)).limit(20).toList();
          var log = new Gate(Call.APPEND, "");
          server.storage().inject(log);

          var writes =
              shards.stream()
                  .map(shard -> server.writeLater(bed.changes.put(shard, "r", "v")))
                  .toList();
          bed.sleep(ofMillis(10));
          log.open();

          assertThat(writes).allMatch(write -> !write.join().hasRefusal());
          assertThat(bed.fence(server.incarnation()).end()).isLessThanOrEqualTo(5);
        });
  }

  /** Hazard 3: when storage rejects an append, no writer that waits for it hears of success. */
  @Test
  void writesInFlightWhenTheLogFailsAreUncertain() {
    Testbed.runWithShard(
        (bed, server, shard) -> {
          var stall = new Gate(Call.APPEND, "");
          server
              .storage()
              .inject(
                  (call, name) -> {
                    stall.fateOf(call, name);
                    return new Fate.Refuse();
                  });
          var writes = new ArrayList<CompletableFuture<Outcome>>();
          for (int i = 0; i < 10; i++) {
            writes.add(server.writeLater(bed.changes.put(shard, "r" + i, "v")));
            bed.sleep(ofMillis(2));
          }

          stall.open();

          assertThat(writes).allMatch(write -> write.join().getRefusal().getReason() == UNCERTAIN);
          assertThat(server.write(bed.changes.put(shard, "r", "v")).getRefusal().getReason())
              .isEqualTo(NOT_SERVING);
        });
  }

  @Test
  void aDuplicateInFlightWaitsForTheOriginal() {
    Testbed.runWithShard(
        (bed, server, shard) -> {
          var log = new Gate(Call.APPEND, "");
          server.storage().inject(log);
          Change increment = bed.changes.increment(shard, "n", 5);

          var writes = List.of(server.writeLater(increment), server.writeLater(increment));
          bed.sleep(ofMillis(50));

          assertThat(writes).noneMatch(CompletableFuture::isDone);
          log.open();
          assertThat(writes).allMatch(write -> write.join().getCounters(0) == 5);
          assertThat(server.write(bed.changes.increment(shard, "n", 1)).getCounters(0))
              .isEqualTo(6);
        });
  }

  /** Hazard 14: a retry is not applied again after a flush, a move or a recovery. */
  @Test
  void anIncrementCountsOnceWhereverItsRetryFindsTheShard() {
    Testbed.runWithShard(
        (bed, server, shard) -> {
          TestServer second = bed.server("b");
          Change increment = bed.changes.increment(shard, "n", 5);
          server.write(increment);
          server.obey(shard.flush(1));
          assertThat(server.write(increment).getCounters(0)).isEqualTo(5);
          bed.move(shard, server, second);
          assertThat(second.write(increment).getCounters(0)).isEqualTo(5);

          Change unanswered = bed.changes.increment(shard, "n", 1);
          second.storage().inject(Faults.on(Call.APPEND, "", new Fate.LoseReply()));
          assertThat(second.write(unanswered).getRefusal().getReason()).isEqualTo(UNCERTAIN);
          bed.recover(shard.owner, server);

          assertThat(server.write(unanswered).getCounters(0)).isEqualTo(6);
          assertThat(server.write(increment).getCounters(0)).isEqualTo(5);
          assertThat(server.write(bed.changes.increment(shard, "n", 0)).getCounters(0))
              .isEqualTo(6);
        });
  }

  @Test
  void aBadChangeIsRefusedWithItsReasonAndTheRestOfTheBatchIsApplied() {
    Testbed.runWithShard(
        1,
        (bed, server, shard) -> {
          List<Change> batch = new ArrayList<>(badChanges(bed.changes, shard));
          batch.add(bed.changes.put(shard, "good", "v"));

          List<Outcome> outcomes = server.writeAll(batch).join();

          assertThat(outcomes.subList(0, batch.size() - 1))
              .extracting(Outcome::getRefusal)
              .allMatch(refusal -> refusal.getReason() == INVALID)
              .extracting(Refusal::getMessage)
              .zipSatisfy(
                  List.of(
                      "empty", "row key", "value", "'nope'", "timestamp", "no kind", "mutations"),
                  (message, word) -> assertThat(message).contains(word));
          assertThat(server.rowsOf(shard)).containsExactly("good");
          assertThat(server.inspect().getChangesApplied()).isEqualTo(1);
          assertThat(server.inspect().getRequestsRefused()).isEqualTo(batch.size() - 1);
        });
  }

  @Test
  void aRowOutsideTheShardIsNotServed() {
    Testbed.run(
        1,
        bed -> {
          TestServer server = bed.server("a");
          var range =
              KeyRange.newBuilder().setStart(copyFromUtf8("b")).setEnd(copyFromUtf8("d")).build();
          ShardRecord shard = bed.assign(bed.newShard(1, range), server);
          server.obey(shard.open());

          server.put(shard, "b", "v");
          for (String row : List.of("a", "d")) {
            assertThat(server.write(bed.changes.put(shard, row, "v")).getRefusal().getReason())
                .isEqualTo(NOT_SERVING);
            assertThat(server.read(shard, row).getRefusal().getReason()).isEqualTo(NOT_SERVING);
          }
        });
  }

  @Test
  void aValueOfTheLargestSizeSurvivesARecovery() {
    Testbed.runWithShard(
        1,
        (bed, server, shard) -> {
          TestServer heir = bed.server("heir");

          String value = "x".repeat(Limits.MAX_VALUE_BYTES);
          server.put(shard, "r", value);
          server.node().kill();
          bed.recover(server.incarnation(), heir);
          assertThat(value.equals(heir.valueOf(shard, "r"))).isTrue();
        });
  }

  private static List<Change> badChanges(Changes changes, ShardRecord shard) {
    var past = Put.newBuilder().setFamily("f").setTimestampMicros(-1);
    return List.of(
        changes.put(shard, "", "v"),
        changes.put(shard, "k".repeat(Limits.MAX_ROW_KEY_BYTES + 1), "v"),
        changes.put(shard, "r", "v".repeat(Limits.MAX_VALUE_BYTES + 1)),
        changes.put(shard, "r", "nope", "v"),
        changes.of(shard, "r", Mutation.newBuilder().setPut(past)),
        changes.of(shard, "r", Mutation.newBuilder()),
        changes.put(shard, "r", "v").toBuilder().clearMutations().build());
  }
}
