package io.refloat.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.control.HostingGrpc;
import io.refloat.protocol.control.SplitLogReply;
import io.refloat.protocol.control.SplitLogRequest;
import io.refloat.protocol.data.Outcome;
import io.refloat.server.Testbed.Gate;
import io.refloat.storage.FencedLog;
import io.refloat.storage.memory.Faults;
import io.refloat.storage.memory.Faults.Call;
import io.refloat.storage.memory.Faults.Fate;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Splitting a dead server's log, and serving from the pieces. */
class RecoveryTest {
  private static final int ROWS = 150;

  /** Hazard 4: a flush of one family's edits loses none of another's. */
  @Test
  void everyShardComesBackWithItsFlushedAndUnflushedEdits() {
    Testbed.run(
        3,
        bed -> {
          TestServer server = bed.server("a");
          TestServer heir = bed.server("heir");
          List<ShardRecord> shards =
              Stream.generate(() -> bed.newShardOn(server)).limit(5).toList();
          writeRows(bed, server, shards, 0, 100);
          server.obey(shards.getFirst().flush(1));
          writeRows(bed, server, shards, 100, 200);

          server.node().kill();
          bed.recover(server.incarnation(), heir);

          shards.forEach(shard -> assertThat(heir.rowsOf(shard)).isEqualTo(rows(200)));
          assertThat(heir.inspect().getEditsReplayed()).isEqualTo(900);
          assertThat(heir.inspect().getUnflushedEdits()).isEqualTo(900);
          assertThat(heir.inspect().getLogBytesSplit()).isPositive();
        });
  }

  @Test
  void theSmallPiecesOfAShardAreFetchedSideBySide() {
    Testbed.runWithShard(
        1,
        (bed, server, shard) -> {
          TestServer heir = bed.server("heir");
          for (String row : rows(1_000)) {
            server.put(shard, row, "x".repeat(1_000));
          }
          server.node().kill();
          bed.fenceAndSplit(server.incarnation(), heir);
          var reads = new Gate(Call.READ_FILE, StorageLayout.SPLIT_OUTPUTS);
          heir.storage().inject(reads);

          heir.command(bed.assign(shard, heir).open());

          assertThat(reads.held()).isEqualTo(shard.pieces.size()).isEqualTo(16);
        });
  }

  @Test
  void aSecondDeathBeforeAnyFlushIsTheSameCaseAgain() {
    Testbed.runWithShard(
        (bed, server, shard) -> {
          TestServer heir = bed.server("heir");

          server.write(bed.changes.increment(shard, "n", 1));
          server.node().kill();
          bed.recover(server.incarnation(), heir);
          heir.write(bed.changes.increment(shard, "n", 10));
          TestServer third = bed.server("third");

          heir.node().kill();
          bed.recover(heir.incarnation(), third);

          assertThat(third.write(bed.changes.increment(shard, "n", 100)).getCounters(0))
              .isEqualTo(111);
          third.obey(shard.flush(1));
          assertThat(shard.pieces).isEmpty();
        });
  }

  /** Hazard 8: edits of an epoch that the task does not name, as a dropped table's, stay out. */
  @Test
  void aSplitThatKeepsNothingWritesNothing() {
    Testbed.runWithShard(
        (bed, server, shard) -> {
          TestServer heir = bed.server("heir");

          server.put(shard, "r", "v");
          server.obey(shard.discard());
          shard.owner = 0;
          ShardRecord successor = bed.newShardOn(server);

          server.node().kill();
          bed.recover(server.incarnation(), heir);

          assertThat(heir.rowsOf(successor)).isEmpty();
          assertThat(bed.stored(StorageLayout.SPLIT_OUTPUTS)).isEmpty();
        });
  }

  /** Hazard 7: a read that fails in mid-log fails the split, which may be sent again. */
  @Test
  void aFailedReadIsNeverTakenForTheEndOfTheLog() {
    Testbed.runWithShard(
        2,
        (bed, server, shard) -> {
          TestServer heir = bed.server("heir");

          SplitLogRequest task = wholeLog(bed, server, shard, heir);
          var reads = new AtomicInteger();
          heir.storage()
              .inject(
                  (call, _) ->
                      call == Call.READ_LOG && reads.incrementAndGet() > 2
                          ? new Fate.Refuse()
                          : Fate.PROMPT);

          assertThat(heir.statusOf(HostingGrpc.getSplitLogMethod(), task))
              .isEqualTo(Status.Code.ABORTED);

          assertThat(bed.stored(StorageLayout.SPLIT_OUTPUTS)).isEmpty();
          heir.storage().inject(Faults.NONE);
          assertThat(split(heir, task).getPieces(0).getEdits()).isEqualTo(ROWS);
        });
  }

  @Test
  void aLogThatEndsEarlyOrIsDamagedFailsTheSplitButNotTheSplitter() {
    Testbed.runWithShard(
        1,
        (bed, server, shard) -> {
          TestServer heir = bed.server("heir");

          SplitLogRequest task = wholeLog(bed, server, shard, heir);
          var tooLong = task.toBuilder().setEndEntry(task.getEndEntry() + 1).build();
          assertThat(heir.statusOf(HostingGrpc.getSplitLogMethod(), tooLong))
              .isNotEqualTo(Status.Code.OK);

          bed.storage.damageEntry(server.log(), ROWS / 2, _ -> new byte[0]);
          assertThat(heir.statusOf(HostingGrpc.getSplitLogMethod(), task))
              .isNotEqualTo(Status.Code.OK);
          bed.storage.damageEntry(
              server.log(), 10, entry -> Arrays.copyOf(entry, entry.length - 1));
          assertThat(heir.statusOf(HostingGrpc.getSplitLogMethod(), task))
              .isNotEqualTo(Status.Code.OK);

          assertThat(bed.stored(StorageLayout.SPLIT_OUTPUTS)).isEmpty();
          heir.put(bed.newShardOn(heir), "r", "v");
        });
  }

  /** Hazard 11: a splitter that dies in mid-write leaves nothing to be taken for whole. */
  @Test
  void anotherSplitterFinishesWhatADeadOneBegan() {
    Testbed.runWithShard(
        2,
        (bed, server, shard) -> {
          TestServer heir = bed.server("heir");

          TestServer splitter = bed.server("splitter");
          SplitLogRequest task = wholeLog(bed, server, shard, splitter);
          var commit = new Gate(Call.COMMIT_FILE, "");
          splitter.storage().inject(commit);
          CompletableFuture<SplitLogReply> reply =
              splitter.send(HostingGrpc.getSplitLogMethod(), task);
          bed.await("the output is all but committed", commit::isHolding);
          assertThat(reply).isNotDone();

          splitter.node().kill();

          assertThat(bed.stored(StorageLayout.SPLIT_OUTPUTS)).isEmpty();
          bed.recover(server.incarnation(), heir);
          assertThat(heir.rowsOf(shard)).isEqualTo(rows(ROWS));
        });
  }

  @Test
  void theSameOutputIsTheSameTaskEvenIfItsCommitWentUnanswered() {
    Testbed.runWithShard(
        2,
        (bed, server, shard) -> {
          TestServer heir = bed.server("heir");

          SplitLogRequest task = wholeLog(bed, server, shard, heir);
          heir.storage().inject(Faults.on(Call.COMMIT_FILE, "", new Fate.LoseReply()));
          assertThat(heir.statusOf(HostingGrpc.getSplitLogMethod(), task))
              .isEqualTo(Status.Code.ABORTED);
          long bytesOfOneRun = heir.inspect().getLogBytesSplit();
          heir.storage().inject(Faults.NONE);

          CompletableFuture<SplitLogReply> twin = heir.send(HostingGrpc.getSplitLogMethod(), task);

          assertThat(split(heir, task)).isEqualTo(twin.join()).isEqualTo(split(heir, task));
          assertThat(heir.inspect().getLogBytesSplit()).isEqualTo(2 * bytesOfOneRun);
        });
  }

  @Test
  void aLogFarLargerThanTheHeirsMemoryIsSplitAndReplayed() {
    Testbed.run(
        2,
        bed -> {
          TestServer server = bed.server("a");
          TestServer heir = bed.server("heir", settings -> settings.withHeap(1 << 20));
          List<ShardRecord> shards =
              Stream.generate(() -> bed.newShardOn(server)).limit(4).toList();
          for (String row : rows(100)) {
            server
                .writeAll(
                    shards.stream()
                        .map(shard -> bed.changes.put(shard, row, row.repeat(2_000)))
                        .toList())
                .join();
          }
          long logBytes = server.inspect().getUnflushedBytes();

          server.node().kill();
          bed.recover(server.incarnation(), heir);

          assertThat(heir.inspect().getLogBytesSplit())
              .as("several passes")
              .isGreaterThan(logBytes);
          assertThat(heir.inspect().getMemoryTableBytes()).isLessThan(1 << 20);
          for (ShardRecord shard : shards) {
            rows(100)
                .forEach(row -> assertThat(heir.valueOf(shard, row)).isEqualTo(row.repeat(2_000)));
          }
        });
  }

  /** Writes to a shard, an entry for each row, and fences the log. */
  private static SplitLogRequest wholeLog(
      Testbed bed, TestServer server, ShardRecord shard, TestServer splitter) {
    writeRows(bed, server, List.of(shard), 0, ROWS);
    FencedLog log = bed.fence(server.incarnation());
    server.node().kill();
    return bed.splitTask(server.incarnation(), log.first(), log.end(), List.of(shard), splitter);
  }

  private static SplitLogReply split(TestServer splitter, SplitLogRequest task) {
    return splitter.send(HostingGrpc.getSplitLogMethod(), task).join();
  }

  /** Rows go to the two families in turn. */
  private static void writeRows(
      Testbed bed, TestServer server, List<ShardRecord> shards, int from, int to) {
    List<String> rows = rows(to);
    for (int i = from; i < to; i++) {
      String row = rows.get(i);
      String family = i % 2 == 0 ? "f" : "g";
      var batch = shards.stream().map(shard -> bed.changes.put(shard, row, family, "v")).toList();
      assertThat(server.writeAll(batch).join()).noneMatch(Outcome::hasRefusal);
    }
  }

  private static List<String> rows(int count) {
    return IntStream.range(0, count).mapToObj("r%03d"::formatted).toList();
  }
}
