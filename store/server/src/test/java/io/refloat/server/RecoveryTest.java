package io.refloat.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.control.CommandResult.State;
import io.refloat.protocol.control.DeadLog;
import io.refloat.protocol.control.Stretch;
import io.refloat.protocol.data.DataGrpc;
import io.refloat.protocol.data.Outcome;
import io.refloat.protocol.data.ScanReply;
import io.refloat.protocol.data.ScanRequest;
import io.refloat.server.Testbed.Gate;
import io.refloat.server.checkpoint.CheckpointPolicy;
import io.refloat.shard.file.LogEntryCodec;
import io.refloat.storage.StoragePath;
import io.refloat.storage.memory.Faults;
import io.refloat.storage.memory.Faults.Call;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Serving a dead server's shards from what it left in its log. */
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
  void aLogOfSmallSimilarEditsTakesUnderHalfTheirBytes() {
    Testbed.runWithShard(
        1,
        (bed, server, shard) -> {
          TestServer heir = bed.server("heir");

          server
              .writeAll(
                  rows(500).stream().map(it -> bed.changes.put(shard, it, "v".repeat(20))).toList())
              .join();
          long edits = server.inspect().getUnflushedBytes();
          StoragePath log = server.log();
          server.node().kill();

          bed.recover(server.incarnation(), heir);

          assertThat(heir.rowsOf(shard)).isEqualTo(rows(500));
          assertThat(bed.storage.fenceLog(log).spans().stream().mapToLong(it -> it.bytes()).sum())
              .isBetween(edits / LogEntryCodec.GREATEST_RATIO, edits / 2);
        });
  }

  @Test
  void theStretchesOfATailAreReadSideBySide() {
    Testbed.runWithShard(
        1,
        (bed, server, shard) -> {
          TestServer heir = bed.server("heir");
          for (String row : rows(1_000)) {
            server.put(shard, row, "x".repeat(1_000));
          }
          server.node().kill();
          bed.orphan(server.incarnation());
          var reads = new Gate(Call.READ_LOG, StorageLayout.SERVER_LOGS);
          heir.storage().inject(reads);

          heir.command(bed.assign(shard, heir).open());

          assertThat(reads.held()).isEqualTo(3);
        });
  }

  /** As a writer leaves that could get no next segment. Its size is only an estimate. */
  @Test
  void aLongStretchIsHeldOnlyPieceByPiece() {
    Testbed.run(
        1,
        bed -> {
          TestServer server = bed.server("a", settings -> settings.withAhead(CheckpointPolicy.OFF));
          TestServer heir = bed.server("heir");
          TestServer splitter = bed.server("splitter");
          ShardRecord shard = bed.newShardOn(server);
          ShardRecord heavy = bed.newShardOn(server);
          server.storage().inject(new Gate(Call.COMMIT_FILE, ""));
          for (String row : rows(30)) {
            server.put(heavy, row, "x".repeat(1 << 20));
            server.write(bed.changes.increment(shard, "n", 1));
          }
          server.node().kill();
          DeadLog.Builder log = bed.bequeath(server.incarnation()).toBuilder();
          long end = log.getTailList().getLast().getEndEntry();
          log.clearTail().addTailBuilder().setEndEntry(end).setBytes(1 << 20);
          log.clearSplitters()
              .addSplittersBuilder()
              .setIncarnation(splitter.incarnation())
              .setAddress(splitter.server().address().toString());

          assertThat(open(heir, shard, log.build())).isEqualTo(State.DONE);

          assertThat(heir.inspect().getStretchesFetched()).isEqualTo(2);
          assertThat(heir.write(bed.changes.increment(shard, "n", 0)).getCounters(0)).isEqualTo(30);
        });
  }

  @Test
  void manySmallStretchesAreAllReadAtOnce() {
    Testbed.runWithShard(
        1,
        (bed, server, shard) -> {
          TestServer heir = bed.server("heir");
          rows(1_000).forEach(row -> server.put(shard, row, "v"));
          server.node().kill();
          bed.orphan(server.incarnation());

          var reads = new Gate(Call.READ_LOG, StorageLayout.SERVER_LOGS);
          heir.storage().inject(reads);
          heir.command(bed.assign(shard, heir).open());
          assertThat(reads.held()).isGreaterThan(10);
        });
  }

  @Test
  void thousandsOfOrphansWaitForTheirLogWithoutAThreadEach() {
    Testbed.run(
        1,
        bed -> {
          TestServer server = bed.server("a");
          TestServer heir = bed.server("heir");
          List<ShardRecord> shards =
              Stream.generate(() -> bed.newShardOn(server)).limit(2_000).toList();
          writeRows(bed, server, shards.subList(1_900, 2_000), 0, 1);
          server.node().kill();
          bed.orphan(server.incarnation());
          var reads = new Gate(Call.READ_LOG, StorageLayout.SERVER_LOGS);
          heir.storage().inject(reads);
          var request = heir.request();
          shards.forEach(shard -> request.addCommands(bed.assign(shard, heir).open()));

          heir.command(request);
          assertThat(heir.node().threadsStarted()).isLessThan(1_000);
          heir.put(bed.newShardOn(heir), "r", "v");

          reads.open();
          assertThat(heir.command(request)).containsOnly(State.DONE);
          assertThat(heir.rowsOf(shards.getLast())).isEqualTo(rows(1));
        });
  }

  /** As a writer leaves that keeps moving away from slow disks, with nothing split ahead. */
  @Test
  void aTailOfThousandsOfTinyStretchesIsRecovered() {
    Testbed.run(
        1,
        bed -> {
          TestServer server = bed.server("a", settings -> settings.withAhead(CheckpointPolicy.OFF));
          TestServer heir = bed.server("heir");
          ShardRecord shard = bed.newShardOn(server);
          for (int i = 0; i < 4_500; i++) {
            server.write(bed.changes.increment(shard, "n", 1));
          }
          server.node().kill();
          DeadLog.Builder log = bed.bequeath(server.incarnation()).toBuilder();
          long end = log.getTailList().getLast().getEndEntry();
          log.clearTail();
          for (long entry = 0; entry < end; entry++) {
            log.addTailBuilder().setFirstEntry(entry).setEndEntry(entry + 1).setBytes(100);
          }

          assertThat(open(heir, shard, log.build())).isEqualTo(State.DONE);
          assertThat(heir.write(bed.changes.increment(shard, "n", 0)).getCounters(0))
              .isEqualTo(4_500);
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
          assertThat(shard.bequests).isEmpty();
        });
  }

  /** Hazard 8: edits of an epoch that no bequest names, as a dropped table's, stay out. */
  @Test
  void theEditsOfADiscardedShardReachNoHeir() {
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
          assertThat(heir.inspect().getEditsReplayed()).isZero();
        });
  }

  @Test
  void aLogThatEndsEarlyOrIsDamagedFailsTheOpenButNeitherHeirNorSplitter() {
    Testbed.runWithShard(
        1,
        (bed, server, shard) -> {
          TestServer heir = bed.server("heir");
          TestServer splitter = bed.server("splitter");
          writeRows(bed, server, List.of(shard), 0, ROWS);
          server.node().kill();
          DeadLog log = bed.bequeath(server.incarnation(), splitter);

          DeadLog.Builder tooLong = log.toBuilder();
          Stretch.Builder last = tooLong.getTailBuilderList().getLast();
          last.setEndEntry(last.getEndEntry() + 1);
          assertThat(open(heir, shard, tooLong.build())).isEqualTo(State.FAILED);

          bed.storage.damageEntry(server.log(), ROWS / 2, _ -> new byte[0]);
          assertThat(open(heir, shard, log)).isEqualTo(State.FAILED);
          bed.storage.damageEntry(
              server.log(), 10, entry -> Arrays.copyOf(entry, entry.length - 1));
          assertThat(open(heir, shard, log)).isEqualTo(State.FAILED);

          heir.put(bed.newShardOn(heir), "r", "v");
          splitter.put(bed.newShardOn(splitter), "r", "v");
        });
  }

  @Test
  void onFullDisksALogThatJustFitsInTheHeirsMemoryIsRecovered() {
    assertRecoveredOnFullDisks(16 << 20);
  }

  @Test
  void onFullDisksALogThatIsLargerThanTheHeirsMemoryIsRecovered() {
    assertRecoveredOnFullDisks(4 << 20);
  }

  /** The first heir dies too, and the second goes on until there is room again. */
  @Test
  void editsThatWereLeftInTheLogAreScannedAndAtLastFlushed() {
    Testbed.run(
        2,
        bed -> {
          TestServer server = bed.server("a", settings -> settings.withAhead(CheckpointPolicy.OFF));
          TestServer first = bed.server("first", settings -> settings.withHeap(1 << 20));
          TestServer second = bed.server("second", settings -> settings.withHeap(1 << 20));
          List<ShardRecord> shards =
              Stream.generate(() -> bed.newShardOn(server)).limit(3).toList();
          String padding = "v".repeat(5_000);
          for (String version : List.of("old", "new")) {
            for (String row : rows(150)) {
              shards.forEach(shard -> server.put(shard, row, version + row + padding));
            }
          }
          server.node().kill();
          bed.storage.setCapacity(1 << 30);
          bed.storage.leaveFree(0);
          Consumer<TestServer> hasAll =
              heir -> {
                for (ShardRecord shard : shards) {
                  assertThat(heir.rowsOf(shard)).isEqualTo(rows(150));
                  for (String row : rows(150)) {
                    assertThat(heir.valueOf(shard, row)).isEqualTo("new" + row + padding);
                  }
                }
              };

          bed.recover(server.incarnation(), first);
          hasAll.accept(first);
          assertThat(first.inspect().getMemoryTableBytes()).isLessThan(500_000);
          first.node().kill();
          bed.recover(first.incarnation(), second);
          hasAll.accept(second);

          bed.storage.setCapacity(1L << 40);
          shards.forEach(shard -> second.obey(shard.flush(1)));
          bed.storage.delete(server.log());
          hasAll.accept(second);
        });
  }

  @Test
  void aShardThatDidNotFitItsHeirsMemoryIsScannedPromptly() {
    assertScannedPromptly(1 << 30);
  }

  @Test
  void alsoOnFullDisks() {
    assertScannedPromptly(0);
  }

  @Test
  void aScanOnFullDisksReadsTheDeadLogOnlyAFewTimes() {
    Testbed.run(
        1,
        bed -> {
          var little = Testbed.flushingAt(1 << 20, Testbed.PLENTY, Testbed.PLENTY, Testbed.NEVER);
          TestServer heir = bed.server("heir", it -> little.apply(it.withHeap(64 << 20)));
          ShardRecord shard = recoverScatteredRows(bed, heir, 0);
          long before = heir.inspect().getLogBytesSplit();

          var keys = new ArrayList<String>();
          var request = ScanRequest.newBuilder().setShardId(shard.id).setRange(shard.range);
          ScanReply page;
          do {
            page = heir.send(DataGrpc.getScanMethod(), request.setMaxRows(50).build()).join();
            page.getRowsList().forEach(row -> keys.add(row.getKey().toStringUtf8()));
            request.getRangeBuilder().setStart(page.getResumeAt());
          } while (page.hasResumeAt());

          assertThat(keys).isEqualTo(rows(900));
          assertThat(heir.inspect().getLogBytesSplit() - before).isLessThan(5 * (7 << 20));
        });
  }

  private static void assertScannedPromptly(long freeBytes) {
    Testbed.run(
        1,
        bed -> {
          TestServer heir = bed.server("heir", settings -> settings.withHeap(4 << 20));
          ShardRecord shard = recoverScatteredRows(bed, heir, freeBytes);

          var page = heir.scanLater(shard);

          bed.simulation.await("the scan's first page comes", Duration.ofSeconds(30), page::isDone);
          assertThat(page.join().getRowsCount()).isGreaterThan(100);
        });
  }

  /** The log has 7 MB, and every part of it has rows from all over the shard. */
  private static ShardRecord recoverScatteredRows(Testbed bed, TestServer heir, long freeBytes)
      throws Exception {
    TestServer server = bed.server("a", settings -> settings.withAhead(CheckpointPolicy.OFF));
    ShardRecord shard = bed.newShardOn(server);
    List<String> rows = rows(900);
    var random = new Random(1);
    var value = new byte[6_000];
    for (int i = 0; i < rows.size(); i++) {
      random.nextBytes(value);
      server.put(shard, rows.get(i * 131 % rows.size()), Base64.getEncoder().encodeToString(value));
    }
    server.node().kill();
    bed.storage.setCapacity(1L << 31);
    bed.storage.leaveFree(freeBytes);
    bed.recover(server.incarnation(), heir);
    return shard;
  }

  /** The log has 6 MB, and memory tables get two fifths of a heap. */
  private static void assertRecoveredOnFullDisks(long heirsHeap) {
    Testbed.run(
        1,
        bed -> {
          TestServer server = bed.server("a", settings -> settings.withAhead(CheckpointPolicy.OFF));
          TestServer heir = bed.server("heir", settings -> settings.withHeap(heirsHeap));
          List<ShardRecord> shards =
              Stream.generate(() -> bed.newShardOn(server)).limit(6).toList();
          String value = "v".repeat(10_000);
          shards.forEach(shard -> rows(100).forEach(row -> server.put(shard, row, value)));
          server.node().kill();
          bed.storage.setCapacity(1 << 30);
          bed.storage.leaveFree(0);

          bed.recover(server.incarnation(), heir);

          shards.forEach(
              shard -> assertThat(heir.valueOf(shard, rows(100).getLast())).isEqualTo(value));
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

  @Test
  void aSmallHeirOfManyShardsReadsTheLogOnceForAsManyAsFitAndNotOnceForEach() {
    Testbed.run(
        2,
        bed -> {
          TestServer server = bed.server("a", settings -> settings.withAhead(CheckpointPolicy.OFF));
          TestServer heir = bed.server("heir", settings -> settings.withHeap(4 << 20));
          List<ShardRecord> shards =
              Stream.generate(() -> bed.newShardOn(server)).limit(120).toList();
          writeRows(bed, server, shards, 0, 600);
          StoragePath log = server.log();
          server.node().kill();

          bed.orphan(server.incarnation());
          long logBytes =
              bed.storage.fenceLog(log).spans().stream().mapToLong(it -> it.bytes()).sum();
          var request = heir.request();
          shards.forEach(shard -> request.addCommands(bed.assign(shard, heir).open()));

          assertThat(heir.command(request)).containsOnly(State.DONE);
          assertThat(heir.inspect().getLogBytesSplit()).isBetween(2 * logBytes, 15 * logBytes);
          shards.forEach(shard -> assertThat(heir.rowsOf(shard)).isEqualTo(rows(600)));
        });
  }

  @Test
  void aTailOfManyTimesTheHeirsMemoryIsReadOnlyAFewTimes() {
    assertThat(timesThatALongTailIsRead(Faults.NONE)).isLessThan(4);
  }

  @Test
  void editsThatCannotBePutAsideOrReadBackComeFromTheLog() {
    for (Call call : List.of(Call.COMMIT_FILE, Call.READ_FILE)) {
      Faults refusals = Faults.on(call, StorageLayout.AHEAD_FILES, new Faults.Fate.Refuse());
      assertThat(timesThatALongTailIsRead(refusals)).isGreaterThan(4);
    }
  }

  private static long timesThatALongTailIsRead(Faults atTheHeir) {
    var times = new AtomicLong();
    Testbed.run(
        1,
        bed -> {
          TestServer server = bed.server("a", settings -> settings.withAhead(CheckpointPolicy.OFF));
          TestServer heir = bed.server("heir", settings -> settings.withHeap(4 << 20));
          List<ShardRecord> shards =
              Stream.generate(() -> bed.newShardOn(server)).limit(60).toList();
          for (String row : rows(150)) {
            server
                .writeAll(
                    shards.stream()
                        .map(it -> bed.changes.put(it, row, (it.id + row).repeat(150)))
                        .toList())
                .join();
          }
          long logBytes = server.inspect().getUnflushedBytes();
          server.node().kill();

          bed.orphan(server.incarnation());
          heir.storage().inject(atTheHeir);
          var request = heir.request();
          shards.forEach(shard -> request.addCommands(bed.assign(shard, heir).open()));
          bed.await(
              "all are open", () -> heir.command(request).stream().allMatch(State.DONE::equals));

          times.set(heir.inspect().getLogBytesSplit() / logBytes);
          for (ShardRecord shard : shards) {
            for (String row : rows(150)) {
              assertThat(heir.valueOf(shard, row)).isEqualTo((shard.id + row).repeat(150));
            }
          }
          assertThat(bed.stored(StorageLayout.AHEAD_FILES))
              .noneMatch(it -> it.name().contains("spill"));
        });
    return times.get();
  }

  private static State open(TestServer heir, ShardRecord shard, DeadLog log) {
    return heir.command(heir.request(heir.bed().assign(shard, heir).open()).addDeadLogs(log))
        .getFirst();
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
