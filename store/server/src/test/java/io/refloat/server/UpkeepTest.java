package io.refloat.server;

import static io.refloat.protocol.control.CommandResult.State.WORKING;
import static io.refloat.protocol.data.Refusal.Reason.OVERLOADED;
import static io.refloat.server.Testbed.NEVER;
import static io.refloat.server.Testbed.PLENTY;
import static io.refloat.server.Testbed.flushingAt;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.control.CommandResult;
import io.refloat.protocol.data.Outcome;
import io.refloat.server.Testbed.Gate;
import io.refloat.server.checkpoint.CheckpointPolicy;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StorageException;
import io.refloat.storage.StoragePath;
import io.refloat.storage.memory.Faults;
import io.refloat.storage.memory.Faults.Call;
import io.refloat.storage.memory.Faults.Fate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Flushing, compacting and trimming, and what happens when they fall behind. */
class UpkeepTest {
  private static final String KILOBYTE = "x".repeat(1_000);
  private static final Fate SLOWLY = new Fate.Succeed(ofMillis(200), Duration.ZERO);

  /** Hazard 2: a flush that starts with appends in flight claims no edit that it lacks. */
  @Test
  void aClosingShardIsFlushedWhileOtherFlushesTakeEveryTurn() {
    Testbed.runWithShard(
        2,
        (bed, server, closing) -> {
          var slow = new Gate(Call.COMMIT_FILE, "");
          server.put(closing, "r", "v");
          String own = StorageLayout.sortedFile(closing.epoch, 0).replaceAll("\\d+$", "");
          server
              .storage()
              .inject((call, name) -> name.startsWith(own) ? Fate.PROMPT : slow.fateOf(call, name));
          for (int i = 0; i < 20; i++) {
            ShardRecord other = bed.newShardOn(server);
            server.put(other, "r", "v");
            server.begin(other.flush(1));
          }

          server.obey(closing.close());
          assertThat(slow.isHolding()).isTrue();
        });
  }

  /**
   * Computing takes no virtual time, so a look is charged for asking about space for each shard.
   */
  @Test
  void flushesThatAreDueDoNotWaitForALookEach() {
    Testbed.run(
        1,
        bed -> {
          var looksAreSlow = new AtomicBoolean();
          var questions = new AtomicInteger();
          UnaryOperator<SharedStorage> slowLooks =
              storage ->
                  Reflection.newProxy(
                      SharedStorage.class,
                      (_, method, arguments) -> {
                        if (looksAreSlow.get()
                            && Thread.currentThread().getName().contains("upkeep")
                            && questions.incrementAndGet() % 500 == 0) {
                          bed.sleep(ofMillis(500));
                        }
                        return method.invoke(storage, arguments);
                      });
          TestServer server = bed.server("a", UnaryOperator.identity(), slowLooks);
          var flushes = server.request();
          for (int i = 0; i < 500; i++) {
            ShardRecord shard = bed.newShardOn(server);
            server.put(shard, "r", "v");
            flushes.addCommands(shard.flush(1));
          }

          looksAreSlow.set(true);
          assertThat(server.command(flushes)).containsOnly(CommandResult.State.DONE);
        });
  }

  /** About 1,200 of them must be flushed before the last has memory. */
  @Test
  void smallOrphansThatDoNotFitInMemoryAreOpenWithinAMinute() {
    Testbed.run(
        1,
        bed -> {
          TestServer server = bed.server("a", settings -> settings.withAhead(CheckpointPolicy.OFF));
          TestServer heir = bed.server("heir", flushingAt(2 << 20, PLENTY, PLENTY, NEVER));
          for (int i = 0; i < 1_500; i++) {
            server.put(bed.newShardOn(server), "r", KILOBYTE.repeat(8));
          }
          server.node().kill();
          var slowly = new Fate.Succeed(ofMillis(400), Duration.ZERO);
          heir.storage().inject(Faults.on(Call.COMMIT_FILE, "", slowly));
          List<ShardRecord> orphans = bed.orphan(server.incarnation());
          var opens = heir.request();
          orphans.forEach(shard -> opens.addCommands(bed.assign(shard, heir).open()));

          Duration end = bed.simulation.elapsed().plusMinutes(1);
          while (heir.command(opens).contains(WORKING)) {
            assertThat(bed.simulation.elapsed()).isLessThan(end);
          }
          orphans.forEach(it -> assertThat(heir.valueOf(it, "r")).isEqualTo(KILOBYTE.repeat(8)));
        });
  }

  @Test
  void aFlushEndsThoughEveryAnswerToItsReportIsLate() {
    Testbed.runWithShard(
        1,
        (bed, server, shard) -> {
          server.put(shard, "r", "v");
          bed.simulation.links().delay("coordinator", ofMillis(1_700));
          server.obey(shard.flush(1));
        });
  }

  @Test
  void anHeirPutsOffTheFlushOfItsBequestWhileItsLogIsSlow() {
    Testbed.runWithShard(
        2,
        (bed, server, shard) -> {
          TestServer heir = bed.server("heir");
          server.put(shard, "r", "v");
          server.node().kill();
          heir.storage().inject((_, _) -> SLOWLY);
          bed.recover(server.incarnation(), heir);

          IntStream.range(0, 60).forEach(_ -> heir.put(shard, "r", "w"));
          assertThat(shard.bequests).isNotEmpty();

          bed.sleep(ofSeconds(20));
          bed.await("it is flushed all the same", () -> shard.bequests.isEmpty());
        });
  }

  @Test
  void aLogThatIsAlwaysSlowDoesNotPutCompactionsOffForEver() {
    Testbed.runWithShard(
        2,
        (bed, server, shard) -> {
          TestServer heir = bed.server("heir");
          server.put(shard, "r", "v");
          server.node().kill();
          heir.storage().inject((_, _) -> SLOWLY);
          bed.recover(server.incarnation(), heir);

          for (int flush = 1; flush <= 5; flush++) {
            IntStream.range(0, 80).forEach(_ -> heir.put(shard, "r", "w"));
            heir.obey(shard.flush(flush));
          }

          assertThat(heir.inspect().getCompactions()).isPositive();
        });
  }

  @Test
  void anOperatorsCompactionDoesNotWaitForTheMinuteAfterARecovery() {
    Testbed.runWithShard(
        2,
        (bed, server, shard) -> {
          TestServer heir = bed.server("heir");
          server.put(shard, "r", "v");
          server.node().kill();
          heir.storage().inject((_, _) -> SLOWLY);
          bed.recover(server.incarnation(), heir);
          IntStream.range(0, 80).forEach(_ -> heir.put(shard, "r", "w"));
          long asked = heir.node().nanos();

          heir.obey(shard.compact(1));

          assertThat(heir.node().since(asked)).isLessThan(ofSeconds(5));
        });
  }

  @Test
  void flushesAmidWritesLoseNothing() {
    Testbed.run(
        bed -> {
          TestServer server = bed.server("a", flushingAt(PLENTY, PLENTY, PLENTY, NEVER));
          ShardRecord shard = bed.newShardOn(server);
          TestServer heir = bed.server("heir");

          var writes = new ArrayList<CompletableFuture<Outcome>>();
          for (int i = 0; i < 100; i++) {
            writes.add(server.writeLater(bed.changes.increment(shard, "n", 1)));
            writes.add(server.writeLater(bed.changes.put(shard, "r" + i, "v")));
            server.begin(shard.flush(i / 10));
          }
          assertThat(writes).allMatch(write -> !write.join().hasRefusal());
          bed.sleep(ofMillis(bed.simulation.random().nextInt(1_500)));

          server.node().kill();
          bed.recover(server.incarnation(), heir);

          assertThat(heir.rowsOf(shard)).hasSize(101);
          assertThat(heir.write(bed.changes.increment(shard, "n", 0)).getCounters(0))
              .isEqualTo(100);
        });
  }

  /** Hazard 5: a flush that fails keeps its edits served and logged, and is made again. */
  @Test
  void aFailedFlushIsTriedAgainAndItsFileReportedAsAbandoned() {
    Testbed.runWithShard(
        (bed, server, shard) -> {
          server.put(shard, "r", "v");
          server.storage().inject(Faults.on(Call.COMMIT_FILE, "", new Fate.LoseReply()));

          assertThat(server.command(shard.flush(1))).isEqualTo(WORKING);

          assertThat(server.valueOf(shard, "r")).isEqualTo("v");
          assertThat(server.inspect().getUnflushedEdits()).isEqualTo(1);
          server.storage().inject(Faults.NONE);
          server.obey(shard.flush(1));
          assertThat(bed.stored(StorageLayout.SORTED_FILES))
              .extracting(StoragePath::name)
              .filteredOn(name -> !name.equals(shard.files.getFirst().getPath()))
              .isNotEmpty()
              .containsExactlyInAnyOrderElementsOf(shard.abandoned);
        });
  }

  @Test
  void theLogIsTrimmedOnlyAfterTheFlushIsRecorded() {
    Testbed.runWithShard(
        (bed, server, shard) -> {
          server.put(shard, "r", "v");
          bed.coordinator.recordsFiles = false;
          server.command(shard.flush(1));
          assertThat(server.inspect().getFlushes()).isEqualTo(1);
          assertThat(holdsEntry(bed, server, 1)).isTrue();

          bed.coordinator.recordsFiles = true;

          bed.await("the log is trimmed", () -> !holdsEntry(bed, server, 1));
          assertThat(server.inspect().getUnflushedBytes()).isZero();
        });
  }

  /** The values compress, so they fit in memory only as runs. */
  @Test
  void liveTablesAreSealedThoughNothingIsSplitAhead() {
    Testbed.run(
        1,
        bed -> {
          var flushing = flushingAt(3 << 20, PLENTY, PLENTY, NEVER);
          TestServer server =
              bed.server("a", it -> flushing.apply(it).withAhead(CheckpointPolicy.OFF));
          ShardRecord shard = bed.newShardOn(server);

          for (int i = 0; i < 150; i++) {
            server.put(shard, "r" + i, KILOBYTE.repeat(100));
            bed.sleep(ofMillis(50));
          }

          assertThat(server.inspect().getFlushes()).isZero();
          assertThat(server.valueOf(shard, "r0")).hasSize(100_000);
        });
  }

  @Test
  void anIdleShardDoesNotPinTheLog() {
    Testbed.run(
        3,
        bed -> {
          TestServer server = bed.server("a", flushingAt(PLENTY, 100_000, 30_000, NEVER));
          ShardRecord shard = bed.newShardOn(server);

          ShardRecord idle = bed.newShardOn(server);
          server.put(idle, "r", "v");

          for (int i = 0; i < 150; i++) {
            server.put(shard, "r" + i, KILOBYTE);
            bed.sleep(ofMillis(20));
          }

          bed.await("the log is trimmed", () -> !holdsEntry(bed, server, 100));
          assertThat(idle.files).hasSize(1);
        });
  }

  @Test
  void oldEditsAreFlushedWithNoPressureAndReportedTogether() {
    Testbed.run(
        3,
        bed -> {
          TestServer server = bed.server("a", flushingAt(PLENTY, PLENTY, PLENTY, ofSeconds(10)));
          List<ShardRecord> shards =
              Stream.generate(() -> bed.newShardOn(server)).limit(20).toList();
          shards.forEach(shard -> server.put(shard, "r", "v"));
          bed.sleep(ofSeconds(9));
          assertThat(server.inspect().getFlushes()).isZero();
          bed.coordinator.recordsFiles = false;
          bed.sleep(ofSeconds(2));
          assertThat(server.inspect().getFlushes()).as("they are spread").isBetween(4L, 12L);
          bed.sleep(ofSeconds(1));

          bed.coordinator.recordsFiles = true;

          bed.await("all are flushed", () -> server.inspect().getUnflushedEdits() == 0);
          assertThat(bed.coordinator.largestReport).isGreaterThan(10);
        });
  }

  @Test
  void aLargeCompactionIsSlowUntilFilesPileUpBehindIt() {
    Testbed.run(
        1,
        bed -> {
          var flushing = flushingAt(PLENTY, PLENTY, PLENTY, NEVER);
          TestServer server =
              bed.server("a", it -> flushing.apply(it).withAhead(CheckpointPolicy.OFF));
          ShardRecord shard = bed.newShardOn(server);
          var value = new byte[750_000];
          for (int row = 1; row <= 24; row++) {
            bed.simulation.random().nextBytes(value);
            server.put(shard, "r" + row, Base64.getEncoder().encodeToString(value));
            if (row % 6 == 0) {
              server.obey(shard.flush(row));
            }
          }

          bed.sleep(ofSeconds(1));
          assertThat(server.inspect().getCompactions()).as("24 MB take three seconds").isZero();
          for (int more = 1; more <= 3; more++) {
            server.put(shard, "small", "v");
            server.obey(shard.flush(100 + more));
          }
          bed.sleep(ofMillis(600));
          assertThat(server.inspect().getCompactions()).isPositive();
        });
  }

  @Test
  void memoryIsFreedByFlushingTheLargestShard() {
    Testbed.run(
        2,
        bed -> {
          TestServer server = bed.server("a", flushingAt(200_000, PLENTY, PLENTY, NEVER));
          ShardRecord shard = bed.newShardOn(server);

          ShardRecord small = bed.newShardOn(server);
          server.put(small, "r", "v");

          for (int i = 0; i < 500; i++) {
            server.put(shard, "r" + i, KILOBYTE);
            bed.sleep(ofMillis(10));
          }

          assertThat(shard.files).isNotEmpty();
          assertThat(small.files).isEmpty();
        });
  }

  @Test
  void writesAreRefusedWhileMemoryIsFull() {
    Testbed.run(
        2,
        bed -> {
          TestServer server = bed.server("a", flushingAt(300_000, PLENTY, PLENTY, NEVER));
          ShardRecord shard = bed.newShardOn(server);
          server.storage().inject(Faults.on(Call.COMMIT_FILE, "", new Fate.Refuse()));

          assertThat(writeUntilRefused(bed, server, shard)).contains("memory");
          assertThat(server.inspect().getMemoryTableBytes()).isLessThan(600_000);

          server.storage().inject(Faults.NONE);
          awaitWritable(bed, server, shard);
        });
  }

  @Test
  void writesAreRefusedWhileTheLogIsTooLong() {
    Testbed.run(
        2,
        bed -> {
          TestServer server = bed.server("a", flushingAt(PLENTY, 100_000, PLENTY, NEVER));
          ShardRecord shard = bed.newShardOn(server);

          server
              .storage()
              .inject(Faults.on(Call.COMMIT_FILE, StorageLayout.FLUSH_NOTES, new Fate.LoseReply()));
          bed.coordinator.recordsFiles = false;

          assertThat(writeUntilRefused(bed, server, shard)).contains("log");
          assertThat(server.inspect().getUnflushedBytes()).isLessThan(210_000);

          bed.coordinator.recordsFiles = true;
          awaitWritable(bed, server, shard);
        });
  }

  @Test
  void aShardWithTooMuchToReplayRefusesWritesWhileItsNeighbourTakesThem() {
    Testbed.run(
        2,
        bed -> {
          TestServer server = bed.server("a", flushingAt(PLENTY, PLENTY, 50_000, NEVER));
          ShardRecord shard = bed.newShardOn(server);
          server.storage().inject(Faults.on(Call.COMMIT_FILE, "", new Fate.Refuse()));

          assertThat(writeUntilRefused(bed, server, shard)).contains("unflushed");
          server.put(bed.newShardOn(server), "r", "v");

          server.storage().inject(Faults.NONE);
          awaitWritable(bed, server, shard);
        });
  }

  @Test
  void writesGoOnForAsLongAsThereIsNoCoordinator() {
    Testbed.run(
        1,
        bed -> {
          TestServer server = bed.server("a", flushingAt(PLENTY, PLENTY, 50_000, NEVER));
          ShardRecord shard = bed.newShardOn(server);
          bed.simulation.links().isolate("coordinator");

          for (int i = 0; i < 300; i++) {
            Outcome outcome = server.write(bed.changes.put(shard, "r" + i, KILOBYTE));
            assertThat(outcome.getRefusal().getMessage()).isEmpty();
            bed.sleep(ofMillis(20));
          }
        });
  }

  @Test
  void aShardWithTooManyFilesRefusesWritesUntilItIsCompacted() {
    Testbed.run(
        1,
        bed -> {
          TestServer server = bed.server("a", flushingAt(PLENTY, PLENTY, 20_000, NEVER));
          ShardRecord shard = bed.newShardOn(server);

          // A flush reads back the file that it wrote, so only the recorded ones are unreadable.
          server
              .storage()
              .inject(
                  (_, name) ->
                      shard.files.stream().anyMatch(file -> file.getPath().equals(name))
                          ? new Fate.Refuse()
                          : Fate.PROMPT);

          assertThat(writeUntilRefused(bed, server, shard)).contains("files");

          server.storage().inject(Faults.NONE);
          bed.sleep(ofSeconds(60));
          awaitWritable(bed, server, shard);
          assertThat(shard.files).hasSizeLessThan(16);
          assertThat(server.inspect().getCompactions()).isPositive();
          assertThat(server.valueOf(shard, "r0")).isEqualTo(KILOBYTE);
        });
  }

  @Test
  void requestsBeyondWhatMemoryAllowsAreRefusedWhileTheLogIsStalled() {
    Testbed.run(
        2,
        bed -> {
          TestServer server = bed.server("a", settings -> settings.withHeap(8 << 20));
          ShardRecord shard = bed.newShardOn(server);
          var log = new Gate(Call.APPEND, "");
          server.storage().inject(log);

          var writes =
              IntStream.range(0, 300)
                  .mapToObj(i -> server.writeLater(bed.changes.put(shard, "r" + i, KILOBYTE)))
                  .toList();
          bed.sleep(ofMillis(10));

          assertThat(writes)
              .filteredOn(CompletableFuture::isDone)
              .hasSizeBetween(200, 299)
              .allMatch(write -> write.join().getRefusal().getReason() == OVERLOADED);
          log.open();
          long taken = writes.stream().filter(write -> !write.join().hasRefusal()).count();
          assertThat(server.rowsOf(shard)).hasSize((int) taken);
        });
  }

  /** Returns the reason that the server gave. */
  private static String writeUntilRefused(Testbed bed, TestServer server, ShardRecord shard)
      throws InterruptedException {
    for (int i = 0; i < 3_000; i++) {
      Outcome outcome = server.write(bed.changes.put(shard, "r" + i, KILOBYTE));
      if (outcome.hasRefusal()) {
        assertThat(outcome.getRefusal().getReason()).isEqualTo(OVERLOADED);
        assertThat(outcome.getRefusal().getRetryAfterMillis()).isPositive();
        return outcome.getRefusal().getMessage();
      }
      bed.sleep(ofMillis(20));
    }
    throw new AssertionError("the server never pushed back");
  }

  private static void awaitWritable(Testbed bed, TestServer server, ShardRecord shard)
      throws InterruptedException {
    bed.await(
        "it takes writes again",
        () -> !server.write(bed.changes.put(shard, "r", "v")).hasRefusal());
  }

  private static boolean holdsEntry(Testbed bed, TestServer server, long entry) {
    try (var reader = bed.storage.readLog(server.log(), entry)) {
      reader.next(Duration.ZERO);
      return true;
    } catch (StorageException e) {
      assertThat(e.reason()).isEqualTo(StorageException.Reason.TRIMMED);
      return false;
    }
  }
}
