package io.refloat.shard;

import static io.refloat.shard.fixture.Words.bytes;
import static io.refloat.shard.fixture.Words.delete;
import static io.refloat.shard.fixture.Words.put;

import io.refloat.environment.ClusterInstant;
import io.refloat.environment.Environment;
import io.refloat.shard.fixture.DeadEpoch;
import io.refloat.shard.fixture.HostedShard;
import io.refloat.shard.fixture.ShardRecord;
import io.refloat.shard.fixture.TestCluster;
import io.refloat.shard.fixture.Words;
import io.refloat.shard.memtable.LiveMemtable;
import io.refloat.shard.model.Change;
import io.refloat.shard.model.ChangeId;
import io.refloat.shard.model.Column;
import io.refloat.shard.model.Epoch;
import io.refloat.shard.model.KeyRange;
import io.refloat.shard.model.Mutation;
import io.refloat.shard.model.Schema;
import io.refloat.storage.StoragePath;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Rates on one thread, and heap, for edits of about 100 bytes. It asserts nothing, and runs only
 * when named; {@code journal/decisions/shard-replay.md} has the command and the figures.
 */
class ShardBenchmark {
  private static final int EDITS = 1_400_000;
  private static final int ROUNDS = 3;

  private enum Keys {
    /** Random rows. */
    HASHED,
    /** Long shared prefixes, a thousand rows, and a column for each point in time. */
    SERIES,
    /** Half of the edits go to ten cells. */
    HOT
  }

  private record Log(Epoch epoch, List<byte[]> edits) {}

  private final SplittableRandom random = new SplittableRandom(1);
  private long number;

  @Test
  void writeAndReplay() throws InterruptedException {
    for (Keys keys : Keys.values()) {
      for (int shards : List.of(28, 1)) {
        System.out.printf("%s keys, %d edits in %d shards%n", keys, EDITS, shards);
        measure(keys, shards);
      }
    }
  }

  private void measure(Keys keys, int shards) throws InterruptedException {
    var cluster = new TestCluster();
    long start = System.nanoTime();
    List<Log> logs =
        Stream.generate(() -> fill(cluster, keys, EDITS / shards)).limit(shards).toList();
    System.out.printf("  write: %d ns an edit%n", (System.nanoTime() - start) / EDITS);
    time(
        "insert into a live table",
        1,
        () -> logs.forEach(log -> log.edits().forEach(new LiveMemtable(log.epoch())::add)));
    List<ShardRecord> records =
        logs.stream()
            .map(log -> new DeadEpoch(log.epoch(), KeyRange.ALL, 0, List.of(), log.edits()))
            .map(dead -> new ShardRecord(KeyRange.ALL, List.of(), List.of(dead)))
            .toList();
    time("replay, sorted in bulk", ROUNDS, () -> records.forEach(cluster::open));

    List<HostedShard> heirs = records.stream().map(cluster::open).toList();
    start = System.nanoTime();
    for (HostedShard heir : heirs) {
      heir.flush();
    }
    long nanos = System.nanoTime() - start;
    long log =
        logs.stream().flatMap(it -> it.edits().stream()).mapToLong(edit -> edit.length).sum();
    long files = heirs.stream().mapToLong(heir -> heir.crash().files().getFirst().bytes()).sum();
    System.out.printf(
        "  flush: %d ns an edit; %d bytes an edit in the log, %d in files%n",
        nanos / EDITS, log / EDITS, files / EDITS);
  }

  @Test
  void heapOfAFullServer() {
    int shards = 400;
    int editsEach = 50_000;
    var cluster = new TestCluster();
    long empty = heapInUse();
    List<Shard> open = Stream.generate(() -> openUnlogged(cluster)).limit(shards).toList();
    long idle = heapInUse();
    for (Shard shard : open) {
      for (int i = 0; i < editsEach; i++) {
        shard.write(change(Keys.HASHED));
      }
    }
    long edits = (long) shards * editsEach;
    long measured = heapInUse() - idle;
    long counted = open.stream().mapToLong(shard -> shard.usage().memoryTableBytes()).sum();
    System.out.printf(
        "idle: %d bytes a shard%n%d edits: %d bytes of heap each, counted as %d%n",
        (idle - empty) / shards, edits, measured / edits, counted / edits);
  }

  @Test
  void aCellThatIsPutAndDeletedOverAndOver() {
    var cluster = new TestCluster();
    HostedShard shard = cluster.openEmpty();
    for (int i = 0; i < 100_000; i++) {
      shard.write("lock", put("g:holder", "someone"));
      shard.write("lock", delete("g:holder"));
    }
    long start = System.nanoTime();
    for (int i = 0; i < 1000; i++) {
      shard.read("lock");
    }
    System.out.printf(
        "get over 100,000 dead versions: %d us%n", (System.nanoTime() - start) / 1000 / 1000);
  }

  @Test
  void aRowThatIsPutAndDeletedThroughNowOverAndOver() {
    for (boolean hasFuture : List.of(false, true, false, true)) {
      HostedShard shard = new TestCluster().openEmpty();
      shard.write("other", Words.putAt("g:q", "v", hasFuture ? Long.MAX_VALUE : 0));
      for (int i = 0; i < 10_000; i++) {
        shard.write("lock", put("g:holder", "someone"));
        shard.write("lock", new Mutation.DeleteTimes(null, null, null));
      }
      long start = System.nanoTime();
      for (int i = 0; i < 1000; i++) {
        shard.read("lock");
      }
      System.out.printf(
          "get over 10,000 deletes, with a future cell %s: %d us%n",
          hasFuture, (System.nanoTime() - start) / 1000 / 1000);
    }
  }

  /** A shard whose edits are durable at once, and kept nowhere else. */
  private static Shard openUnlogged(TestCluster cluster) {
    var host =
        new ShardHost() {
          @Override
          public Schema schema() {
            return cluster.schema();
          }

          @Override
          public ClusterInstant now() {
            return ClusterInstant.at(Environment.system().wallMicros());
          }

          @Override
          public ClusterInstant agreed() {
            return now();
          }

          @Override
          public StoragePath newFilePath() {
            return new StoragePath("sorted/" + cluster.nextId());
          }

          @Override
          public void log(Edit edit) {
            edit.apply();
          }

          @Override
          public void filesChanged(FileChange change) {}
        };
    var opening = new OpenSpec(new Epoch(cluster.nextId()), KeyRange.ALL, List.of(), List.of(), 0);
    return Shard.open(cluster.context(), opening, host, () -> false);
  }

  private Log fill(TestCluster cluster, Keys keys, int edits) {
    HostedShard shard = cluster.openEmpty();
    for (int i = 0; i < edits; i++) {
      shard.write(change(keys));
    }
    return new Log(shard.epoch(), shard.log());
  }

  private Change change(Keys keys) {
    String hashed = HexFormat.of().toHexDigits(random.nextLong());
    String row =
        switch (keys) {
          case HASHED -> hashed;
          case SERIES -> "cpu.user/eu-west/host-" + random.nextInt(1000);
          case HOT -> random.nextBoolean() ? hashed : "hot-row-number-" + random.nextInt(10);
        };
    String qualifier = keys == Keys.SERIES ? Long.toString(100_000_000 + number) : "value";
    var value = new byte[keys == Keys.SERIES ? 24 : 36];
    random.nextBytes(value);
    number++;
    var id =
        new ChangeId(
            random.nextInt(16),
            number,
            TestCluster.START_MICROS / 1000,
            Math.max(0, number - 5000));
    var put = new Mutation.Put(new Column("f", bytes(qualifier)), value, OptionalLong.empty());
    return new Change(id, bytes(row), null, List.of(put));
  }

  private static void time(String what, int count, Runnable work) {
    List<Long> rounds = new ArrayList<>();
    for (int round = 0; round < count; round++) {
      long start = System.nanoTime();
      work.run();
      rounds.add((System.nanoTime() - start) / EDITS);
    }
    System.out.printf("  %s: %s ns an edit%n", what, rounds);
  }

  private static long heapInUse() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
