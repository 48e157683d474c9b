package io.refloat.shard;

import static io.refloat.shard.fixture.Words.bytes;

import io.refloat.shard.budget.MemoryBudget;
import io.refloat.shard.budget.MemoryMeter;
import io.refloat.shard.file.ReadScope;
import io.refloat.shard.fixture.HostedShard;
import io.refloat.shard.fixture.TestCluster;
import io.refloat.shard.model.Change;
import io.refloat.shard.model.ChangeId;
import io.refloat.shard.model.Column;
import io.refloat.shard.model.KeyRange;
import io.refloat.shard.model.Mutation;
import io.refloat.shard.model.ResultRow;
import io.refloat.shard.model.ScanSpec;
import io.refloat.shard.model.Selection;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * The thread's CPU time for gets and short scans of cached rows, by where those rows lie. It checks
 * every answer, and runs only when named; {@code journal/decisions/reading-many-runs.md} has the
 * command and the figures.
 */
class ReadsBenchmark {
  private static final int SHARDS = 32;
  private static final int ROWS = 200_000;
  private static final int SCAN_ROWS = 50;
  private static final int ROUNDS = Integer.getInteger("refloat.rounds", 5);

  /** Whether runs are merged between two rounds, as a server would do meanwhile. */
  private static final boolean MERGES = !Boolean.getBoolean("refloat.keepRuns");

  private static final List<Layout> LAYOUTS =
      List.of(
          new Layout("ONE_FILE", List.of(1.0), 0),
          new Layout("RUNS", List.of(), 10),
          new Layout("FILES_AND_RUNS", List.of(0.55, 0.22, 0.08, 0.03, 0.01, 0.01), 30));

  private final SplittableRandom random = new SplittableRandom(1);

  /** The parts of the rows that are in each file, and then how often the rest is sealed. */
  private record Layout(String name, List<Double> files, int seals) {}

  @Test
  void getsAndScans() throws InterruptedException {
    for (Layout layout : LAYOUTS) {
      measure(layout);
    }
  }

  private void measure(Layout layout) throws InterruptedException {
    var cluster = new TestCluster();
    cluster.replaceCache(256 << 20);
    List<HostedShard> shards = Stream.generate(cluster::openEmpty).limit(SHARDS).toList();
    fill(cluster, shards, layout);
    shards.forEach(it -> it.shard().scan(scanFrom(new byte[0], ROWS)));
    var gets = new ArrayList<Long>();
    var scans = new ArrayList<Long>();
    MemoryBudget budget = shards.getFirst().budget();
    for (int round = 0; round < ROUNDS; round++) {
      for (HostedShard shard : shards) {
        if (MERGES) {
          shard.mergeRuns();
        }
      }
      gets.add(time(200_000, row -> get(shards.get(row % SHARDS).shard(), row, budget)));
      scans.add(time(20_000, row -> scan(shards.get(row % SHARDS).shard(), row, budget)));
    }
    System.out.printf(
        "%s: ns a get %s, a scan of %d rows %s%n", layout.name, gets, SCAN_ROWS, scans);
  }

  private static void fill(TestCluster cluster, List<HostedShard> shards, Layout layout)
      throws InterruptedException {
    int row = 0;
    for (double part : layout.files) {
      row = write(cluster, shards, row, (int) (part * ROWS));
      for (HostedShard shard : shards) {
        shard.flush();
      }
    }
    for (int left = layout.seals; left > 0; left--) {
      row = write(cluster, shards, row, (ROWS - row) / left);
      for (HostedShard shard : shards) {
        shard.seal();
        shard.mergeRuns();
      }
    }
  }

  private static int write(TestCluster cluster, List<HostedShard> shards, int from, int count) {
    for (int row = from; row < from + count; row++) {
      var value = new byte[180];
      new SplittableRandom(row).nextBytes(value);
      ByteBuffer.wrap(value).putInt(row);
      var put = new Mutation.Put(new Column("g", bytes("q")), value, OptionalLong.empty());
      var id = new ChangeId(1, row + 1, cluster.wallMicros() / 1000, row);
      shards.get(row % SHARDS).write(new Change(id, key(row), null, List.of(put)));
    }
    return from + count;
  }

  private static void get(Shard shard, int row, MemoryBudget budget) {
    try (var meter = MemoryMeter.unlimited(budget, MemoryBudget.Use.READ)) {
      ReadScope scope = ReadScope.immediate(meter);
      check(shard.get(key(row), Selection.NEWEST, 1 << 20, scope), row);
    } catch (ReadScope.WouldWaitException _) {
      check(shard.get(key(row), Selection.NEWEST, 1 << 20), row); // its filter was not cached yet
    }
  }

  private static void scan(Shard shard, int row, MemoryBudget budget) {
    try (var meter = MemoryMeter.unlimited(budget, MemoryBudget.Use.READ)) {
      List<ResultRow> rows =
          shard.scan(scanFrom(key(row), SCAN_ROWS), ReadScope.immediate(meter)).rows();
      check(rows.getFirst(), row);
      for (int i = 1; i < rows.size(); i++) {
        byte[] key = rows.get(i).key();
        check(rows.get(i), ByteBuffer.wrap(key).getInt(12));
        if (Arrays.compareUnsigned(rows.get(i - 1).key(), key) >= 0) {
          throw new AssertionError("rows are out of order");
        }
      }
    }
  }

  private static ScanSpec scanFrom(byte[] key, int rows) {
    return new ScanSpec(new KeyRange(key, new byte[0]), Selection.NEWEST, null, rows, 8 << 20);
  }

  private static void check(ResultRow found, int row) {
    if (ByteBuffer.wrap(found.cells().getFirst().value()).getInt() != row) {
      throw new AssertionError("row " + row + " has another's value");
    }
  }

  private static byte[] key(int row) {
    ByteBuffer key = ByteBuffer.allocate(16).putInt(row % SHARDS);
    return key.putLong(row * 0x9E3779B97F4A7C15L).putInt(row).array();
  }

  /** Half of the reads go to a hundredth of the rows. */
  private long time(int count, IntConsumer read) {
    long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    for (int i = 0; i < count; i++) {
      read.accept(random.nextBoolean() ? random.nextInt(ROWS) : 101 * random.nextInt(ROWS / 101));
    }
    return (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start) / count;
  }
}
