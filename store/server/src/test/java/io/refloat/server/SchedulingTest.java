package io.refloat.server;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static io.refloat.protocol.data.Refusal.Reason.OVERLOADED;
import static io.refloat.server.ReadBacklogTest.slowFetchesOf;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import io.refloat.protocol.Limits;
import io.refloat.protocol.data.Change;
import io.refloat.protocol.data.Column;
import io.refloat.protocol.data.DataGrpc;
import io.refloat.protocol.data.Got;
import io.refloat.protocol.data.Outcome;
import io.refloat.protocol.data.ReadReply;
import io.refloat.protocol.data.ReadRequest;
import io.refloat.protocol.data.ScanReply;
import io.refloat.protocol.data.ScanRequest;
import io.refloat.protocol.data.WriteReply;
import io.refloat.protocol.data.WriteRequest;
import io.refloat.protocol.table.KeyRange;
import io.refloat.protocol.table.TableSchema;
import io.refloat.storage.StoragePath;
import io.refloat.storage.memory.Faults.Call;
import io.refloat.storage.memory.Faults.Fate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A call is admitted once, its items wait alone, and only a deadline drops one. */
class SchedulingTest {
  @Test
  void aPutIsAnsweredWhileAnIncrementOfAnotherRowInItsCallWaitsForStorage() {
    Testbed.runWithShard(
        1,
        (bed, server, shard) -> {
          server.write(bed.changes.increment(shard, "n", 1));
          bed.move(shard, server, server);
          slowFetchesOf(server, ofSeconds(5));
          Duration sent = bed.simulation.elapsed();

          WriteReply part =
              write(server, List.of(bed.changes.increment(shard, "n", 1), put(bed, shard)));
          server.write(put(bed, shard));

          assertThat(bed.simulation.elapsed().minus(sent)).isLessThan(ofMillis(50));
          assertThat(part.getProgress().getIndexesList()).containsExactly(1);
          assertThat(remainingParts(server, part).getLast().getOutcomes(0).getCountersList())
              .containsExactly(2L);
        });
  }

  @Test
  void aGetFromMemoryIsAnsweredWhileAGetOfAColdShardInItsCallWaitsForStorage() {
    Testbed.runWithShard(
        1,
        (bed, server, cold) -> {
          ShardRecord warm = bed.newShardOn(server);
          server.put(warm, "r", "v");
          var gets = getsOf(cold, coldRows(bed, server, cold, 1)).setAcceptsParts(true);
          gets.addAllGets(getsOf(warm, List.of("r")).getGetsList());
          slowFetchesOf(server, ofSeconds(5));
          Duration sent = bed.simulation.elapsed();

          ReadReply part = server.send(DataGrpc.getReadMethod(), gets.build()).join();

          assertThat(bed.simulation.elapsed().minus(sent)).isLessThan(ofMillis(50));
          assertThat(part.getProgress().getIndexesList()).containsExactly(1);
          assertThat(part.getResults(0).hasRow()).isTrue();
        });
  }

  @Test
  void aBatchThatOutlastsTheTimeoutOfACallIsAnsweredInPartsAndNoneOfItIsRefused() {
    Testbed.runWithShard(
        1,
        (bed, server, shard) -> {
          List<String> rows = coldRows(bed, server, shard, 400);
          slowFetchesOf(server, ofSeconds(2));

          WriteReply first =
              write(server, rows.stream().map(it -> bed.changes.increment(shard, it, 1)).toList());
          List<WriteReply> parts = remainingParts(server, first);

          assertThat(bed.simulation.elapsed()).isGreaterThan(Limits.CALL_TIMEOUT);
          assertThat(parts.stream().flatMap(part -> part.getOutcomesList().stream()))
              .hasSize(400)
              .allMatch(outcome -> outcome.getCountersList().equals(List.of(1L)));
          assertThat(server.inspect().getRequestsRefused()).isZero();
        });
  }

  @Test
  void aCallThatWaitsLongForTheLogIsHeardOfBeforeItWouldBeTakenForLost() {
    Testbed.runWithShard(
        1,
        (bed, server, shard) -> {
          var slowly = new Fate.Succeed(ofSeconds(2), ofSeconds(2));
          server.storage().inject((call, _) -> call == Call.APPEND ? slowly : Fate.PROMPT);
          Duration sent = bed.simulation.elapsed();

          WriteReply first = write(server, List.of(put(bed, shard)));

          assertThat(bed.simulation.elapsed().minus(sent)).isLessThan(ofMillis(2_100));
          assertThat(remainingParts(server, first).getLast().getOutcomes(0).hasRefusal()).isFalse();
        });
  }

  @Test
  void whatCannotBeDoneByItsDeadlineIsDroppedAndWhatIsDoneIsInTime() {
    Testbed.runWithShard(
        1,
        (bed, server, shard) -> {
          ReadRequest.Builder gets = getsOf(shard, coldRows(bed, server, shard, 2_000));
          gets.getGetsBuilderList().forEach(get -> get.setTimeoutMillis(3_000));
          slowFetchesOf(server, ofMillis(250));
          Duration sent = bed.simulation.elapsed();

          ReadReply reply = server.send(DataGrpc.getReadMethod(), gets.build()).join();

          assertThat(bed.simulation.elapsed().minus(sent)).isLessThan(ofSeconds(3));
          assertThat(reply.getResultsList().stream().filter(Got::hasRow))
              .hasSizeBetween(256, 1_999);
          assertThat(reply.getResultsList())
              .allMatch(got -> got.hasRow() || got.getRefusal().getReason() == OVERLOADED);
        });
  }

  @Test
  void aCallWhoseCallerHasGoneIsDroppedAndGivesItsMemoryBack() {
    Testbed.runWithShard(
        1,
        (bed, server, shard) -> {
          var gets = getsOf(shard, coldRows(bed, server, shard, 2_000)).setAcceptsParts(true);
          AtomicInteger fetches = slowFetchesOf(server, ofSeconds(2));

          ReadReply part = server.send(DataGrpc.getReadMethod(), gets.build()).join();
          bed.sleep(ofSeconds(40));

          assertThat(fetches).hasValueLessThan(1_000);
          var late = ReadRequest.newBuilder().setTicket(part.getProgress().getTicket()).build();
          assertThat(server.statusOf(DataGrpc.getReadMethod(), late))
              .isEqualTo(Status.Code.NOT_FOUND);
          assertThat(Stream.of("request", "read", "large_read"))
              .allMatch(use -> usedFor(server, use) == 0);
        });
  }

  @Test
  void oneTablesBacklogDelaysNoOtherTablesReadAndRefusesNoneOfItsWrites() {
    Testbed.run(
        1,
        bed -> {
          TestServer server = bed.server("a", settings -> settings.withHeap(256 << 20));
          ShardRecord busy = bed.newShardOn(server);
          ReadRequest flood = getsOf(busy, coldRows(bed, server, busy, 2_000)).build();
          ShardRecord quiet = coldShardOfAnotherTable(bed, server);
          slowFetchesOf(server, ofMillis(250));
          var replies =
              Stream.generate(() -> server.send(DataGrpc.getReadMethod(), flood))
                  .limit(20)
                  .toList();
          bed.sleep(ofMillis(100));
          Duration sent = bed.simulation.elapsed();

          server.put(quiet, "s", "v");
          assertThat(server.valueOf(quiet, "r")).isEqualTo("v");

          assertThat(bed.simulation.elapsed().minus(sent)).isLessThan(ofMillis(600));
          assertThat(replies).anyMatch(it -> it.join().getResults(0).getRefusal().getHoldBack());
        });
  }

  @Test
  void largeReadsTakeTurnsAtTheMemoryAndAllAreAnswered() {
    Testbed.run(
        1,
        bed -> {
          TestServer server = bed.server("a", settings -> settings.withHeap(64 << 20));
          ShardRecord shard = bed.newShardOn(server);
          server.put(shard, "r", "v".repeat(2 << 20));
          bed.move(shard, server, server);
          slowFetchesOf(server, ofMillis(5));
          var scan = ScanRequest.newBuilder().setShardId(shard.id).build();

          var scans =
              Stream.generate(() -> server.send(DataGrpc.getScanMethod(), scan))
                  .limit(100)
                  .toList();
          while (!scans.stream().allMatch(it -> it.isDone())) {
            assertThat(usedFor(server, "large_read")).isLessThan(16 << 20);
            bed.sleep(ofMillis(1));
          }

          assertThat(scans).map(it -> it.join()).map(ScanReply::getRowsCount).containsOnly(1);
        });
  }

  @Test
  void callersThatNeverFetchTheirAnswersHoldUpNoOtherLargeRead() {
    Testbed.run(
        1,
        bed -> {
          TestServer server = bed.server("a", settings -> settings.withHeap(64 << 20));
          ShardRecord shard = bed.newShardOn(server);
          server.put(shard, "r", "v".repeat(2 << 20));
          var neverFetched = getsOf(shard, Collections.nCopies(10, "r")).setAcceptsParts(true);
          server.send(DataGrpc.getReadMethod(), neverFetched.build()).join();

          Duration sent = bed.simulation.elapsed();
          assertThat(server.read(shard, "r").hasRow()).isTrue();

          assertThat(bed.simulation.elapsed().minus(sent)).isLessThan(ofSeconds(5));
        });
  }

  @Test
  void aSlowCallerKeepsItsAnswersWhileNobodyWaitsForTheirMemory() {
    Testbed.run(
        1,
        bed -> {
          TestServer server = bed.server("a", settings -> settings.withHeap(1 << 30));
          ShardRecord shard = bed.newShardOn(server);
          server.put(shard, "r", "v".repeat(2 << 20));
          var gets = getsOf(shard, Collections.nCopies(3, "r")).setAcceptsParts(true);
          var first = server.send(DataGrpc.getReadMethod(), gets.build()).join();

          bed.sleep(ofSeconds(9));

          var next = ReadRequest.newBuilder().setTicket(first.getProgress().getTicket());
          assertThat(server.send(DataGrpc.getReadMethod(), next.build()).join().getResultsList())
              .isNotEmpty();
        });
  }

  @Test
  void aBacklogOfCallsThatAreNeverFetchedHoldsUpNoOtherLargeRead() {
    Testbed.run(
        1,
        bed -> {
          TestServer server = bed.server("a", settings -> settings.withHeap(64 << 20));
          ShardRecord shard = bed.newShardOn(server);
          server.put(shard, "r", "v".repeat(2 << 20));
          var neverFetched = getsOf(shard, Collections.nCopies(10, "r")).setAcceptsParts(true);
          for (int call = 0; call < 40; call++) {
            server.send(DataGrpc.getReadMethod(), neverFetched.build());
            bed.sleep(ofMillis(100));
          }

          Duration sent = bed.simulation.elapsed();
          assertThat(server.read(shard, "r").hasRow()).isTrue();

          assertThat(bed.simulation.elapsed().minus(sent)).isLessThan(ofSeconds(5));
        });
  }

  @Test
  void aLargeReadDoesNotWaitOutAnotherTablesBacklogOfLargeReads() {
    Testbed.run(
        3,
        bed -> {
          TestServer server = bed.server("a", settings -> settings.withHeap(64 << 20));
          ShardRecord busy = bed.newShardOn(server);
          ShardRecord quiet = coldShardOfAnotherTable(bed, server);
          List<String> rows = IntStream.range(0, 40).mapToObj(i -> "r" + i).toList();
          for (String row : rows) {
            server.put(busy, row, "v".repeat(2 << 20));
            bed.move(busy, server, server);
          }
          server.put(quiet, "r", "v".repeat(2 << 20));
          // Each read keeps its memory while it fetches its value.
          slowFetchesOf(server, ofMillis(20));
          var backlog = rows.stream().map(row -> server.readLater(busy, row)).toList();
          CompletableFuture.anyOf(backlog.toArray(CompletableFuture[]::new)).join();

          assertThat(server.read(quiet, "r").hasRow()).isTrue();
          assertThat(backlog.stream().filter(it -> it.isDone()).count()).isLessThan(6);
        });
  }

  @Test
  void flushedTablesThatWaitingReadsHoldCountTowardsTheServersMemory() {
    Testbed.run(
        1,
        bed -> {
          TestServer server = bed.server("a", settings -> settings.withHeap(64 << 20));
          List<ShardRecord> shards =
              Stream.generate(() -> bed.newShardOn(server)).limit(20).toList();
          shards.forEach(shard -> coldRows(bed, server, shard, 1));
          var files = new Testbed.Gate(Call.READ_FILE, "");
          Set<String> cold = bed.stored("").stream().map(StoragePath::name).collect(toSet());
          server
              .storage()
              .inject((call, name) -> cold.contains(name) ? files.fateOf(call, name) : Fate.PROMPT);

          int megabytesHeld = 0;
          for (ShardRecord shard : shards) {
            Outcome put = server.write(bed.changes.put(shard, "large", "v".repeat(2 << 20)));
            megabytesHeld += put.hasRefusal() ? 0 : 2;
            server.readLater(shard, "r0");
            bed.sleep(ofMillis(10));
            server.obey(shard.flush(1));
            bed.sleep(ofMillis(200));
          }

          assertThat(megabytesHeld).as("of a limit of 25").isBetween(10, 26);
          files.open();
          bed.sleep(ofSeconds(1));
          server.put(shards.getFirst(), "small", "v");
        });
  }

  @Test
  void onlyOneCallAtATimeMayTakeMoreThanTheBudgetCountsForIt() {
    Testbed.run(
        1,
        bed -> {
          TestServer server = bed.server("a", settings -> settings.withHeap(256 << 20));
          ShardRecord busy = bed.newShardOn(server);
          ReadRequest.Builder wide = getsOf(busy, coldRows(bed, server, busy, 1));
          var column = Column.newBuilder().setFamily("f").build();
          wide.getGetsBuilder(0)
              .getSelectionBuilder()
              .addAllColumns(Collections.nCopies(200_000, column));
          slowFetchesOf(server, ofSeconds(1));

          var first = server.send(DataGrpc.getReadMethod(), wide.build());
          bed.sleep(ofMillis(100));
          ReadReply second = server.send(DataGrpc.getReadMethod(), wide.build()).join();
          server.put(busy, "small", "v");

          assertThat(second.getResults(0).getRefusal().getReason()).isEqualTo(OVERLOADED);
          assertThat(first.join().getResults(0).hasRow()).isTrue();
          bed.sleep(ofMillis(100));
          assertThat(
                  server.send(DataGrpc.getReadMethod(), wide.build()).join().getResults(0).hasRow())
              .isTrue();
        });
  }

  private static ShardRecord coldShardOfAnotherTable(Testbed bed, TestServer server) {
    TableSchema table = Testbed.TABLE.toBuilder().setId(Testbed.TABLE.getId() + 1).build();
    server.command(server.request().addSchemas(table));
    ShardRecord shard =
        bed.assign(bed.newShard(table.getId(), KeyRange.getDefaultInstance()), server);
    server.obey(shard.open());
    server.put(shard, "r", "v");
    bed.move(shard, server, server);
    return shard;
  }

  /** Rows in a file, each in a block of its own. */
  private static List<String> coldRows(
      Testbed bed, TestServer server, ShardRecord shard, int count) {
    List<String> rows = IntStream.range(0, count).mapToObj(i -> "r" + i).toList();
    for (String row : rows) {
      // Or the index would show that no block has the family that is read.
      server.write(bed.changes.increment(shard, row, 0));
      server.write(bed.changes.put(shard, row, "g", "v".repeat(17_000)));
    }
    bed.move(shard, server, server);
    return rows;
  }

  private static ReadRequest.Builder getsOf(ShardRecord shard, List<String> rows) {
    var gets = ReadRequest.newBuilder();
    for (String row : rows) {
      var get = gets.addGetsBuilder().setShardId(shard.id).setRow(copyFromUtf8(row));
      get.getSelectionBuilder().addFamilies("f");
    }
    return gets;
  }

  private static Change put(Testbed bed, ShardRecord shard) {
    return bed.changes.put(shard, "other", "v");
  }

  private static WriteReply write(TestServer server, List<Change> changes) {
    var request = WriteRequest.newBuilder().setClientId(7).setAcceptsParts(true);
    return server.send(DataGrpc.getWriteMethod(), request.addAllChanges(changes).build()).join();
  }

  /** Fails unless each comes well within the timeout of a call. */
  private static List<WriteReply> remainingParts(TestServer server, WriteReply first) {
    var parts = new ArrayList<>(List.of(first));
    while (parts.getLast().getProgress().getTicket() != 0) {
      Duration asked = server.bed().simulation.elapsed();
      var next = WriteRequest.newBuilder().setTicket(parts.getLast().getProgress().getTicket());
      parts.add(server.send(DataGrpc.getWriteMethod(), next.build()).join());
      assertThat(server.bed().simulation.elapsed().minus(asked)).isLessThan(ofMillis(2_100));
    }
    return parts;
  }

  private static double usedFor(TestServer server, String use) {
    return server.node().metrics().value("refloat_memory_budget_used_bytes", "use", use);
  }
}
