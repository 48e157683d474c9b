package io.refloat.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.environment.ClusterInstant;
import io.refloat.environment.ClusterVersion;
import io.refloat.shard.fixture.HostedShard;
import io.refloat.shard.fixture.NaiveTable;
import io.refloat.shard.fixture.RandomRequests;
import io.refloat.shard.fixture.ShardRecord;
import io.refloat.shard.fixture.TestCluster;
import io.refloat.shard.model.Change;
import io.refloat.shard.model.ChangeId;
import io.refloat.shard.model.FamilySpec;
import io.refloat.shard.model.FileRef;
import io.refloat.shard.model.FormerLimits;
import io.refloat.shard.model.KeyRange;
import io.refloat.shard.model.KeySelection;
import io.refloat.shard.model.Mutation;
import io.refloat.shard.model.Outcome;
import io.refloat.shard.model.ResultCell;
import io.refloat.shard.model.ResultPage;
import io.refloat.shard.model.ResultRow;
import io.refloat.shard.model.RowPosition;
import io.refloat.shard.model.ScanSpec;
import io.refloat.shard.model.Schema;
import io.refloat.shard.model.Selection;
import io.refloat.shard.model.TimestampUnit;
import io.refloat.storage.StorageException;
import io.refloat.storage.memory.Faults;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A table's shards go through every kind of change, flush, compaction, crash, move, split and merge
 * in a seeded order, and must answer every read and retry as a naive table does.
 */
class ModelTest {
  private static final int STEPS = 800;

  private static final AtomicInteger seedsSwept = new AtomicInteger();
  private static final AtomicInteger partialSweeps = new AtomicInteger();

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("refloat.seeds", 150));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void shardsAnswerAsANaiveTableDoes(long seed) throws InterruptedException {
    new Trial(new SplittableRandom(seed), false).run();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void andSoTheyDoWhenHeirsOpenFromRunsAndATail(long seed) throws InterruptedException {
    new Trial(new SplittableRandom(seed), true).run();
  }

  static LongStream twentySeeds() {
    return LongStream.range(0, 20);
  }

  @ParameterizedTest
  @MethodSource("twentySeeds")
  void andWhenTheClockGoesBackAfterCellsHaveExpired(long seed) throws InterruptedException {
    new Trial(new SplittableRandom(seed), true).runWithStepsBack();
  }

  @ParameterizedTest
  @MethodSource("twentySeeds")
  void andWhenTheClusterIsUpgradedHalfway(long seed) throws InterruptedException {
    new Trial(new SplittableRandom(seed), true).runWithAnUpgrade();
  }

  static LongStream seedsOfSeries() {
    return seeds().limit(seeds().count() / 20);
  }

  @ParameterizedTest
  @MethodSource("seedsOfSeries")
  void andWhenBlocksAreLaidOutByColumns(long seed) throws InterruptedException {
    new Trial(new SplittableRandom(seed), true, true).run(STEPS / 2);
  }

  static LongStream seedsOfSweeps() {
    return seeds().limit(seeds().count() / 10);
  }

  /** Other runs have hardly a file that a sweep would leave to expire. */
  @ParameterizedTest
  @MethodSource("seedsOfSweeps")
  void andWhenSweepsLeaveFilesToExpire(long seed) throws InterruptedException {
    var trial = new Trial(new SplittableRandom(seed), true, false, Timestamps.MICROS);
    partialSweeps.addAndGet(trial.runAsTimeSeries());
    if (seedsSwept.incrementAndGet() == seedsOfSweeps().count()) {
      assertThat(partialSweeps).as("of all seeds").hasValueGreaterThan(20);
    }
  }

  static LongStream fewerSeeds() {
    return seeds().limit(seeds().count() * 2 / 5);
  }

  @ParameterizedTest
  @MethodSource("fewerSeeds")
  void andWithDeletesByTimeAppendsAndTestsAmidLoadsAndRestores(long seed)
      throws InterruptedException {
    var timestamps = Timestamps.values()[(int) (seed % Timestamps.values().length)];
    var trial = new Trial(new SplittableRandom(seed), true, seed % 25 == 0, timestamps);
    if (seed % 5 == 1) {
      trial.runWithStepsBack();
    } else {
      trial.run(seed % 25 == 0 ? STEPS / 2 : STEPS);
    }
  }

  /** Those of a table that gets the requests of cluster version 11, and of those requests. */
  private enum Timestamps {
    MICROS,
    MILLIS,
    ANY_MILLIS
  }

  /** The table, as it was and as it is to be restored. */
  private record Snapshot(
      List<ShardRecord> shards, NaiveTable model, Schema schema, FamilySpec first) {}

  private static final class Trial {
    private final boolean withSeries;
    private final boolean withRuns;
    private final RandomGenerator random;
    private final TestCluster cluster;
    private final RandomRequests requests;
    private final @Nullable Timestamps timestamps;

    /** Of the requests' timestamps, in microseconds. */
    private final int tick;

    private final List<HostedShard> shards = new ArrayList<>();
    private final List<Map.Entry<Change, Outcome>> answered = new ArrayList<>();
    private final Map<byte[], Long> lastPicked = new TreeMap<>(Arrays::compareUnsigned);

    /** An unread cell that has expired would be live again if the clock went back at any moment. */
    private final boolean cellsExpire;

    /** Nearly all writes are then puts to the one family that has a limit on age. */
    private boolean isTimeSeries;

    private FamilySpec first;
    private NaiveTable model;
    private @Nullable Snapshot snapshot;

    Trial(RandomGenerator random, boolean withRuns) {
      this(random, withRuns, false);
    }

    Trial(RandomGenerator random, boolean withRuns, boolean withSeries) {
      this(random, withRuns, withSeries, null);
    }

    Trial(
        RandomGenerator random,
        boolean withRuns,
        boolean withSeries,
        @Nullable Timestamps timestamps) {
      this.timestamps = timestamps;
      TimestampUnit unit =
          timestamps == null || timestamps == Timestamps.MICROS
              ? TimestampUnit.MICROS
              : TimestampUnit.MILLIS;
      tick = (int) unit.microsOf(1);
      this.withSeries = withSeries;
      this.withRuns = withRuns;
      this.random = random;
      cluster =
          new TestCluster(
              new ShardSettings(
                  1 << (withSeries ? random.nextInt(9, 12) : random.nextInt(10)),
                  1 << 20,
                  random.nextInt(1, 60)));
      requests = new RandomRequests(random, cluster, timestamps != null, unit);
      model = new NaiveTable(cluster, unit);
      cellsExpire = random.nextBoolean();
      first = new FamilySpec(0, "first", 2, cellsExpire ? 300L * tick : 0);
      alter();
      shards.add(cluster.openEmpty());
    }

    void run() throws InterruptedException {
      run(STEPS);
    }

    void runWithAnUpgrade() throws InterruptedException {
      cluster.runAt(ClusterVersion.OLDEST_RUNNING);
      run(STEPS / 2);
      cluster.runAt(ClusterVersion.NEWEST);
      run(STEPS / 2);
    }

    /** Returns how many sweeps took some of a shard's files, and left others. */
    int runAsTimeSeries() throws InterruptedException {
      isTimeSeries = true;
      int partial = 0;
      for (int round = 0; cellsExpire && round < STEPS / 20; round++) {
        run(20);
        for (HostedShard shard : shards) {
          int reported = shard.changes().size();
          shard.shard().sweep(random.nextInt(1, 400), () -> false, _ -> {});
          partial += shard.changes().size() > reported && shard.shard().usage().files() > 1 ? 1 : 0;
        }
        scan(KeyRange.ALL, requests.everything());
      }
      return partial;
    }

    /** Each part ends by reading everything, so all that has expired is then gone for good. */
    void runWithStepsBack() throws InterruptedException {
      for (int part = 0; part < 8; part++) {
        run(STEPS / 8);
        model.trim(first.name());
        snapshot = null;
        cluster.moveClock(-random.nextInt(300 * tick));
      }
    }

    private void run(int steps) throws InterruptedException {
      for (int step = 0; step < steps; step++) {
        cluster.moveClock(random.nextInt(cellsExpire ? 0 : -3 * tick, 4 * tick));
        if (random.nextInt(40) == 0) {
          alterLimits();
        }
        if (timestamps != null && random.nextInt(40) == 0) {
          loadSnapshotOrRestore();
        }
        int dice = random.nextInt(100);
        if (dice < 50) {
          write();
        } else if (dice < 58) {
          retry();
        } else if (dice < 70) {
          get();
        } else if (dice < 76) {
          scan(new KeyRange(requests.row(), requests.row()), requests.selection());
        } else if (withRuns && dice < 90) {
          disturbRuns(random.nextInt(shards.size()));
        } else {
          disturb(random.nextInt(shards.size()));
        }
      }
      scan(KeyRange.ALL, requests.everything());
    }

    private void loadSnapshotOrRestore() throws InterruptedException {
      if (random.nextBoolean()) {
        load();
      } else if (snapshot == null || random.nextBoolean()) {
        List<ShardRecord> records = new ArrayList<>();
        for (HostedShard shard : shards) {
          records.add(shard.close());
        }
        snapshot = new Snapshot(records, model.copy(), cluster.schema(), first);
        reopen(records);
      } else {
        restore(snapshot);
      }
    }

    private void restore(Snapshot taken) {
      shards.forEach(HostedShard::crash);
      cluster.adopt(taken.schema());
      first = taken.first();
      model = taken.model().copy();
      answered.clear();
      lastPicked.clear();
      reopen(taken.shards());
    }

    private void reopen(List<ShardRecord> records) {
      shards.clear();
      records.forEach(it -> shards.add(open(it)));
    }

    private void load() throws InterruptedException {
      byte[] row = requests.row();
      ResultCell cell = requests.cell();
      int at = shards.indexOf(shardOf(row));
      ShardRecord closed = shards.get(at).close();
      FamilySpec family = cluster.schema().named(cell.column().family());
      long timestamp = cell.timestampMicros() * (timestamps == Timestamps.MILLIS ? tick : 1);
      List<FileRef> files = new ArrayList<>(closed.files());
      files.add(cluster.load(row, family.id(), cell.column().qualifier(), timestamp, cell.value()));
      shards.set(at, open(new ShardRecord(closed.range(), files, closed.dead())));
      model.load(row, cell);
    }

    private void disturbRuns(int at) throws InterruptedException {
      HostedShard shard = shards.get(at);
      switch (random.nextInt(10)) {
        case 0 -> shard.shard().beginSeal();
        case 1 -> shard.seal();
        case 2, 3 -> shard.mergeRuns();
        case 4, 5 -> shards.set(at, open(shard.die()));
        default -> shard.splitAhead();
      }
    }

    private void disturb(int at) throws InterruptedException {
      HostedShard shard = shards.get(at);
      switch (random.nextInt(24)) {
        case 0, 1, 2 -> shards.set(at, open(stop(shard)));
        case 3 -> split(at);
        case 4, 5 -> merge(at);
        case 6 -> alter();
        case 7, 8, 9, 10, 11 -> shard.shard().compact(() -> false);
        case 12 -> failToWrite(shard);
        case 13 -> shard.shard().compactAll(() -> false, _ -> {});
        case 14 -> {
          shard.flush();
          shard.shard().sweep(1_000_000, () -> false, _ -> {});
        }
        default -> shard.flush();
      }
    }

    /** The file is committed, but the shard is told that it was not. */
    private void failToWrite(HostedShard shard) throws InterruptedException {
      cluster.storage().inject(Faults.on(Faults.Call.COMMIT_FILE, "", new Faults.Fate.LoseReply()));
      int reported = shard.changes().size();
      try {
        shard.shard().compact(() -> false);
        shard.flush();
      } catch (StorageException e) {
        assertThat(e.reason()).isEqualTo(StorageException.Reason.UNAVAILABLE);
      }
      assertThat(shard.changes()).hasSize(reported);
      cluster.storage().inject(Faults.NONE);
    }

    /** The third family is dropped, and another takes its place. */
    private void alter() {
      int id = 300 + (int) cluster.nextId();
      int versions = timestamps != null && id % 2 == 0 ? Integer.MAX_VALUE : 2;
      alterTo(first, TestCluster.F, TestCluster.G, new FamilySpec(id, "f" + id, versions, 0));
    }

    private void alterTo(FamilySpec... families) {
      if (tick == 1) {
        cluster.alter(families);
      } else {
        boolean isAny = timestamps == Timestamps.ANY_MILLIS;
        cluster.alterInMillis(isAny ? TimestampUnit.MILLIS : TimestampUnit.MICROS, families);
      }
    }

    /** The model deletes at once what the old limits hid. The shards do so only in rewrites. */
    private void alterLimits() {
      model.trim(first.name());
      List<FormerLimits> former = new ArrayList<>(first.former());
      former.add(
          new FormerLimits(
              first.limitsVersion(),
              first.maxVersions(),
              first.oldestKept(ClusterInstant.at(cluster.wallMicros()))));
      long maxAge = cellsExpire && random.nextBoolean() ? random.nextInt(1, 400 * tick) : 0;
      first = new FamilySpec(0, "first", random.nextInt(1, 5), maxAge, former);
      List<FamilySpec> families = new ArrayList<>(cluster.schema().families());
      families.set(0, first);
      alterTo(families.toArray(FamilySpec[]::new));
    }

    private void write() {
      Change change =
          withSeries && random.nextInt(5) == 0
              ? requests.series(newId())
              : requests.change(newId());
      if (isTimeSeries && random.nextInt(10) > 0) {
        change = putsThatExpire(change.id());
      }
      HostedShard shard = shardOf(change.row());
      CompletableFuture<Outcome> outcome = shard.shard().write(change);
      long picked = shard.lastPickedTimestamp();
      assertThat(picked).isGreaterThan(cluster.wallMicros() - tick);
      assertThat(picked).isGreaterThan(lastPicked.getOrDefault(change.row(), 0L) - (tick - 1));
      lastPicked.put(change.row(), picked);

      checkGet(change.row(), requests.everything()); // not durable, so not visible
      shard.sync();
      assertThat(outcome).isCompletedWithValue(model.apply(change, picked));
      answered.add(Map.entry(change, outcome.join()));
    }

    private Change putsThatExpire(ChangeId id) {
      return Stream.generate(() -> requests.change(id))
          .filter(change -> change.mutations().stream().allMatch(this::isPutToFirst))
          .findFirst()
          .orElseThrow();
    }

    private boolean isPutToFirst(Mutation mutation) {
      return mutation instanceof Mutation.Put put && put.column().family().equals(first.name());
    }

    private ChangeId newId() {
      long number = cluster.nextId() * 10 - random.nextLong(4) * 21;
      return new ChangeId(random.nextInt(3), 100 + number, cluster.wallMicros() / 1000, 0);
    }

    private void retry() {
      if (!answered.isEmpty()) {
        Map.Entry<Change, Outcome> earlier = requests.oneOf(answered);
        Change change = earlier.getKey();
        assertThat(shardOf(change.row()).write(change)).isEqualTo(earlier.getValue());
      }
    }

    private void get() {
      checkGet(requests.row(), requests.selection());
    }

    private void checkGet(byte[] row, Selection selection) {
      ResultRow found = shardOf(row).shard().get(row, selection, Integer.MAX_VALUE);
      assertThat(show(List.of(found)))
          .as("%s", selection)
          .isEqualTo(show(List.of(model.get(row, selection))));
    }

    private void scan(KeyRange range, Selection wanted) {
      scan(range, KeySelection.ALL, wanted);
      if (random.nextInt(3) == 0) {
        scan(range, requests.keys(), wanted);
      }
    }

    /** Pages through as a client does, with budgets that cut rows. */
    private void scan(KeyRange range, KeySelection keys, Selection wanted) {
      Selection selection = wanted.withAllColumns();

      List<ResultRow> rows = new ArrayList<>();
      RowPosition after = null;
      for (byte[] from = range.start(); from != null; ) {
        var scan =
            new ScanSpec(
                new KeyRange(from, range.end()),
                selection,
                after,
                random.nextInt(1, 9),
                random.nextInt(1, 900),
                false,
                false,
                keys);
        ResultPage page = shardOf(from).shard().scan(scan);
        assertThat(page.rows()).noneMatch(row -> row.cells().isEmpty());
        rows.addAll(page.rows());
        after = page.cut();
        from = page.resumeAt();
      }
      assertThat(show(rows)).isEqualTo(show(model.scan(range, keys, selection)));
      assertThat(show(scanCellByCell(range, keys, selection))).isEqualTo(show(rows));
      if (!range.isEmpty()) {
        assertThat(show(scanInReverse(range, keys, selection)))
            .isEqualTo(show(model.scan(range, keys, selection).reversed()));
      }
    }

    /** A row that is cut is read again, forward. */
    private List<ResultRow> scanInReverse(KeyRange range, KeySelection keys, Selection selection) {
      List<ResultRow> rows = new ArrayList<>();
      for (byte[] end = range.end(); end != null; ) {
        var scan =
            new ScanSpec(
                new KeyRange(range.start(), end),
                selection,
                null,
                1 + rows.size() % 7,
                1 + (500 + 397 * rows.size()) % 900,
                false,
                true,
                keys);
        ResultPage page =
            shards.stream()
                .filter(it -> scan.beginsIn(it.range()))
                .findAny()
                .orElseThrow()
                .shard()
                .scan(scan);
        end = page.resumeAt();
        if (page.cut() == null) {
          rows.addAll(page.rows());
        } else {
          byte[] key = page.rows().getFirst().key();
          rows.addAll(
              scanCellByCell(
                  new KeyRange(key, Arrays.copyOf(key, key.length + 1)), keys, selection));
        }
      }
      return rows;
    }

    private List<ResultRow> scanCellByCell(KeyRange range, KeySelection keys, Selection selection) {
      List<ResultRow> rows = new ArrayList<>();
      RowPosition after = null;
      for (byte[] from = range.start(); from != null; ) {
        var scan =
            new ScanSpec(
                new KeyRange(from, range.end()), selection, after, 1, 1, true, false, keys);
        ResultPage page = shardOf(from).shard().scan(scan);
        rows.addAll(page.rows());
        after = page.cut();
        from = page.resumeAt();
      }
      return rows;
    }

    private void split(int at) throws InterruptedException {
      byte[] key = requests.row();
      KeyRange range = shards.get(at).range();
      if (range.contains(key) && !Arrays.equals(key, range.start())) {
        ShardRecord parent = stop(shards.get(at));
        shards.set(at, open(parent.below(key)));
        shards.add(at + 1, open(parent.from(key)));
      }
    }

    private void merge(int at) throws InterruptedException {
      if (at + 1 < shards.size()) {
        shards.set(at, open(stop(shards.get(at)).mergeWith(stop(shards.remove(at + 1)))));
      }
    }

    private ShardRecord stop(HostedShard shard) throws InterruptedException {
      if (random.nextInt(3) == 0) {
        return shard.close();
      }
      Change lost = requests.change(newId());
      shard.shard().write(lost);
      return withRuns && random.nextInt(4) > 0 ? shard.die() : shard.crash();
    }

    private HostedShard open(ShardRecord record) {
      List<FileRef> files = new ArrayList<>(record.files());
      Collections.shuffle(files, random);
      cluster.replaceCache(random.nextBoolean() ? 0 : 1 << 20);
      long memory = random.nextBoolean() ? Long.MAX_VALUE : random.nextInt(4000);
      return cluster.open(new ShardRecord(record.range(), files, record.dead()), memory);
    }

    private HostedShard shardOf(byte[] row) {
      return shards.stream().filter(shard -> shard.range().contains(row)).findFirst().orElseThrow();
    }

    private static List<String> show(List<ResultRow> rows) {
      HexFormat hex = HexFormat.of();
      List<String> lines = new ArrayList<>();
      for (ResultRow row : rows) {
        for (ResultCell cell : row.cells()) {
          lines.add(
              String.join(
                  " ",
                  hex.formatHex(row.key()),
                  cell.column().family(),
                  hex.formatHex(cell.column().qualifier()),
                  Long.toString(cell.timestampMicros()),
                  hex.formatHex(cell.value())));
        }
      }
      return lines;
    }
  }
}
