package io.refloat.shard;

import static io.refloat.shard.fixture.Words.bytes;
import static io.refloat.shard.fixture.Words.column;
import static io.refloat.shard.fixture.Words.delete;
import static io.refloat.shard.fixture.Words.put;
import static io.refloat.shard.fixture.Words.putAt;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.environment.ClusterInstant;
import io.refloat.shard.budget.MemoryBudget.Use;
import io.refloat.shard.budget.MemoryMeter;
import io.refloat.shard.cells.MergedCursor;
import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.compaction.CompactionFilter;
import io.refloat.shard.compaction.CompactionScope;
import io.refloat.shard.expiry.Horizons;
import io.refloat.shard.file.BlockCache;
import io.refloat.shard.file.ReadScope;
import io.refloat.shard.file.SortedFile;
import io.refloat.shard.fixture.Background;
import io.refloat.shard.fixture.HostedShard;
import io.refloat.shard.fixture.ShardRecord;
import io.refloat.shard.fixture.TestCluster;
import io.refloat.shard.model.Change;
import io.refloat.shard.model.ChangeId;
import io.refloat.shard.model.Column;
import io.refloat.shard.model.FamilySpec;
import io.refloat.shard.model.FileRef;
import io.refloat.shard.model.Mutation;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CompactionTest {
  private final TestCluster cluster = new TestCluster();
  private final HostedShard shard = cluster.openEmpty();

  private static Mutation bulk(String column, int bytes, long seed) {
    var value = new byte[bytes];
    new Random(seed).nextBytes(value);
    return new Mutation.Put(column(column), value, OptionalLong.empty());
  }

  private void flush(String row, Mutation... mutations) throws InterruptedException {
    shard.write(row, mutations);
    shard.flush();
  }

  @Test
  void whatIsDeletedExpiredReplacedOrDroppedLeavesTheFiles() throws InterruptedException {
    var brief = new FamilySpec(5, "brief", 1, 1000);
    cluster.alter(TestCluster.F, TestCluster.G, brief, new FamilySpec(6, "doomed", 1, 0));
    flush(
        "r",
        bulk("f:a", 5000, 1),
        bulk("g:a", 5000, 2),
        bulk("brief:a", 5000, 3),
        bulk("doomed:a", 5000, 4));
    flush("r", delete("f:a"), put("g:a", "kept"));
    cluster.alter(TestCluster.F, TestCluster.G, brief);
    cluster.moveClock(2000);

    shard.compact();

    assertThat(shard.read("r")).containsExactly("g:a=kept");
    assertThat(shard.crash().files()).singleElement().matches(file -> file.bytes() < 500);
  }

  @Test
  void aTombstoneStaysWhileAnOlderFileIsLeftOut() throws InterruptedException {
    IntStream.range(0, 16).forEach(i -> shard.write("kept " + i, bulk("f:large", 1 << 16, i)));
    flush("r", put("f:a", "deleted"));
    flush("r", new Mutation.DeleteRow());

    shard.compact();

    assertThat(shard.changes().getLast().removed())
        .doesNotContainAnyElementsOf(shard.changes().getFirst().added());
    assertThat(shard.read("r")).isEmpty();
  }

  @Test
  void filesDoNotPileUpThoughNoLongCompactionEverEnds() throws InterruptedException {
    for (int large = 0; large < 2; large++) {
      for (int row = 0; row < 5_000; row++) {
        shard.write("row" + row, bulk("f:" + large, 100, 10_000L * large + row));
      }
      shard.flush();
    }

    for (int round = 0; round < 80; round++) {
      flush("r", put("f:a", "small"));
      var looks = new AtomicInteger();
      try {
        shard.shard().compact(() -> looks.incrementAndGet() > 10);
      } catch (CancellationException moved) {
        assertThat(looks).hasValue(11);
      }
    }

    assertThat(shard.shard().usage().files()).isLessThan(14);
  }

  /** After a merge, the files chosen by age need not be an unbroken stretch of any one row. */
  @Test
  void versionsAreNotCountedPastATombstoneThatIsLeftOut() throws InterruptedException {
    flush("r", putAt("g:a", "deleted", 9));
    flush("r", delete("g:a"));
    flush("r", putAt("g:a", "live", 1));
    List<SortedFile> files =
        shard.crash().files().stream()
            .map(ref -> SortedFile.open(cluster.storage(), new BlockCache(0), ref))
            .toList();

    assertThat(CompactionScope.of(List.of(files.get(0), files.get(2)), files))
        .isEqualTo(CompactionScope.SCATTERED);
    assertThat(CompactionScope.of(files.subList(1, 3), files)).isEqualTo(CompactionScope.UNBROKEN);
    assertThat(CompactionScope.of(files.subList(0, 2), files))
        .isEqualTo(CompactionScope.FROM_THE_START);
    var sieve =
        new CompactionFilter(
            cluster.schema(), ClusterInstant.at(0), Horizons.NONE, CompactionScope.SCATTERED);
    var scope = ReadScope.waiting(MemoryMeter.unlimited(cluster.context().budget(), Use.READ));
    var cells =
        new MergedCursor(
            List.of(files.get(0).cursor(scope), files.get(2).cursor(scope)), new StoredCell());
    for (StoredCell cell = cells.current(); cell != null; cells.next(), cell = cells.current()) {
      assertThat(sieve.keeps(cell)).isTrue();
    }
  }

  @Test
  void pointsOfCountersTakeUnderTwoBytesEach() throws InterruptedException {
    var random = new Random(1);
    var counts = new long[50];
    for (int tick = 0; tick < 360; tick++) {
      for (int series = 0; series < counts.length; series++) {
        counts[series] += 5_000 + random.nextInt(1_000);
        var point =
            new Mutation.Put(
                new Column(
                    "g", ByteBuffer.allocate(Short.BYTES).putShort((short) (10 * tick)).array()),
                ByteBuffer.allocate(Long.BYTES).putLong(counts[series]).array(),
                OptionalLong.of(TestCluster.START_MICROS + tick * 10_000_000L));
        long number = cluster.nextId();
        shard.write(
            new Change(
                new ChangeId(1, number, cluster.wallMicros() / 1000, number),
                bytes("series " + series),
                null,
                List.of(point)));
      }
    }
    shard.flush();
    shard.shard().compactAll(() -> false, _ -> {});

    assertThat(shard.read("series 7")).hasSize(360);
    assertThat(shard.crash().files().getFirst().bytes()).isLessThan(2 * 360L * counts.length);
  }

  @Test
  void aCompactionAfterAMergeLiftsNoCellAboveADeleteThatIsStillInADeadLog()
      throws InterruptedException {
    flush("a", put("f:a", "deleted"));
    ShardRecord parent = shard.close();
    HostedShard left = cluster.open(parent.below(bytes("m")));
    HostedShard right = cluster.open(parent.from(bytes("m")));
    left.write("a", new Mutation.DeleteRow());
    right.write("z", put("f:a", "later"));
    HostedShard merged = cluster.open(left.crash().mergeWith(right.close()));

    merged.shard().compactAll(() -> false, _ -> {});

    assertThat(merged.read("a")).isEmpty();
  }

  @Test
  void filesStayFewAndCellsAreRewrittenSeldom() throws InterruptedException {
    int flushes = 128;
    int bytes = 70_000;
    for (int i = 0; i < flushes; i++) {
      flush("row " + i, bulk("f:a", bytes, i));
      shard.shard().compact(() -> false);
      assertThat(shard.shard().usage().files()).isLessThanOrEqualTo(9);
    }

    long written =
        shard.changes().stream()
            .flatMap(change -> change.added().stream())
            .mapToLong(FileRef::bytes)
            .sum();
    assertThat(written).isLessThan(5L * flushes * bytes);
  }

  @Test
  void aCancelledCompactionChangesNothing() throws InterruptedException {
    for (int i = 0; i < 4; i++) {
      flush(
          "r" + i,
          IntStream.range(0, 1000).mapToObj(q -> put("f:" + q, "v")).toArray(Mutation[]::new));
    }
    var asked = new AtomicInteger();

    assertThatThrownBy(() -> shard.shard().compact(() -> asked.incrementAndGet() > 3))
        .isInstanceOf(CancellationException.class);

    assertThat(shard.changes()).hasSize(4);
    assertThat(cluster.storage().list("sorted/", "", 10)).hasSize(4);
    assertThat(shard.read("r3")).hasSize(1000);
  }

  @Test
  void filesAreNotReportedRemovedWhileAReadUsesThem() throws Exception {
    for (int i = 0; i < 4; i++) {
      flush("r", put("f:" + i, "v"));
    }
    CountDownLatch resume = cluster.holdNextCall();
    var read = new Background<>(() -> shard.read("r"));
    read.awaitBlocked();

    Background<Void> compaction = Background.run(shard::compact);
    compaction.awaitBlocked();
    assertThat(shard.changes()).hasSize(4);

    resume.countDown();
    compaction.result();
    assertThat(read.result()).hasSize(4);
    assertThat(shard.changes().getLast().removed()).hasSize(4);
  }
}
