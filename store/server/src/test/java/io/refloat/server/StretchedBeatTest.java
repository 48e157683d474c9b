package io.refloat.server;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static io.refloat.protocol.data.Refusal.Reason.NOT_SERVING;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.protocol.data.DataGrpc;
import io.refloat.protocol.data.Get;
import io.refloat.protocol.data.Got;
import io.refloat.protocol.data.Origin;
import io.refloat.protocol.data.ReadReply;
import io.refloat.protocol.data.ReadRequest;
import io.refloat.protocol.data.ScanReply;
import io.refloat.protocol.data.ScanRequest;
import io.refloat.protocol.data.WriteReply;
import io.refloat.protocol.data.WriteRequest;
import io.refloat.storage.memory.Faults.Fate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A server that is short of processors. Requests come for 600 ms, each after a round trip's time.
 */
class StretchedBeatTest {
  private static final int SEEDS = 3;
  private static final int CALLS = 150;
  private static final Duration BETWEEN_CALLS = ofMillis(4);

  @ParameterizedTest
  @CsvSource({"10, 2, 29, 36", "10, 10, 19, 25", "40, 10, 9, 13"})
  void theBeatStretchesUpToThreeTimesAndNoFurtherThanTheLongest(
      int gatherMillis, int slowdown, long fewestAppends, long mostAppends) {
    Testbed.run(
        SEEDS,
        bed -> {
          TestServer server = bed.server("a", it -> it.withGather(ofMillis(gatherMillis)));
          var callers = new Callers(server, bed.newShardOn(server));
          bed.simulation.showSlowdown(slowdown);
          long before = server.inspect().getAppends();

          for (int i = 0; i < CALLS; i++) {
            var _ = callers.write(i);
            bed.sleep(BETWEEN_CALLS);
          }

          assertThat(server.inspect().getAppends() - before).isBetween(fewestAppends, mostAppends);
        });
  }

  @ParameterizedTest
  @CsvSource({
    "3, true, true, 18, 25",
    "1, true, true, 135, 150",
    "3, false, true, 135, 150",
    "3, true, false, 135, 150"
  })
  void readsShareABeatsConfirmationOnlyIfTheyArePatientAndWritesKeepAStretchedBeat(
      int slowdown, boolean arePatient, boolean hasWrites, int fewest, int most) {
    Testbed.runWithShard(
        SEEDS,
        (bed, server, shard) -> {
          var callers = new Callers(server, shard);
          server.put(shard, "r", "v");
          bed.simulation.showSlowdown(slowdown);
          AtomicInteger confirmations = countConfirmations(server);
          var gets = new ArrayList<CompletableFuture<Got>>();
          var scans = new ArrayList<CompletableFuture<ScanReply>>();

          for (int i = 0; i < CALLS; i++) {
            if (hasWrites) {
              var _ = callers.write(i);
            }
            if (i % 2 == 0) {
              gets.add(callers.get(arePatient));
            } else {
              scans.add(callers.scan(arePatient));
            }
            bed.sleep(BETWEEN_CALLS);
          }

          assertThat(gets).allMatch(it -> it.join().getRow().getCellsCount() == 1);
          assertThat(scans).allMatch(it -> it.join().getRowsCount() == 1);
          assertThat(confirmations).hasValueBetween(fewest, most);
        });
  }

  @Test
  void readsAlsoWaitForABeatThatTheOperatorHasLengthened() {
    Testbed.run(
        SEEDS,
        bed -> {
          TestServer server = bed.server("a", it -> it.withGather(ofMillis(30)));
          var callers = new Callers(server, bed.newShardOn(server));
          callers.write(0).join();

          CompletableFuture<Got> read = callers.get(true);
          callers.get(false).join();
          bed.sleep(ofMillis(10));

          assertThat(read).isNotDone();
          callers.write(1).join();
          bed.sleep(ofMillis(5));
          assertThat(read).isCompletedWithValueMatching(Got::hasRow);
        });
  }

  @Test
  void aReadWhoseBeatNeverComesWaitsForTwoPeriodsAtMost() {
    Testbed.runWithShard(
        SEEDS,
        (bed, server, shard) -> {
          var callers = new Callers(server, shard);
          bed.simulation.showSlowdown(3);
          callers.write(0).join();

          CompletableFuture<Got> read = callers.get(true);

          bed.sleep(ofMillis(40));
          assertThat(read).isNotDone();
          bed.sleep(ofMillis(25));
          assertThat(read).isCompletedWithValueMatching(Got::hasRow);
        });
  }

  @Test
  void onlySoManyReadsWaitUnadmitted() {
    Testbed.runWithShard(
        SEEDS,
        (bed, server, shard) -> {
          var callers = new Callers(server, shard);
          bed.simulation.showSlowdown(3);
          callers.write(0).join();
          var reads = new ArrayList<CompletableFuture<Got>>();

          for (int i = 0; i < 100; i++) {
            reads.add(callers.get(true));
          }
          bed.sleep(ofMillis(20));

          assertThat(reads).filteredOn(it -> !it.isDone()).hasSize(64);
        });
  }

  @Test
  void aReadThatHasWaitedIsConfirmedAfterwards() {
    Testbed.runWithShard(
        SEEDS,
        (bed, server, shard) -> {
          var callers = new Callers(server, shard);
          bed.simulation.showSlowdown(3);
          callers.write(0).join();
          CompletableFuture<Got> read = callers.get(true);
          bed.sleep(ofMillis(5));

          bed.fence(server.incarnation());

          assertThat(read.join().getRefusal().getReason()).isEqualTo(NOT_SERVING);
        });
  }

  private static AtomicInteger countConfirmations(TestServer server) {
    var count = new AtomicInteger();
    server
        .storage()
        .inject(
            (_, _) -> {
              count.addAndGet(Thread.currentThread().getName().contains("confirm") ? 1 : 0);
              return Fate.PROMPT;
            });
    return count;
  }

  private record Callers(TestServer server, ShardRecord shard) {
    CompletableFuture<WriteReply> write(int client) {
      var request = WriteRequest.newBuilder().setPatient(true).setAcceptsParts(true);
      request
          .setClientId(client + 1)
          .addChanges(server.bed().changes.put(shard, "w" + client, "v"));
      return server.send(DataGrpc.getWriteMethod(), request.build());
    }

    CompletableFuture<Got> get(boolean isPatient) {
      var request = ReadRequest.newBuilder().setOrigin(originOf(isPatient));
      request.addGets(Get.newBuilder().setShardId(shard.id).setRow(copyFromUtf8("r")));
      CompletableFuture<ReadReply> reply = server.send(DataGrpc.getReadMethod(), request.build());
      return reply.thenApply(it -> it.getResults(0));
    }

    CompletableFuture<ScanReply> scan(boolean isPatient) {
      var request = ScanRequest.newBuilder().setOrigin(originOf(isPatient)).setMaxRows(1);
      request.setShardId(shard.id).setRange(shard.range);
      return server.send(DataGrpc.getScanMethod(), request.build());
    }

    private static Origin originOf(boolean isPatient) {
      return Origin.newBuilder().setPatientReads(isPatient).build();
    }
  }
}
