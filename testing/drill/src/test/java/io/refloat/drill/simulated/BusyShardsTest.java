package io.refloat.drill.simulated;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static io.refloat.client.OperationRequest.cloneTable;
import static io.refloat.client.OperationRequest.compactTable;
import static io.refloat.client.OperationRequest.createSnapshot;
import static io.refloat.client.OperationRequest.deleteRange;
import static io.refloat.client.OperationRequest.dropTable;
import static io.refloat.client.OperationRequest.evenHexSplits;
import static io.refloat.client.OperationRequest.flushTable;
import static io.refloat.client.OperationRequest.restoreSnapshot;
import static io.refloat.client.OperationRequest.splitShard;
import static io.refloat.client.OperationRequest.truncateTable;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.refloat.client.Admin;
import io.refloat.client.BulkLoad;
import io.refloat.client.OperationRequest;
import io.refloat.client.RowChange;
import io.refloat.client.Scan;
import io.refloat.client.Table;
import io.refloat.drill.stage.Session;
import io.refloat.protocol.admin.Operation;
import io.refloat.storage.memory.Faults;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Operations that close shards which have taken writes since their flush. */
class BusyShardsTest extends SnapshotTestCase {
  private static final ByteString Q = copyFromUtf8("q");
  private static final int LOADED_BYTES = 200_000;

  @ParameterizedTest
  @ValueSource(strings = {"range delete", "restore", "load"})
  void manyShardsPauseOnlyBriefly(String kind) {
    assertBriefPause(kind, "v");
  }

  @ParameterizedTest
  @ValueSource(ints = {1_000, 400})
  void aBusyShardIsCompactedBetweenLoadsThatComeOften(int pauseMillis) {
    run(
        it -> {
          loadOften(it, pauseMillis);
          assertThat(storedBytes(it)).as("the stored bytes").isLessThan(2L * LOADED_BYTES);
        });
  }

  /** As a load ends, its own file and the one that it overwrites are both there. */
  @Test
  void alsoBetweenLoadsWithNoPause() {
    run(
        it -> {
          assertThat(loadOften(it, 0))
              .as("the most stored bytes")
              .isLessThan(5L * LOADED_BYTES / 2);
          it.cluster().sleep(Duration.ofSeconds(2));
          assertThat(storedBytes(it)).as("the stored bytes").isLessThan(2L * LOADED_BYTES);
        });
  }

  @Test
  void aLoadThatWaitsForAStuckCompactionHoldsUpNoWriteAndCanBeCancelled() {
    run(
        it -> {
          loadNoise(it);
          var slow = new Faults.Fate.Succeed(Duration.ofMillis(300), Duration.ZERO);
          it.cluster().serverFaults = Faults.on(Faults.Call.READ_FILE, "", slow);
          loadNoise(it); // the compaction that this makes due is still reading
          it.delayFiles(Duration.ofMinutes(5));
          it.cluster().sleep(Duration.ofSeconds(5));
          it.delayFiles(Duration.ZERO);
          var third = inBackground(it, () -> loadNoise(it));
          it.cluster().sleep(Duration.ofMinutes(1));
          Operation waiting = it.admin().operations(true).getLast();
          assertThat(waiting.getKind()).isEqualTo("attach_files");
          it.put("t", "0");

          it.admin().cancel(waiting.getId());

          it.cluster().await("the load has ended", third::isDone);
          it.put("t", "2");
          it.run(splitShard("t", copyFromUtf8("2")));
          loadNoise(it);
          assertThat(it.rows("t")).containsExactly("0", "1", "2", "3", "4", "7", "9", "c");
        });
  }

  private static void loadNoise(Session it) {
    var value = new byte[LOADED_BYTES];
    new Random(1).nextBytes(value);
    try (BulkLoad load = BulkLoadTest.begin(it, "t")) {
      load.put(copyFromUtf8("3"), "f", Q, ByteString.copyFrom(value)).commit();
    }
  }

  private static long storedBytes(Session it) {
    return it.admin().shardSizes("t").getFirst().getStoredBytes();
  }

  /** Returns the most that was stored at the end of any load. */
  private static long loadOften(Session it, int pauseMillis) throws InterruptedException {
    var most = new AtomicLong();
    var value = new byte[LOADED_BYTES];
    it.cluster().simulation.random().nextBytes(value);
    it.delayFiles(Duration.ofMillis(100));
    var ended =
        inBackground(
            it,
            () -> {
              for (int i = 0; i < 20; i++) {
                try (BulkLoad load = BulkLoadTest.begin(it, "t")) {
                  load.put(copyFromUtf8("3"), "f", Q, ByteString.copyFrom(value))
                      .put("1", "f", "q", "v")
                      .commit();
                }
                most.accumulateAndGet(storedBytes(it), Math::max);
                var rested = new CompletableFuture<Boolean>();
                it.cluster()
                    .simulation
                    .driver()
                    .after(Duration.ofMillis(pauseMillis), () -> rested.complete(true));
                rested.join();
              }
            });
    while (!ended.isDone()) {
      it.put("t", "2");
      it.cluster().sleep(Duration.ofMillis(20));
    }
    ended.join();
    return most.get();
  }

  @ParameterizedTest
  @ValueSource(strings = {"range delete", "restore", "load"})
  void soDoThoseWithTooMuchToHandOver(String kind) {
    assertBriefPause(kind, "v".repeat(20_000));
  }

  private static void assertBriefPause(String kind, String value) {
    run(
        it -> {
          Table table = it.cluster().create("many", 300);
          it.run(createSnapshot("many", "s"));
          List<RowChange> toEachShard =
              evenHexSplits(300).stream()
                  .map(key -> RowChange.of(key).put("f", "q", value))
                  .toList();
          it.delayFiles(Duration.ofSeconds(2));
          table.writeAll(toEachShard);
          var ended =
              inBackground(
                  it,
                  () -> {
                    switch (kind) {
                      case "range delete" ->
                          it.run(deleteRange("many", copyFromUtf8("01"), copyFromUtf8("fe")));
                      case "restore" -> it.run(restoreSnapshot("s"));
                      default -> load(it, "many", "0", "ff");
                    }
                  });
          while (!ended.isDone()) {
            Duration began = it.cluster().simulation.elapsed();
            table.writeAll(toEachShard);
            assertThat(it.cluster().simulation.elapsed().minus(began))
                .as("the longest wait")
                .isLessThan(Duration.ofSeconds(2));
            it.cluster().sleep(Duration.ofSeconds(1));
          }
          ended.join();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theLastEditsGoWithTheirRangeAndReturnWithIt(boolean areMany) {
    run(
        it -> {
          it.delayFiles(Duration.ofSeconds(2));
          long id = it.admin().submit(deleteRange("t", copyFromUtf8("4"), copyFromUtf8("6")));
          it.cluster().sleep(Duration.ofSeconds(1));
          List.of("2", "5", "6").forEach(row -> it.put("t", row));
          it.table("t").write(RowChange.of("4").deleteRow());
          writeTooMuchToHandOver(it, areMany);
          it.cluster().await("the delete ends", () -> Admin.hasEnded(it.admin().operation(id)));
          assertThat(it.files()).as("only the first flush has written one").hasSize(1);
          assertThat(it.rows("t")).containsExactly("1", "2", "6", "7", "9", "c");
          it.cluster().restartAll(it.cluster().storage);
          assertThat(it.rows("t")).containsExactly("1", "2", "6", "7", "9", "c");
          assertThat(it.admin().check().getViolationsList()).isEmpty();

          String kept = it.admin().undoOf(id).orElseThrow().getName();
          it.run(compactTable("t"));
          it.run(cloneTable(kept, "u"));
          assertThat(it.rows("u")).containsExactly("5");
          it.run(restoreSnapshot(kept));
          assertThat(it.rows("t")).containsExactly("1", "2", "5", "6", "7", "9", "c");
          it.run(compactTable("t"));
          assertThat(it.rows("t")).containsExactly("1", "2", "5", "6", "7", "9", "c");
        });
  }

  /** An open carries them all, and must fit one message. */
  @Test
  void anUndoGivesNoShardTheLastEditsOfTooManyOthers() {
    run(
        it -> {
          Table table = it.cluster().create("many", 100);
          List<ByteString> keys = evenHexSplits(100);
          keys.forEach(key -> table.write(RowChange.of(key).put("f", "q", "v")));
          it.run(flushTable("many"));
          table.write(RowChange.of(keys.getLast()).put("f", "q", "the flush waits for this"));
          it.delayFiles(Duration.ofSeconds(2));
          long id = it.admin().submit(deleteRange("many", copyFromUtf8("0"), ByteString.EMPTY));
          String large = "v".repeat(100_000);
          it.cluster().sleep(Duration.ofMillis(500));
          keys.forEach(key -> table.write(RowChange.of(key).put("f", "late", large)));
          it.admin().await(id);
          it.delayFiles(Duration.ZERO);
          keys.forEach(_ -> it.run(OperationRequest.mergeShards("many", ByteString.EMPTY)));

          it.run(restoreSnapshot(it.admin().undoOf(id).orElseThrow().getName()));

          assertThat(it.admin().shards("many")).hasSize(3);
          it.cluster().restartAll(it.cluster().storage);
          assertThat(table.scan(Scan.all()).stream().map(row -> row.cells().size()))
              .hasSize(keys.size())
              .containsOnly(2);
        });
  }

  @Test
  void closesThatAreRepeatedToASuccessorHoldUpNoFlush() {
    run(
        it -> {
          it.cluster().create("many", 6_000);
          it.put("t", "2");
          long id = it.admin().submit(deleteRange("many", copyFromUtf8("0"), ByteString.EMPTY));
          it.cluster().coordinatorFaults = appendsTaking(Duration.ofMillis(5));
          it.cluster()
              .await("it has closed the shards", () -> it.admin().operation(id).getCommitted());
          it.cluster().kill(PlainCluster.COORDINATOR.host());
          it.cluster().sleep(Duration.ofSeconds(3));
          it.cluster()
              .simulation
              .links()
              .delay(PlainCluster.COORDINATOR.host(), Duration.ofMillis(15));
          it.cluster().startCoordinator(it.cluster().storage);
          it.cluster().sleep(Duration.ofSeconds(1));
          Duration began = it.cluster().simulation.elapsed();

          it.run(flushTable("t"));

          assertThat(it.cluster().simulation.elapsed().minus(began))
              .isLessThan(Duration.ofSeconds(8));
        });
  }

  @Test
  void aTakeoverGivesNoMoreTimeToKeepShardsClosed() {
    run(
        it -> {
          it.cluster().create("many", 9_000);
          long id = it.admin().submit(deleteRange("many", copyFromUtf8("0"), ByteString.EMPTY));
          it.cluster().coordinatorFaults = appendsTaking(Duration.ofMillis(500));
          it.cluster()
              .await(
                  "it closes shards", () -> it.admin().operation(id).getStep().contains("close"));
          it.cluster().sleep(Duration.ofSeconds(40));
          it.cluster().kill(PlainCluster.COORDINATOR.host());
          it.cluster().startCoordinator(it.cluster().storage);
          it.cluster().sleep(Duration.ofSeconds(20));

          assertThat(Admin.hasEnded(it.admin().operation(id))).as("closed after a minute").isTrue();
        });
  }

  @Test
  void undoSnapshotsLeaveRoomForTheLastEditsOfASplit() {
    run(
        it -> {
          fillTheAllowance(it);

          assertThat(pauseOf(it, splitShard("t", copyFromUtf8("3"))))
              .isLessThan(Duration.ofSeconds(1));
        });
  }

  @Test
  void andForThoseOfAFurtherTruncation() {
    run(
        it -> {
          fillTheAllowance(it);

          assertThat(pauseOf(it, truncateTable("t")))
              .as("the pause")
              .isLessThan(Duration.ofSeconds(1));
        });
  }

  private static void fillTheAllowance(Session session) throws InterruptedException {
    session.delayFiles(Duration.ofSeconds(2));
    assertThat(pauseOf(session, truncateTable("t"))).isLessThan(Duration.ofSeconds(1));
    for (int i = 0; i < 180; i++) {
      var _ = pauseOf(session, truncateTable("t"));
    }
  }

  /** How long the operation outlasts its flush of 2 s, during which a shard takes 100 KB. */
  private static Duration pauseOf(Session session, OperationRequest request)
      throws InterruptedException {
    session.run(flushTable("t"));
    session.put("t", "1");
    long id = session.admin().submit(request);
    Duration flushed = session.cluster().simulation.elapsed().plusSeconds(2);
    session.cluster().sleep(Duration.ofSeconds(1));
    session.table("t").write(RowChange.of("2").put("f", "q", "v".repeat(100_000)));
    assertThat(session.admin().await(id).getState()).isEqualTo(Operation.State.COMPLETED);
    return session.cluster().simulation.elapsed().minus(flushed);
  }

  /** It changes no row's existence. */
  private static void writeTooMuchToHandOver(Session session, boolean isWanted) {
    if (isWanted) {
      session.table("t").write(RowChange.of("1").put("f", "large", "v".repeat(200_000)));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theLastEditsComeBeforeALoad(boolean areMany) {
    run(
        it -> {
          it.delayFiles(Duration.ofSeconds(2));
          var ended = inBackground(it, () -> load(it, "t", "1", "2", "3"));
          it.cluster().sleep(Duration.ofSeconds(3));
          writeTooMuchToHandOver(it, areMany);
          it.table("t").write(RowChange.of("1").deleteRow());
          it.table("t").write(RowChange.of("2").put("f", Q, 5_000, copyFromUtf8("earlier")));
          it.table("t").write(RowChange.of("4").deleteRow());
          ended.join();
          assertThat(it.files()).as("the load's and the first flush's").hasSize(2);
          it.table("t").write(RowChange.of("3").deleteRow());
          for (var next : List.of(flushTable("t"), compactTable("t"), dropTable("t"))) {
            assertThat(it.rows("t")).containsExactly("1", "2", "7", "9", "c");
            assertThat(it.table("t").get("2").orElseThrow().cells())
                .extracting(cell -> cell.value().toStringUtf8())
                .containsExactly("loaded");
            it.run(next);
          }
        });
  }

  private static Faults appendsTaking(Duration time) {
    return Faults.on(Faults.Call.APPEND, "", new Faults.Fate.Succeed(time, Duration.ZERO));
  }

  private static void load(Session session, String table, String... rows) {
    try (BulkLoad load = BulkLoadTest.begin(session, table)) {
      for (String row : rows) {
        load.put(copyFromUtf8(row), "f", Q, 5_000, copyFromUtf8("loaded"));
      }
      load.commit();
    }
  }

  private static CompletableFuture<Void> inBackground(Session session, Runnable work) {
    return CompletableFuture.runAsync(
        work, task -> session.cluster().simulation.driver().start("operator", task));
  }
}
