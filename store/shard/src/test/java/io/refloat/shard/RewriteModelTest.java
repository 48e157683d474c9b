package io.refloat.shard;

import static io.refloat.shard.fixture.Words.bytes;
import static io.refloat.shard.fixture.Words.column;
import static io.refloat.shard.fixture.Words.putAt;
import static io.refloat.shard.fixture.Words.show;
import static io.refloat.shard.fixture.Words.text;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.shard.fixture.HostedShard;
import io.refloat.shard.fixture.NaiveTable;
import io.refloat.shard.fixture.ShardRecord;
import io.refloat.shard.fixture.TestCluster;
import io.refloat.shard.fixture.VersionLimits;
import io.refloat.shard.model.Change;
import io.refloat.shard.model.ChangeId;
import io.refloat.shard.model.FamilySpec;
import io.refloat.shard.model.FileRef;
import io.refloat.shard.model.KeyRange;
import io.refloat.shard.model.Mutation;
import io.refloat.shard.model.Outcome;
import io.refloat.shard.model.ResultCell;
import io.refloat.shard.model.Selection;
import io.refloat.shard.model.TimeRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * No rewrite changes which versions a read returns. Where {@link ModelTest} has every kind of
 * request, this has few cells, so that deletes by time and changes of a limit often meet
 * compactions of some files, handovers, merges, undos and writers that overlap.
 */
class RewriteModelTest {
  private static final int STEPS = 150;
  private static final int SEEDS_PER_CASE = 10;
  private static final int TIMESTAMPS = 6;
  private static final List<String> ROWS = List.of("a", "b", "c");
  private static final Selection VERSIONS = new Selection(List.of("f"), List.of(), 100, 0, 0, 0);

  /** Their cells give files the sizes and the garbage by which compactions choose among them. */
  private static final FamilySpec BRIEF = new FamilySpec(2, "brief", 1, 1_000_000);

  private static final FamilySpec LASTING = new FamilySpec(3, "lasting", 1, 0);

  static LongStream firstSeeds() {
    long first = Long.getLong("refloat.firstSeed", 0);
    return LongStream.range(0, Long.getLong("refloat.seeds", 300) / SEEDS_PER_CASE)
        .map(it -> first + it * SEEDS_PER_CASE);
  }

  @ParameterizedTest
  @MethodSource("firstSeeds")
  void shardsKeepTheVersionsThatANaiveTableDoes(long first) throws InterruptedException {
    for (long seed = first; seed < first + SEEDS_PER_CASE; seed++) {
      new Trial(seed).run();
    }
  }

  /** What a range delete has set aside. */
  private record Away(ShardRecord rows, NaiveTable model, VersionLimits limits) {}

  private record Sent(Change change, CompletableFuture<Outcome> outcome, long picked) {}

  private static final class Trial {
    private final long seed;
    private final RandomGenerator random;
    private final TestCluster cluster;
    private final NaiveTable model;
    private final List<HostedShard> shards = new ArrayList<>();
    private List<Change> lastDeletes = List.of();
    private VersionLimits limits = new VersionLimits(TIMESTAMPS + 1);
    private @Nullable Away away;

    /** Where it is low, files pile up, and a compaction takes some from among them. */
    private final int compactionsPercent;

    private final int deletesPercent;

    Trial(long seed) {
      this.seed = seed;
      random = new SplittableRandom(seed);
      cluster = new TestCluster(new ShardSettings(16 << random.nextInt(4), 1 << 20, 1_000));
      model = new NaiveTable(cluster);
      compactionsPercent = random.nextInt(10, 101);
      deletesPercent = random.nextInt(50);
      adopt(limits);
      shards.add(cluster.openEmpty());
    }

    void run() throws InterruptedException {
      for (int step = 0; step < STEPS; step++) {
        int at = random.nextInt(shards.size());
        switch (random.nextInt(12)) {
          case 0, 1, 2, 3 -> write(shards.get(at), changes(shards.get(at).range()));
          case 4, 5 -> flush(shards.get(at));
          case 6 -> disturbRuns(shards.get(at));
          case 7 -> changeLimit();
          case 8 -> compactMaybe(shards.get(at));
          default -> {
            reshape(at);
            check(step);
            hurryNewOwner(shards.get(Math.min(at, shards.size() - 1)));
          }
        }
        check(step);
      }
    }

    /** A shard knows least about its deletes just after it has opened, so much happens then. */
    private void hurryNewOwner(HostedShard shard) throws InterruptedException {
      if (random.nextBoolean()) {
        changeLimit();
      }
      if (random.nextBoolean()) {
        write(shard, lastDeletesAgain(shard.range()));
        flush(shard);
      }
      compactMaybe(shard);
    }

    private void check(int step) {
      for (String key : ROWS) {
        byte[] row = bytes(key);
        assertThat(show(shardOf(row).shard().get(row, VERSIONS, Integer.MAX_VALUE)))
            .as("row %s after step %d of seed %d", key, step, seed)
            .isEqualTo(show(model.get(row, VERSIONS)));
      }
    }

    private void write(HostedShard shard, List<Change> changes) {
      List<Sent> inFlight = send(shard, changes);
      shard.sync();
      for (Sent sent : inFlight) {
        assertThat(sent.outcome()).isCompletedWithValue(model.apply(sent.change(), sent.picked()));
      }
    }

    /** Each change builds on those before it, which are not yet durable. */
    private List<Sent> send(HostedShard shard, List<Change> changes) {
      List<Sent> inFlight = new ArrayList<>();
      for (Change change : changes) {
        inFlight.add(new Sent(change, shard.shard().write(change), shard.lastPickedTimestamp()));
      }
      return inFlight;
    }

    private List<Change> changes(KeyRange range) {
      return ofSomeWriters(range, () -> random.nextInt(100) < deletesPercent ? delete() : puts());
    }

    private List<Change> deletes(KeyRange range) {
      lastDeletes = ofSomeWriters(range, this::delete);
      return lastDeletes;
    }

    private List<Change> lastDeletesAgain(KeyRange range) {
      return lastDeletes.stream()
          .filter(it -> range.contains(it.row()))
          .map(it -> change(it.row(), it.mutations()))
          .toList();
    }

    private List<Change> ofSomeWriters(KeyRange range, Supplier<List<Mutation>> mutations) {
      return Stream.generate(() -> change(rowIn(range), mutations.get()))
          .limit(random.nextInt(1, 4))
          .toList();
    }

    private Change change(byte[] row, List<Mutation> mutations) {
      long writer = random.nextInt(10, 14);
      var id = new ChangeId(writer, cluster.nextId(), cluster.wallMicros() / 1000, 0);
      return new Change(id, row, null, mutations);
    }

    private List<Mutation> puts() {
      long value = cluster.nextId();
      return random
          .longs(random.nextInt(1, 5), 0, TIMESTAMPS)
          .mapToObj(it -> putAt("f:q", value + "@" + it, it))
          .toList();
    }

    private List<Mutation> delete() {
      long first = random.nextLong(TIMESTAMPS);
      var times = new TimeRange(first, random.nextLong(first, TIMESTAMPS));
      return List.of(
          switch (random.nextInt(12)) {
            case 0 -> new Mutation.DeleteColumn(column("f:q"));
            case 1 -> new Mutation.DeleteTimes(null, null, times);
            case 2 -> new Mutation.DeleteTimes("f", null, times);
            case 3, 4, 5 -> new Mutation.DeleteNewest(column("f:q"));
            default -> new Mutation.DeleteTimes("f", bytes("q"), times);
          });
    }

    private void flush(HostedShard shard) throws InterruptedException {
      var noise = new byte[1 << random.nextInt(13)];
      random.nextBytes(noise);
      String column = (random.nextBoolean() ? BRIEF : LASTING).name() + ":" + cluster.nextId();
      // The row is nobody else's, and comes right after one that the shard has.
      String row = text(rowIn(shard.range())) + "-";
      shard.write(row, new Mutation.Put(column(column), noise, OptionalLong.empty()));
      shard.flush();
    }

    private void disturbRuns(HostedShard shard) throws InterruptedException {
      switch (random.nextInt(4)) {
        case 0 -> shard.shard().beginSeal();
        case 1 -> shard.mergeRuns();
        default -> shard.splitAhead();
      }
    }

    private void changeLimit() {
      model.trim("f");
      boolean raises = limits.most() == 1 || random.nextInt(6) == 0;
      adopt(limits.changedTo(random.nextInt(1, raises ? TIMESTAMPS + 2 : limits.most())));
    }

    private void adopt(VersionLimits next) {
      limits = next;
      cluster.alter(limits.of(1, "f"), BRIEF, LASTING);
    }

    private void compactMaybe(HostedShard shard) throws InterruptedException {
      if (random.nextInt(100) >= compactionsPercent) {
        return;
      }
      cluster.moveClock(random.nextInt(3) * BRIEF.maxAgeMicros());
      BooleanSupplier asItBegins =
          () -> {
            interfereMaybe(shard, 4);
            return false;
          };
      LongConsumer asItWrites = _ -> interfereMaybe(shard, 40);
      switch (random.nextInt(12)) {
        case 0 -> shard.shard().compactAll(asItBegins, asItWrites);
        case 1 -> shard.shard().sweep(2 * BRIEF.maxAgeMicros(), asItBegins, asItWrites);
        case 2 -> shard.shard().shedGarbage(asItBegins, asItWrites);
        case 3, 4 -> shard.shard().compactBySize(asItBegins, asItWrites);
        default -> shard.shard().compact(asItBegins, asItWrites);
      }
    }

    private void interfereMaybe(HostedShard shard, int oneIn) {
      if (random.nextInt(oneIn) == 0) {
        write(shard, changes(shard.range()));
        if (random.nextBoolean()) {
          changeLimit();
        }
      }
    }

    private void reshape(int at) throws InterruptedException {
      switch (random.nextInt(12)) {
        case 0, 1, 2 -> split(at, ROWS.get(random.nextInt(1, ROWS.size())));
        case 3, 4 -> merge(at);
        case 5 -> load(at);
        case 6, 7, 8 -> deleteRangeOrUndo();
        default -> shards.set(at, open(stop(shards.get(at))));
      }
    }

    private void split(int at, String key) throws InterruptedException {
      KeyRange range = shards.get(at).range();
      if (range.contains(bytes(key)) && !Arrays.equals(bytes(key), range.start())) {
        ShardRecord parent = stop(shards.get(at));
        shards.set(at, open(parent.below(bytes(key))));
        shards.add(at + 1, open(parent.from(bytes(key))));
      }
    }

    private void merge(int at) throws InterruptedException {
      if (at + 1 < shards.size()) {
        shards.set(at, open(stop(shards.get(at)).mergeWith(stop(shards.remove(at + 1)))));
      }
    }

    /** The loaded file is later than the edits that are handed over. */
    private void load(int at) throws InterruptedException {
      ShardRecord record = stop(shards.get(at));
      byte[] row = rowIn(record.range());
      var cell = new ResultCell(column("f:q"), random.nextLong(TIMESTAMPS), bytes("loaded"));
      List<FileRef> files = new ArrayList<>(record.files());
      files.add(cluster.load(row, 1, bytes("q"), cell.timestampMicros(), cell.value()));
      shards.set(at, open(new ShardRecord(record.range(), files, record.dead())));
      model.load(row, cell);
    }

    private void deleteRangeOrUndo() throws InterruptedException {
      Away back = away;
      if (back != null) {
        swap(back.rows(), limits.withReturned(back.rows().range(), back.limits()));
        model.overlay(back.rows().range(), back.model());
        away = null;
        return;
      }
      int first = random.nextInt(ROWS.size());
      String last = ROWS.get(random.nextInt(first, ROWS.size()));
      var range = new KeyRange(bytes(ROWS.get(first)), bytes(last + "."));
      ShardRecord taken = swap(new ShardRecord(range, List.of(), List.of()), limits);
      model.trim("f");
      away = new Away(taken, model.copy(), limits);
      model.overlay(range, new NaiveTable(cluster));
    }

    /** Returns what the shards had in the range until then. */
    private ShardRecord swap(ShardRecord rows, VersionLimits next) throws InterruptedException {
      adopt(next);
      var taken = new ShardRecord(rows.range(), List.of(), List.of());
      for (int at = 0; at < shards.size(); at++) {
        if (shards.get(at).range().overlaps(rows.range())) {
          ShardRecord record = stop(shards.get(at));
          taken = taken.overlaidWith(record);
          shards.set(at, open(record.overlaidWith(rows)));
        }
      }
      return taken;
    }

    /** A handover flushes first, and passes on what comes later. What is in flight is lost. */
    private ShardRecord stop(HostedShard shard) throws InterruptedException {
      if (random.nextInt(4) > 0) {
        flush(shard);
      }
      switch (random.nextInt(5)) {
        case 0, 1 -> write(shard, deletes(shard.range()));
        case 2 -> write(shard, changes(shard.range()));
        default -> send(shard, changes(shard.range()));
      }
      return random.nextBoolean() ? shard.die() : shard.crash();
    }

    private HostedShard open(ShardRecord record) {
      return cluster.open(record, random.nextInt(4) > 0 ? Long.MAX_VALUE : random.nextInt(2_000));
    }

    private byte[] rowIn(KeyRange range) {
      List<byte[]> rows = ROWS.stream().map(it -> bytes(it)).filter(range::contains).toList();
      return rows.get(random.nextInt(rows.size()));
    }

    private HostedShard shardOf(byte[] row) {
      return shards.stream().filter(it -> it.range().contains(row)).findFirst().orElseThrow();
    }
  }
}
