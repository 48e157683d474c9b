package io.refloat.shard;

import static io.refloat.shard.fixture.Words.bytes;

import io.refloat.shard.fixture.DeadEpoch;
import io.refloat.shard.fixture.HostedShard;
import io.refloat.shard.fixture.ShardRecord;
import io.refloat.shard.fixture.TestCluster;
import io.refloat.shard.model.Change;
import io.refloat.shard.model.ChangeId;
import io.refloat.shard.model.Column;
import io.refloat.shard.model.KeyRange;
import io.refloat.shard.model.Mutation;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * One server's shards, sealed after each 8 MB of log: the thread's CPU time for each edit in each
 * stage, the collector's left out. It asserts nothing, and runs only when named; {@code
 * journal/decisions/shard-runs.md} has the command and the figures.
 */
class RunsBenchmark {
  private static final int SHARDS = 400;
  private static final int ROUNDS = 32;
  private static final int ROUND_BYTES = 8 << 20;
  private static final int EDIT_OVERHEAD = 44;

  /** One client's 32 batches of 1,000 are under way at once, and overtake each other. */
  private static final int BATCH = 1000;

  private static final int BATCHES_AT_ONCE = 32;

  private final SplittableRandom random = new SplittableRandom(1);
  private final TestCluster cluster = new TestCluster();
  private final Map<String, Long> nanos = new LinkedHashMap<>();
  private long edits;

  private interface Stage {
    void run(int shard) throws InterruptedException;
  }

  private record Addressed(int shard, Change change) {}

  @Test
  void stages() throws InterruptedException {
    int rowBytes = Integer.getInteger("refloat.rowBytes", 64);
    List<HostedShard> shards = Stream.generate(cluster::openEmpty).limit(SHARDS).toList();
    for (int round = 0; round < ROUNDS; round++) {
      for (int i = 0; i < ROUND_BYTES / (rowBytes + EDIT_OVERHEAD) / BATCH; i++) {
        List<Addressed> batch = Stream.generate(() -> next(rowBytes)).limit(BATCH).toList();
        time("write", BATCH, n -> shards.get(batch.get(n).shard()).write(batch.get(n).change()));
      }
      time("seal", SHARDS, n -> shards.get(n).seal());
      time("merge", SHARDS, n -> shards.get(n).mergeRuns());
    }
    long heap = shards.stream().mapToLong(it -> it.shard().usage().memoryTableBytes()).sum();
    long log = shards.stream().flatMap(it -> it.log().stream()).mapToLong(e -> e.length).sum();
    time("flush", SHARDS, n -> shards.get(n).flush());
    List<ShardRecord> unsplit = shards.stream().map(RunsBenchmark::wholeLog).toList();
    time("replay", SHARDS, n -> cluster.open(unsplit.get(n)));
    System.out.printf("%d edits of %d bytes, %d in runs;", edits, log / edits, heap / edits);
    nanos.forEach((stage, spent) -> System.out.printf(" %s %d", stage, spent / edits));
    System.out.println(" ns an edit");
  }

  private static ShardRecord wholeLog(HostedShard shard) {
    List<byte[]> buffers = new ArrayList<>();
    List<byte[]> log = shard.log();
    for (int from = 0; from < log.size(); from += BATCH) {
      var joined = DeadEpoch.join(log.subList(from, Math.min(log.size(), from + BATCH)));
      buffers.add(new byte[joined.remaining()]);
      joined.get(buffers.getLast());
    }
    var dead = new DeadEpoch(shard.epoch(), KeyRange.ALL, 0, List.of(), buffers);
    return new ShardRecord(KeyRange.ALL, List.of(), List.of(dead));
  }

  /** Shards are chosen about as by Zipf's law, and the rows of one share their first bytes. */
  private Addressed next(int rowBytes) {
    int shard = (int) Math.pow(SHARDS + 1, random.nextDouble()) - 1;
    String row = HexFormat.of().toHexDigits(((long) shard << 50) | random.nextLong(1L << 50));
    var value = new byte[rowBytes - row.length()];
    random.nextBytes(value);
    long batch = edits / BATCH;
    long number = (batch ^ 21) * BATCH + edits++ % BATCH;
    long finishedBelow = (batch - batch % BATCHES_AT_ONCE) * BATCH;
    var id = new ChangeId(1, number, cluster.wallMicros() / 1000, finishedBelow);
    var put = new Mutation.Put(new Column("f", bytes("x")), value, OptionalLong.empty());
    return new Addressed(shard, new Change(id, bytes(row), null, List.of(put)));
  }

  private void time(String name, int count, Stage stage) throws InterruptedException {
    long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    for (int n = 0; n < count; n++) {
      stage.run(n);
    }
    long spent = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start;
    nanos.merge(name, spent, Long::sum);
  }
}
