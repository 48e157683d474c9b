package io.refloat.server;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static io.refloat.server.SplitAheadTest.awaitNoTail;
import static io.refloat.server.SplitAheadTest.lose;
import static io.refloat.server.SplitAheadTest.reportOf;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.environment.Timeouts;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.control.DeadLog;
import io.refloat.protocol.control.HostingGrpc;
import io.refloat.protocol.control.PrepareRequest;
import io.refloat.protocol.control.SortedFile;
import io.refloat.protocol.data.Change;
import io.refloat.protocol.data.DataGrpc;
import io.refloat.protocol.data.Outcome;
import io.refloat.protocol.data.ScanRequest;
import io.refloat.protocol.table.KeyRange;
import io.refloat.server.checkpoint.CheckpointPolicy;
import io.refloat.storage.StoragePath;
import io.refloat.storage.memory.Faults.Call;
import io.refloat.storage.memory.Faults.Fate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Counts an heir's calls to storage, from its command until a shard's first answers. */
class FirstReadsTest {
  private static final CheckpointPolicy EAGER = new CheckpointPolicy(1, Duration.ofMillis(100));
  private static final Duration ROUND_TRIP = Duration.ofMillis(50);

  /** As size tiers leave them. The first has several sections. */
  private static final List<Integer> ROWS_OF_FILES = List.of(8000, 3200, 1200, 450, 25, 25, 25);

  /** The calls that an heir has made for sorted files and checkpoints. */
  private static final class Cost {
    final List<String> reads = new ArrayList<>();
    long roundTripsToOpen;
    long roundTrips;
    long readsOfFilesToOpen;
  }

  @Test
  void aShardOfSevenFilesOpensWithNoReadOfThemAndAnswersWithinFourRoundTripsAndFifteenReads() {
    run(
        (bed, owner, shard) -> {
          Cost cost = inherit(bed, owner, shard);

          assertThat(cost.readsOfFilesToOpen).isZero();
          assertThat(cost.roundTripsToOpen).isEqualTo(2);
          assertThat(cost.roundTrips).isLessThanOrEqualTo(4);
          assertThat(cost.reads).hasSizeLessThanOrEqualTo(15);
        });
  }

  @Test
  void eachRunAddsTwoReadsAndNoRoundTrip() {
    run(
        (bed, owner, shard) -> {
          for (int run = 0; run < 5; run++) {
            write(bed, owner, shard, "run" + run, 200);
            awaitNoTail(bed, owner);
          }

          Cost cost = inherit(bed, owner, shard);

          assertThat(cost.roundTrips).isLessThanOrEqualTo(4);
          assertThat(cost.reads).hasSizeLessThanOrEqualTo(15 + 2 * 5);
        });
  }

  @Test
  void aSmallRunAddsOneRead() {
    run(
        (bed, owner, shard) -> {
          for (int run = 0; run < 5; run++) {
            write(bed, owner, shard, "run" + run, 15);
            awaitNoTail(bed, owner);
          }

          Cost cost = inherit(bed, owner, shard);

          assertThat(cost.reads)
              .as("the manifest, the outlines and the runs")
              .filteredOn(it -> it.startsWith(StorageLayout.AHEAD_FILES))
              .hasSize(2 + 5);
        });
  }

  /** A get of a row that no file has brings their indexes there, and no block of cells. */
  @Test
  void aShortScanNeedsOneRoundTripForBlocksWhereverItBegins() {
    run(
        (bed, owner, shard) -> {
          TestServer heir = bed.server("heir");
          inherit(bed, owner, shard, heir);
          for (int row = 2000; row < 7900; row += 151) {
            var _ = heir.read(shard, row + "absent");
            long start = heir.node().nanos();

            var page = heir.send(DataGrpc.getScanMethod(), tenRowsFrom(shard, "" + row)).join();

            assertThat(page.getRowsList()).hasSize(10);
            assertThat(heir.node().since(start).dividedBy(ROUND_TRIP)).as("from %d", row).isOne();
          }
        });
  }

  @Test
  void aCommandThatOvertakesThePreparationReadsNoFileEither() {
    run(
        (bed, owner, shard) -> {
          TestServer heir = bed.server("heir");
          DeadLog dead = lose(bed, owner);
          var cost = count(heir);
          var draft =
              PrepareRequest.newBuilder()
                  .setTo(heir.addressee())
                  .setOwner(dead.getIncarnation())
                  .setManifest(dead.getManifest())
                  .addOpens(shard.open());
          heir.send(HostingGrpc.getPrepareMethod(), draft.build()).join();

          heir.command(heir.request(bed.assign(shard, heir).open()).addDeadLogs(dead));

          assertThat(cost.reads)
              .hasSize(2)
              .allMatch(it -> it.startsWith(StorageLayout.AHEAD_FILES));
        });
  }

  @Test
  void onlyAFileThatIsNewerThanTheManifestIsReadToOpenIt() {
    run(
        (bed, owner, shard) -> {
          owner.storage().inject(new Testbed.Gate(Call.COMMIT_FILE, StorageLayout.AHEAD_FILES));
          Change increment = bed.changes.increment(shard, "n", 1);
          Outcome outcome = owner.write(increment);
          owner.obey(shard.flush(99));

          TestServer heir = bed.server("heir");
          assertThat(inherit(bed, owner, shard, heir).readsOfFilesToOpen).isOne();
          assertThat(heir.write(increment)).isEqualTo(outcome);
        });
  }

  @Test
  void theOutlinesBringTheOutcomesOfFlushedChanges() {
    run(
        (bed, owner, shard) -> {
          Change increment = bed.changes.increment(shard, "n", 1);
          Outcome outcome = owner.write(increment);
          owner.obey(shard.compact(99));
          bed.sleep(Duration.ofSeconds(2));

          TestServer heir = bed.server("heir");
          assertThat(inherit(bed, owner, shard, heir).readsOfFilesToOpen).isZero();
          assertThat(heir.write(increment)).isEqualTo(outcome);
        });
  }

  @Test
  void outlinesAreWrittenOnceAndAnHeirDoesWithoutThoseThatAreLost() {
    run(
        (bed, owner, shard) -> {
          long withOutlines = reportOf(bed, owner).getManifest().getFile();
          owner.put(shard, "later", "v");
          awaitNoTail(bed, owner);
          assertThat(reportOf(bed, owner).getEarlierFilesList()).containsExactly(withOutlines);

          bed.storage.delete(
              new StoragePath(StorageLayout.aheadFile(owner.incarnation(), withOutlines)));

          assertThat(inherit(bed, owner, shard).readsOfFilesToOpen).isEqualTo(7);
        });
  }

  @Test
  void anHeirDoesWithoutOutlinesThatStorageIsSilentAbout() {
    run(
        (bed, owner, shard) -> {
          long withOutlines = reportOf(bed, owner).getManifest().getFile();
          owner.put(shard, "later", "v");
          awaitNoTail(bed, owner);
          TestServer heir = bed.server("heir");
          DeadLog dead = lose(bed, owner);
          var gate =
              new Testbed.Gate(
                  Call.READ_FILE, StorageLayout.aheadFile(dead.getIncarnation(), withOutlines));
          heir.storage().inject(gate);

          var _ =
              heir.send(
                  HostingGrpc.getCommandMethod(),
                  heir.request(bed.assign(shard, heir).open()).addDeadLogs(dead).build());
          bed.sleep(Timeouts.DEFAULT.openGrace());

          assertThat(gate.isHolding()).isTrue();
          assertThat(heir.inspect().getOpenShards()).isOne();
          assertThat(heir.read(shard, "1000file0").getRow().getCellsCount()).isOne();
        });
  }

  @Test
  void anIdleServerOutlinesTheFilesOfAShardThatHasMovedToIt() {
    run(
        (bed, first, shard) -> {
          TestServer owner = bed.server("second", settings -> settings.withAhead(EAGER));
          bed.move(shard, first, owner);
          bed.sleep(Duration.ofSeconds(1));

          assertThat(inherit(bed, owner, shard).readsOfFilesToOpen).isZero();
        });
  }

  private static void run(Testbed.ShardScript script) {
    Testbed.run(
        1,
        bed -> {
          TestServer owner = bed.server("owner", settings -> settings.withAhead(EAGER));
          ShardRecord shard = bed.newShardOn(owner);
          for (int file = 0; file < ROWS_OF_FILES.size(); file++) {
            write(bed, owner, shard, "file" + file, ROWS_OF_FILES.get(file));
            owner.obey(shard.flush(file + 1));
          }
          bed.sleep(Duration.ofSeconds(2));
          assertThat(shard.files).hasSize(7);
          script.run(bed, owner, shard);
        });
  }

  /** Spreads the rows over all keys. */
  private static void write(Testbed bed, TestServer to, ShardRecord shard, String name, int rows) {
    List<Change> puts =
        IntStream.range(0, rows)
            .mapToObj(i -> "%04d%s".formatted(i * 8000 / rows, name))
            .map(row -> bed.changes.put(shard, row, valueOf(row)))
            .toList();
    assertThat(to.writeAll(puts).join()).containsOnly(Outcome.getDefaultInstance());
  }

  /** It does not compress. */
  private static String valueOf(String row) {
    var bytes = new byte[450];
    new Random(row.hashCode()).nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes);
  }

  private static Cost inherit(Testbed bed, TestServer owner, ShardRecord shard) throws Exception {
    return inherit(bed, owner, shard, bed.server("heir"));
  }

  /** The command names the files, and does not say where they lie. */
  private static Cost inherit(Testbed bed, TestServer owner, ShardRecord shard, TestServer heir) {
    DeadLog dead = lose(bed, owner);
    shard.files.replaceAll(file -> SortedFile.newBuilder(file).clearLocator().build());
    Cost cost = count(heir);
    long start = heir.node().nanos();

    heir.command(heir.request(bed.assign(shard, heir).open()).addDeadLogs(dead));
    cost.roundTripsToOpen = heir.node().since(start).dividedBy(ROUND_TRIP);
    cost.readsOfFilesToOpen =
        cost.reads.stream().filter(it -> !it.startsWith(StorageLayout.AHEAD_FILES)).count();
    var get = heir.readLater(shard, "1000file0");
    var scan = heir.send(DataGrpc.getScanMethod(), tenRowsFrom(shard, "1000"));
    assertThat(get.join().getRow().getCells(0).getValue().toStringUtf8())
        .isEqualTo(valueOf("1000file0"));
    assertThat(scan.join().getRowsList()).hasSize(10);

    cost.roundTrips = heir.node().since(start).dividedBy(ROUND_TRIP);
    return cost;
  }

  private static Cost count(TestServer heir) {
    var cost = new Cost();
    heir.storage()
        .inject(
            (call, name) ->
                call == Call.READ_FILE && cost.reads.add(name)
                    ? new Fate.Succeed(ROUND_TRIP, Duration.ZERO)
                    : Fate.PROMPT);
    return cost;
  }

  private static ScanRequest tenRowsFrom(ShardRecord shard, String row) {
    return ScanRequest.newBuilder()
        .setShardId(shard.id)
        .setRange(KeyRange.newBuilder().setStart(copyFromUtf8(row)))
        .setMaxRows(10)
        .build();
  }
}
