package io.refloat.shard;

import static io.refloat.shard.fixture.Words.bytes;
import static io.refloat.shard.fixture.Words.counted;
import static io.refloat.shard.fixture.Words.delete;
import static io.refloat.shard.fixture.Words.increment;
import static io.refloat.shard.fixture.Words.put;
import static io.refloat.shard.fixture.Words.putAt;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.shard.fixture.Background;
import io.refloat.shard.fixture.DeadEpoch;
import io.refloat.shard.fixture.HostedShard;
import io.refloat.shard.fixture.ShardRecord;
import io.refloat.shard.fixture.TestCluster;
import io.refloat.shard.model.Change;
import io.refloat.shard.model.CheckpointedRun;
import io.refloat.shard.model.CorruptDataException;
import io.refloat.shard.model.KeyRange;
import io.refloat.shard.model.ScanSpec;
import io.refloat.shard.model.Selection;
import io.refloat.storage.memory.Faults;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Opening a shard from the runs that its dead owner wrote, and the tail of the log. */
class InheritanceTest {
  private static final int RUNS = 4;

  private final TestCluster cluster = new TestCluster();
  private final HostedShard shard = cluster.openEmpty();

  /** One edit in each run, and two in the tail. */
  private ShardRecord dieWithRuns() throws InterruptedException {
    for (int i = 0; i < RUNS; i++) {
      shard.write("row " + i, put("f:a", "sealed"));
      shard.splitAhead();
    }
    shard.write("tail 1", put("f:a", "logged"));
    shard.write("tail 2", put("f:a", "logged"));
    cluster.replaceCache(1 << 20);
    return shard.die();
  }

  private void assertRefused(DeadEpoch dead, String complaint) {
    var record = new ShardRecord(KeyRange.ALL, List.of(), List.of(dead));
    assertThatThrownBy(() -> cluster.open(record))
        .isInstanceOf(CorruptDataException.class)
        .hasMessageContaining(complaint);
  }

  @Test
  void openingTakesOneReadForEachRunAndAGetOneMore() throws InterruptedException {
    ShardRecord record = dieWithRuns();
    AtomicInteger reads = cluster.countReads();

    HostedShard heir = cluster.open(record);

    assertThat(reads).hasValue(RUNS);
    assertThat(heir.read("row 2")).containsExactly("f:a=sealed");
    assertThat(heir.read("tail 2")).containsExactly("f:a=logged");
    assertThat(reads).hasValue(RUNS + 1);
  }

  /** No read is answered until all have been asked, so one after another they would never end. */
  @Test
  void aFirstScanReadsItsRunsSideBySide() throws InterruptedException {
    HostedShard heir = cluster.open(dieWithRuns());
    var asked = new CountDownLatch(RUNS);
    cluster
        .storage()
        .inject(
            (_, _) -> {
              asked.countDown();
              asked.await();
              return Faults.Fate.PROMPT;
            });

    var scan = new ScanSpec(KeyRange.ALL, Selection.NEWEST, null, 100, 1 << 20);

    assertThat(heir.shard().scan(scan).rows()).hasSize(RUNS + 2);
  }

  @Test
  void aShortScanReadsEachRunOnceWhereverItBegins() throws InterruptedException {
    for (int run = 0; run < RUNS; run++) {
      for (int row = run; row < 1_000; row += RUNS) {
        shard.write("row %03d".formatted(row), put("f:a", "v".repeat(100)));
      }
      shard.splitAhead();
    }
    ShardRecord record = shard.die();

    for (int row = 0; row < 300; row += 7) {
      cluster.replaceCache(1 << 20);
      HostedShard heir = cluster.open(record);
      AtomicInteger reads = cluster.countReads();
      var range = new KeyRange("row %03d".formatted(row).getBytes(UTF_8), new byte[0]);

      assertThat(heir.shard().scan(new ScanSpec(range, Selection.NEWEST, null, 10, 1 << 20)).rows())
          .hasSize(10);
      assertThat(reads).hasValue(RUNS);
    }
  }

  @Test
  void aGapAnywhereStopsTheOpening() throws InterruptedException {
    DeadEpoch dead = dieWithRuns().dead().getFirst();
    List<CheckpointedRun> runs = dead.runs();
    List<byte[]> tail = dead.tail();

    assertRefused(dead.with(runs.subList(1, RUNS), tail), "from edit 2 on follows edit 0");
    assertRefused(dead.with(List.of(runs.get(0), runs.get(2)), tail), "3 on follows edit 1");
    assertRefused(dead.with(runs.subList(0, 2), tail), "edit 4 follows edit 2");
    assertRefused(dead.with(runs, List.of(tail.getLast())), "edit 6 follows edit 4");
    assertRefused(new DeadEpoch(dead.epoch(), dead.range(), 4, runs, tail), "4 is in no file");
  }

  @Test
  void anotherRunInTheRecordedPlaceStopsTheOpening() throws InterruptedException {
    DeadEpoch dead = dieWithRuns().dead().getFirst();
    CheckpointedRun first = dead.runs().getFirst();
    var other =
        new DeadEpoch(cluster.openEmpty().epoch(), dead.range(), 0, List.of(first), List.of());

    assertRefused(other, "it is another");
  }

  /** Hazard 14: a compaction's checkpoint is later than its cells, and than some of the runs. */
  @Test
  void outcomesInRunsOnEitherSideOfACompactionAreKnown() throws InterruptedException {
    for (int i = 0; i < 4; i++) {
      shard.write("filed", put("f:a", "v"));
      shard.flush();
    }
    Change before = cluster.change("r", null, increment("g:n", 1));
    Change after = cluster.change("r", null, increment("g:n", 1));
    shard.write(before);
    shard.splitAhead();
    shard.compact();
    shard.write(after);
    shard.splitAhead();

    HostedShard heir = cluster.open(shard.die());

    assertThat(heir.write(before)).isEqualTo(counted(1L));
    assertThat(heir.write(after)).isEqualTo(counted(2L));
    assertThat(heir.write("r", increment("g:n", 1))).isEqualTo(counted(3L));
  }

  @Test
  void aRunThatWasFlushedLaterRevivesNothing() throws InterruptedException {
    shard.write("r", put("f:a", "deleted"));
    shard.splitAhead();
    shard.write("r", delete("f:a"));
    shard.compact();

    assertThat(cluster.open(shard.die()).read("r")).isEmpty();
  }

  @Test
  void aRunInheritedByOneSideOfAMergeRevivesNothingOnTheOther() throws InterruptedException {
    shard.write("a", put("f:a", "kept"));
    shard.write("z", put("f:a", "deleted"));
    shard.splitAhead();
    ShardRecord parent = shard.die();
    HostedShard upper = cluster.open(parent.from(bytes("m")));
    upper.write("z", delete("f:a"));
    upper.compact();

    HostedShard merged = cluster.open(parent.below(bytes("m")).mergeWith(upper.close()));

    assertThat(merged.read("a")).containsExactly("f:a=kept");
    assertThat(merged.read("z")).isEmpty();
  }

  @Test
  void aSpillCountsNoVersionsPastATombstoneInARun() throws InterruptedException {
    shard.write("r", putAt("g:a", "deleted", 9));
    HostedShard second = cluster.open(shard.die());
    second.write("r", delete("g:a"));
    second.splitAhead();
    second.write("r", putAt("g:a", "live", 1));

    assertLiveWithAnyMemory(second.die());
  }

  @Test
  void aFlushCountsNoVersionsPastATombstoneThatWasSpilled() throws InterruptedException {
    shard.write("r", putAt("g:a", "deleted", 9));
    shard.splitAhead();
    shard.write("r", delete("g:a"));
    HostedShard second = cluster.open(shard.die());
    second.write("r", putAt("g:a", "live", 1));
    second.splitAhead();

    assertLiveWithAnyMemory(second.die());
  }

  private void assertLiveWithAnyMemory(ShardRecord record) throws InterruptedException {
    for (int memory = 0; memory < 500; memory += 10) {
      HostedShard heir = cluster.open(record, memory);
      heir.flush();
      assertThat(heir.read("r")).containsExactly("g:a=live");
    }
  }

  @Test
  void runsAreNotReportedFlushedWhileAReadUsesThem() throws Exception {
    HostedShard heir = cluster.open(dieWithRuns());
    CountDownLatch resume = cluster.holdNextCall();
    var read = new Background<>(() -> heir.read("row 1"));
    read.awaitBlocked();

    Background<Void> flush = Background.run(heir::flush);
    flush.awaitBlocked();
    assertThat(heir.changes()).isEmpty();

    resume.countDown();
    flush.result();
    assertThat(read.result()).containsExactly("f:a=sealed");
    assertThat(heir.changes().getLast().inheritanceFlushed()).isTrue();
  }

  @Test
  void anInheritanceOfNothingIsFlushedWithNoFile() throws InterruptedException {
    var nothing = new DeadEpoch(shard.epoch(), KeyRange.ALL, 0, List.of(), List.of());
    var record = new ShardRecord(KeyRange.ALL, List.of(), List.of(nothing));
    HostedShard heir = cluster.open(record.from(bytes("m")));

    heir.flush();

    assertThat(heir.changes())
        .containsExactly(new FileChange(List.of(), List.of(), 0, true, List.of()));
  }
}
