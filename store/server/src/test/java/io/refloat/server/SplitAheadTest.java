package io.refloat.server;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.control.DeadLog;
import io.refloat.protocol.control.RecordManifestRequest;
import io.refloat.protocol.control.Stretch;
import io.refloat.protocol.data.Change;
import io.refloat.protocol.data.Outcome;
import io.refloat.server.Testbed.Gate;
import io.refloat.server.checkpoint.CheckpointPolicy;
import io.refloat.server.manifest.CheckpointReader;
import io.refloat.server.manifest.ManifestLocation;
import io.refloat.shard.model.CheckpointedRun;
import io.refloat.shard.model.Epoch;
import io.refloat.storage.memory.Faults;
import io.refloat.storage.memory.Faults.Call;
import io.refloat.storage.memory.Faults.Fate;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A server's rounds of splitting ahead, and what its heirs make of them. */
class SplitAheadTest {
  private static final CheckpointPolicy EAGER = new CheckpointPolicy(1, Duration.ofMillis(100));
  private static final Duration MANY_ROUNDS = Duration.ofSeconds(10);

  @Test
  void aRoundWritesOnlyTheRunsThatAreNew() {
    run(
        (bed, server, quiet) -> {
          ShardRecord busy = bed.newShardOn(server);
          server.put(quiet, "row", "1");
          awaitNoTail(bed, server);
          CheckpointedRun first = runsOf(bed, server, quiet).getFirst();

          server.put(busy, "row", "2");
          awaitNoTail(bed, server);

          assertThat(runsOf(bed, server, quiet).getFirst().path()).isEqualTo(first.path());
          assertThat(runsOf(bed, server, busy).getFirst().path()).isNotEqualTo(first.path());
          assertThat(reportOf(bed, server).getEarlierFilesList()).hasSize(1);
          assertThat(server.inspect().getUnflushedEdits()).isEqualTo(2);
        });
  }

  @Test
  void runsThatReadsHaveMergedAreStoredAgainOnlyWithTheNextEdit() {
    run(
        (bed, server, shard) -> {
          for (int run = 0; run < 4; run++) {
            var value = new byte[3_000];
            new Random(run).nextBytes(value);
            server.put(shard, "row" + run, Base64.getEncoder().encodeToString(value));
            awaitNoTail(bed, server);
          }
          long manifest = reportOf(bed, server).getManifest().getFile();

          for (int scan = 0; scan < 100; scan++) {
            assertThat(server.rowsOf(shard)).hasSize(4);
          }
          bed.sleep(MANY_ROUNDS);
          assertThat(reportOf(bed, server).getManifest().getFile()).isEqualTo(manifest);
          assertThat(runsOf(bed, server, shard)).hasSize(4);

          server.put(shard, "row4", "v");
          awaitNoTail(bed, server);
          assertThat(runsOf(bed, server, shard))
              .extracting(it -> it.outline().through())
              .containsExactly(4L, 5L);
        });
  }

  @Test
  void roundsWaitWhileTheLogIsSlowButNotWithALongTail() {
    Testbed.run(
        1,
        bed -> {
          TestServer server = bed.server("a", settings -> settings.withAhead(EAGER));
          ShardRecord shard = bed.newShardOn(server);
          var slowly = new Fate.Succeed(Duration.ofMillis(200), Duration.ZERO);
          server.storage().inject(Faults.on(Call.APPEND, "", slowly));
          IntStream.range(0, 10).forEach(i -> server.put(shard, "row", "v"));
          bed.sleep(Duration.ofSeconds(1));

          server.put(shard, "row", "v");
          bed.sleep(Duration.ofSeconds(1));
          assertThat(server.inspect().getUnsplitBytes()).isPositive();

          server.put(shard, "row", "v".repeat(9 << 20));
          bed.sleep(Duration.ofSeconds(1));
          assertThat(server.inspect().getUnsplitBytes()).isZero();
        });
  }

  @Test
  void anIdleServerLetsGoOfFlushedRunsAndThenWritesNothing() {
    run(
        (bed, server, shard) -> {
          server.put(shard, "row", "1");
          awaitNoTail(bed, server);

          server.obey(shard.flush(1));
          bed.sleep(MANY_ROUNDS.multipliedBy(3));

          assertThat(reportOf(bed, server).getEarlierFilesList()).isEmpty();
          assertThat(bed.stored(StorageLayout.AHEAD_FILES)).hasSize(2);
          assertThatThrownBy(() -> manifestOf(bed, server).runsOf(new Epoch(shard.epoch), 0))
              .hasMessageContaining("is in no file and no run");
        });
  }

  /** An operator flushes a server whose runs storage has lost. */
  @Test
  void soonAfterAFlushOfEverythingNoEarlierFileIsNeeded() {
    Testbed.run(
        1,
        bed -> {
          TestServer server =
              bed.server("a", settings -> settings.withAhead(CheckpointPolicy.DEFAULT));
          ShardRecord shard = bed.newShardOn(server);
          server.put(shard, "row", "1");
          bed.sleep(Duration.ofSeconds(62));
          long withTheRun = reportOf(bed, server).getManifest().getFile();

          server.obey(shard.flush(1));
          bed.sleep(Duration.ofSeconds(2));

          assertThat(reportOf(bed, server).getManifest().getFile()).isGreaterThan(withTheRun);
          assertThat(reportOf(bed, server).getEarlierFilesList()).isEmpty();
        });
  }

  /** The file that storage has lost may hold nothing but the manifest. */
  @Test
  void aFlushWithNothingToWriteStillReplacesTheManifestOnce() {
    Testbed.run(
        1,
        bed -> {
          TestServer server =
              bed.server("a", settings -> settings.withAhead(CheckpointPolicy.DEFAULT));
          ShardRecord shard = bed.newShardOn(server);
          server.put(shard, "row", "1");
          server.obey(shard.flush(1));
          bed.sleep(Duration.ofSeconds(130));
          long lost = reportOf(bed, server).getManifest().getFile();

          server.obey(shard.flush(2));
          bed.sleep(Duration.ofSeconds(2));

          long renewed = reportOf(bed, server).getManifest().getFile();
          assertThat(renewed).isGreaterThan(lost);
          assertThat(reportOf(bed, server).getEarlierFilesList()).isEmpty();
          bed.sleep(Duration.ofSeconds(130));
          assertThat(reportOf(bed, server).getManifest().getFile()).isEqualTo(renewed);
        });
  }

  @Test
  void aManifestWaitsUntilTheFlushThatItCountsOnIsRecorded() {
    run(
        (bed, server, shard) -> {
          server.put(shard, "row", "1");
          awaitNoTail(bed, server);
          bed.coordinator.recordsFiles = false;

          server.begin(shard.flush(1));
          bed.await("it is flushed", () -> server.inspect().getFlushes() == 1);
          server.put(shard, "row", "2");
          bed.sleep(MANY_ROUNDS);

          assertThat(runsOf(bed, server, shard).getFirst().outline().after()).isZero();
          assertThat(server.inspect().getUnsplitBytes()).isPositive();
          bed.coordinator.recordsFiles = true;
          awaitNoTail(bed, server);
          assertThat(runsOf(bed, server, shard).getFirst().outline().after()).isOne();
        });
  }

  @Test
  void aShardThatIsDiscardedWithItsFlushUnrecordedHoldsUpNoOther() {
    run(
        (bed, server, shard) -> {
          ShardRecord dropped = bed.newShardOn(server);
          bed.coordinator.recordsFiles = false;
          server.put(dropped, "row", "1");
          server.begin(dropped.flush(1));
          bed.await("it is flushed", () -> server.inspect().getFlushes() == 1);
          server.put(shard, "row", "1");
          bed.sleep(MANY_ROUNDS);

          server.obey(dropped.discard());

          awaitNoTail(bed, server);
          assertThat(runsOf(bed, server, shard)).hasSize(1);
        });
  }

  @Test
  void writesGoOnWhileARoundHangsOrFailsAndNoManifestNamesWhatItWrote() {
    run(
        (bed, server, shard) -> {
          var commits = new Gate(Call.COMMIT_FILE, StorageLayout.AHEAD_FILES);
          server.storage().inject(commits);
          server.put(shard, "a", "1");
          bed.await("a round hangs", commits::isHolding);
          server.put(shard, "b", "1");
          commits.open();
          awaitNoTail(bed, server);
          long recorded = reportOf(bed, server).getManifest().getFile();

          server
              .storage()
              .inject(Faults.on(Call.COMMIT_FILE, StorageLayout.AHEAD_FILES, new Fate.LoseReply()));
          server.put(shard, "c", "1");
          bed.sleep(MANY_ROUNDS);
          server.storage().inject(Faults.NONE);
          awaitNoTail(bed, server);

          assertThat(reportOf(bed, server).getEarlierFilesList()).allMatch(it -> it <= recorded);
          assertThat(runsOf(bed, server, shard).getLast().outline().through()).isEqualTo(3);
        });
  }

  @Test
  void runsAndTheirRetryMemoryOutliveTwoDeathsWithNoFlush() {
    run(
        (bed, server, shard) -> {
          TestServer heir = bed.server("heir", settings -> settings.withAhead(EAGER));
          TestServer last = bed.server("last");
          Change increment = bed.changes.increment(shard, "n", 1);
          Outcome outcome = server.write(increment);
          awaitNoTail(bed, server);
          server.storage().inject(new Gate(Call.COMMIT_FILE, StorageLayout.AHEAD_FILES));
          server.put(shard, "tail", "1");

          DeadLog first = lose(bed, server);
          heir.command(heir.request(bed.assign(shard, heir).open()).addDeadLogs(first));
          heir.put(shard, "second", "2");
          awaitNoTail(bed, heir);
          DeadLog second = lose(bed, heir);
          last.command(
              last.request(bed.assign(shard, last).open()).addDeadLogs(first).addDeadLogs(second));

          assertThat(shard.files).isEmpty();
          assertThat(last.rowsOf(shard)).containsExactly("n", "second", "tail");
          assertThat(last.write(increment)).isEqualTo(outcome);
        });
  }

  @Test
  void whenItIsOffTheWholeLogIsLeftUnsplit() {
    Testbed.run(
        1,
        bed -> {
          TestServer server = bed.server("a", settings -> settings.withAhead(CheckpointPolicy.OFF));
          server.put(bed.newShardOn(server), "row", "1");

          bed.sleep(Duration.ofMinutes(2));

          assertThat(bed.stored(StorageLayout.AHEAD_FILES)).isEmpty();
          assertThat(server.inspect().getUnsplitBytes())
              .isEqualTo(server.inspect().getUnflushedBytes());
        });
  }

  private static void run(Testbed.ShardScript script) {
    Testbed.run(
        bed -> {
          TestServer server = bed.server("a", settings -> settings.withAhead(EAGER));
          script.run(bed, server, bed.newShardOn(server));
        });
  }

  /** Kills a server, and leaves out of its log what its manifest covers. */
  static DeadLog lose(Testbed bed, TestServer server) {
    server.node().kill();
    var manifest = reportOf(bed, server).getManifest();
    DeadLog whole = bed.bequeath(server.incarnation());
    DeadLog.Builder log = whole.toBuilder().clearTail().setManifest(manifest);
    for (Stretch stretch : whole.getTailList()) {
      if (stretch.getEndEntry() > manifest.getTailEntry()) {
        long first = Math.max(stretch.getFirstEntry(), manifest.getTailEntry());
        log.addTail(stretch.toBuilder().setFirstEntry(first));
      }
    }
    return log.build();
  }

  static void awaitNoTail(Testbed bed, TestServer server) throws InterruptedException {
    bed.await("the log is split", () -> server.inspect().getUnsplitBytes() == 0);
  }

  private static List<CheckpointedRun> runsOf(Testbed bed, TestServer server, ShardRecord shard) {
    return manifestOf(bed, server).runsOf(new Epoch(shard.epoch), shard.flushedThrough);
  }

  private static CheckpointReader manifestOf(Testbed bed, TestServer server) {
    ManifestLocation place = ManifestLocation.decode(reportOf(bed, server).getManifest());
    return new CheckpointReader(bed.storage, server.incarnation(), place);
  }

  static RecordManifestRequest reportOf(Testbed bed, TestServer server) {
    return requireNonNull(bed.coordinator.manifests.get(server.incarnation()));
  }
}
