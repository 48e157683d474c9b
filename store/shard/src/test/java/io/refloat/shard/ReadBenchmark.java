package io.refloat.shard;

import static io.refloat.shard.fixture.Words.bytes;

import io.refloat.shard.fixture.HostedShard;
import io.refloat.shard.fixture.ShardRecord;
import io.refloat.shard.fixture.TestCluster;
import io.refloat.shard.model.Change;
import io.refloat.shard.model.ChangeId;
import io.refloat.shard.model.Column;
import io.refloat.shard.model.ColumnPredicate;
import io.refloat.shard.model.ColumnPredicate.Comparison;
import io.refloat.shard.model.KeyRange;
import io.refloat.shard.model.KeySelection;
import io.refloat.shard.model.Mutation;
import io.refloat.shard.model.ScanSpec;
import io.refloat.shard.model.Selection;
import io.refloat.shard.model.TimeRange;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/**
 * Processor time of reads and rewrites of one shard's files, on one thread, the best of several
 * rounds. It runs only when named; {@code journal/decisions/column-blocks.md} has the figures.
 */
class ReadBenchmark {
  private static final int CELLS = 720_000;
  private static final int ROUNDS = 7;
  private static final long STEP_MICROS = 10_000_000;

  private enum Rows {
    ONE_POINT(1, 0),
    ONE_RANDOM_CELL(1, 100),
    TEN_RANDOM_CELLS(10, 100),
    SERIES(360, 0);

    final int columns;
    final int valueBytes;

    Rows(int columns, int valueBytes) {
      this.columns = columns;
      this.valueBytes = valueBytes;
    }
  }

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void getsScansAndCompactions() throws Exception {
    for (Rows rows : Rows.values()) {
      var cluster = new TestCluster();
      ShardRecord files = fill(cluster, rows);
      int count = CELLS / rows.columns;
      int gets = 200_000 / rows.columns;
      var last =
          new Selection(
              List.of(),
              List.of(),
              1,
              TestCluster.START_MICROS + rows.columns * 11L / 12 * STEP_MICROS,
              0,
              0);
      var one = new Selection(List.of(), List.of(columnAt(rows.columns / 2)), 1, 0, 0, 0);
      cluster.replaceCache(1 << 30);
      Shard warm = cluster.open(files).shard();
      time(rows + ": scan, a cell", CELLS, () -> scan(warm, Selection.NEWEST));
      time(rows + ": scan in reverse, a cell", CELLS, () -> scanInReverse(warm));
      time(rows + ": scan of the last twelfth, a stored cell", CELLS, () -> scan(warm, last));
      time(
          rows + ": scan in which no row passes a test, a stored cell",
          CELLS,
          () -> scan(warm, passing(rows, Comparison.EQUAL)));
      time(
          rows + ": scan in which all pass, a cell",
          CELLS,
          () -> scan(warm, passing(rows, Comparison.NOT_EQUAL)));
      time(rows + ": get", gets, () -> get(warm, gets, count, Selection.NEWEST));
      time(rows + ": get of a column", 100_000, () -> get(warm, 100_000, count, one));
      cluster.replaceCache(files.files().getFirst().bytes() / 20);
      Shard cold = cluster.open(files).shard();
      time(rows + ": cold get of a column", 20_000, () -> get(cold, 20_000, count, one));
      time(
          rows + ": compaction, a cell",
          CELLS,
          () -> {
            HostedShard shard = cluster.open(files);
            shard.shard().compactAll(() -> false, _ -> {});
            shard.changes().forEach(it -> cluster.storage().delete(it.added().getFirst().path()));
          });
    }
  }

  private static Selection passing(Rows rows, Comparison comparison) {
    return Selection.NEWEST.inRowsPassing(
        List.of(
            new ColumnPredicate(
                columnAt(rows.columns / 2), comparison, bytes("none"), TimeRange.ALL, false)));
  }

  private ShardRecord fill(TestCluster cluster, Rows rows) throws InterruptedException {
    HostedShard shard = cluster.openEmpty();
    for (int row = 0; row < CELLS / rows.columns; row++) {
      var puts = new ArrayList<Mutation>();
      long counter = random.nextInt(1 << 30);
      for (int at = 0; at < rows.columns; at++) {
        var value = new byte[rows.valueBytes];
        random.nextBytes(value);
        counter += random.nextInt(1000);
        puts.add(
            new Mutation.Put(
                columnAt(at),
                value.length > 0 ? value : ByteBuffer.allocate(Long.BYTES).putLong(counter).array(),
                OptionalLong.of(TestCluster.START_MICROS + at * STEP_MICROS)));
      }
      shard.write(
          new Change(
              new ChangeId(1, row, TestCluster.START_MICROS / 1000, row), keyOf(row), null, puts));
    }
    shard.flush();
    shard.shard().compactAll(() -> false, _ -> {});
    return shard.close();
  }

  private void get(Shard shard, int gets, int rows, Selection selection) {
    for (int i = 0; i < gets; i++) {
      if (shard.get(keyOf(random.nextInt(rows)), selection, 1 << 20).cells().isEmpty()) {
        throw new AssertionError("a row is missing");
      }
    }
  }

  private static void scan(Shard shard, Selection selection) {
    for (byte[] from = {}; from != null; ) {
      from =
          shard
              .scan(new ScanSpec(new KeyRange(from, new byte[0]), selection, null, 1000, 1 << 20))
              .resumeAt();
    }
  }

  private static void scanInReverse(Shard shard) {
    for (byte[] end = {}; end != null; ) {
      var left = new KeyRange(new byte[0], end);
      end =
          shard
              .scan(
                  new ScanSpec(
                      left, Selection.NEWEST, null, 1000, 1 << 20, true, true, KeySelection.ALL))
              .resumeAt();
    }
  }

  private static Column columnAt(int number) {
    return new Column(
        "f", ByteBuffer.allocate(Short.BYTES).putShort((short) (number * 160)).array());
  }

  private static byte[] keyOf(int row) {
    return bytes("user" + HexFormat.of().toHexDigits(row * 0x9E3779B97F4A7C15L));
  }

  private interface Work {
    void run() throws InterruptedException;
  }

  private static void time(String what, int count, Work work) throws InterruptedException {
    long best = Long.MAX_VALUE;
    for (int round = 0; round < ROUNDS; round++) {
      long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      work.run();
      best = Math.min(best, ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start);
    }
    System.out.printf("%s: %d ns%n", what, best / count);
  }
}
