package io.refloat.shard;

import static io.refloat.shard.fixture.Words.bytes;
import static io.refloat.shard.fixture.Words.column;
import static io.refloat.shard.fixture.Words.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.shard.budget.MemoryBudget;
import io.refloat.shard.budget.MemoryMeter;
import io.refloat.shard.file.ReadScope;
import io.refloat.shard.fixture.HostedShard;
import io.refloat.shard.fixture.TestCluster;
import io.refloat.shard.model.Change;
import io.refloat.shard.model.ChangeId;
import io.refloat.shard.model.FamilySpec;
import io.refloat.shard.model.FileRef;
import io.refloat.shard.model.KeyRange;
import io.refloat.shard.model.Mutation;
import io.refloat.shard.model.ScanSpec;
import io.refloat.shard.model.Selection;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Space comes back with no operator, and with no further writes. */
class GarbageTest {
  private static final int ROWS = 2_000;
  private static final long AGE = 1_000_000_000;
  private static final FamilySpec BRIEF = new FamilySpec(5, "brief", 1, AGE);

  private final TestCluster cluster = new TestCluster();
  private final HostedShard shard = cluster.openEmpty();
  private final Random random = new Random(1);

  GarbageTest() {
    cluster.alter(TestCluster.F, TestCluster.G, BRIEF);
  }

  @Test
  void anExpiredFileIsDroppedUnreadAndStaysGone() throws InterruptedException {
    long one = fill("brief:a");
    cluster.moveClock(AGE / 2);
    fill("brief:b");
    cluster.moveClock(AGE * 3 / 4);
    AtomicInteger reads = cluster.countReads();

    assertThat(settle()).isBetween(one * 9 / 10, one * 11 / 10);
    assertThat(reads).hasValue(0);
    cluster.moveClock(-AGE);
    assertThat(cluster.open(shard.crash()).read("row 7"))
        .singleElement()
        .asString()
        .startsWith("brief:b");
  }

  @Test
  void aFileOfExpiredPutsIsNotDroppedWithItsTombstone() throws InterruptedException {
    for (int i = 0; i < 2; i++) {
      fill("f:a", "f:b", "f:c");
    }
    shard.write("row 7", new Mutation.DeleteRow());
    fill("brief:a");
    cluster.moveClock(2 * AGE);
    settle();

    assertThat(shard.read("row 7")).isEmpty();
  }

  @Test
  void oneFamilyExpiresOutOfAFileThatAnotherKeeps() throws InterruptedException {
    long both = fill("brief:a", "g:a");
    cluster.moveClock(2 * AGE);

    assertThat(settle()).isLessThan(both * 6 / 10);
  }

  @Test
  void deletedRowsAreFlushedAndCompactedAway() throws InterruptedException {
    long all = fill("f:a", "g:a");
    for (int row = 1; row < ROWS; row++) {
      shard.write("row " + row, new Mutation.DeleteRow());
    }

    assertThat(settle()).isLessThan(all / 20);
    assertThat(shard.read("row 0")).hasSize(2);
  }

  @Test
  void aDroppedFamilyAndALoweredLimitGiveTheirSpaceBack() throws InterruptedException {
    fill("f:a", "g:a", "g:b");
    fill("f:a");
    long five = fill("f:a");
    shard.shard().compactAll(() -> false, _ -> {});

    cluster.alter(TestCluster.F);
    assertThat(settle()).isLessThan(five * 7 / 10);
    cluster.alter(new FamilySpec(TestCluster.F.id(), "f", 1, 0));
    assertThat(settle()).isLessThan(five * 3 / 10);
  }

  @Test
  void aLittleGarbageRewritesNothing() throws InterruptedException {
    fill("f:a", "g:a");
    for (int row = 0; row < ROWS / 10; row++) {
      shard.write("row " + row, new Mutation.DeleteRow());
    }

    assertThat(shard.shard().needsFlushForGarbage()).isFalse();
    shard.flush();
    assertThat(shard.shard().needsCompaction()).isFalse();
  }

  @Test
  void aSteadyStreamThatExpiresIsRewrittenSeldomAndLeavesLittleBehind()
      throws InterruptedException {
    int flushesPerAge = 40;
    long one = fill("brief:first");
    long most = 0;
    for (int flush = 1; flush < 3 * flushesPerAge; flush++) {
      cluster.moveClock(AGE / flushesPerAge);
      fill("brief:" + flush);
      if (flush % (flushesPerAge / 2) == 0) {
        sweep();
      }
      most = Math.max(most, settle());
      assertThat(shard.shard().usage().files()).isLessThan(12);
    }

    long written = shard.changes().stream().mapToLong(it -> bytesOf(it.added())).sum();

    assertThat(most).isLessThan(one * flushesPerAge * 13 / 10);
    assertThat(written / (3.0 * flushesPerAge * one)).isLessThan(3.5);
  }

  @Test
  void aSweepTakesTheOneRowThatWasDeletedAndLeavesLaterFilesToExpire() throws InterruptedException {
    fill("brief:a");
    shard.write("row 7", new Mutation.DeleteRow());
    shard.flush();
    fill("brief:b");
    FileRef later = shard.changes().getLast().added().getFirst();

    sweep();

    assertThat(shard.changes().getLast().removed()).hasSize(2).doesNotContain(later);
    assertThat(shard.read("row 7")).singleElement().asString().startsWith("brief:b");
    int changes = shard.changes().size();
    sweep();
    assertThat(shard.changes()).hasSize(changes);
  }

  @Test
  void aSweepTakesWhatWouldNeverExpireWhole() throws InterruptedException {
    var future = OptionalLong.of(cluster.wallMicros() + 100 * AGE);
    for (Mutation lasting :
        List.of(put("g:a", "no age"), new Mutation.Put(column("brief:a"), bytes("v"), future))) {
      shard.write("lasting", lasting);
      fill("brief:a");
      FileRef file = shard.changes().getLast().added().getFirst();

      sweep();

      assertThat(shard.changes().getLast().removed()).contains(file);
    }
  }

  @Test
  void aSweepDropsAnExpiredFileThatIsTooSmallForAnyOtherRule() throws InterruptedException {
    shard.write("row", put("brief:a", "v"));
    shard.flush();
    FileRef small = shard.changes().getLast().added().getFirst();
    cluster.moveClock(2 * AGE);
    fill("brief:b");
    assertThat(shard.shard().needsCompaction()).isFalse();

    sweep();

    assertThat(shard.changes().getLast().removed()).containsExactly(small);
  }

  @Test
  void theDeadRowsBeforeTheHeadOfAQueueDoNotPileUp() throws InterruptedException {
    var head = new ScanSpec(KeyRange.ALL, Selection.NEWEST, null, 1, 1 << 20);
    long mostMoves = 0;
    for (int job = 10_000; job < 16_000; job++) {
      shard.write("job " + job, put("g:a", "work"));
      try (var meter = MemoryMeter.unlimited(shard.budget(), MemoryBudget.Use.READ)) {
        assertThat(shard.shard().scan(head).rows().getFirst().key()).isEqualTo(bytes("job " + job));
        ReadScope scope = ReadScope.immediate(meter);
        var _ = job % 100 == 0 ? shard.shard().scan(head, scope) : null;
        mostMoves = Math.max(mostMoves, scope.moves());
      }
      shard.write("job " + job, new Mutation.DeleteRow());
      if (shard.shard().needsFlushForReads()) {
        shard.flush();
      }
      shard.shard().compact(() -> false);
    }

    assertThat(mostMoves).isBetween(1L, 4_000L);
  }

  /** Flushes one more file, and returns the size of all. */
  private long fill(String... columns) throws InterruptedException {
    for (int row = 0; row < ROWS; row++) {
      for (String name : columns) {
        var value = new byte[200];
        random.nextBytes(value);
        long number = cluster.nextId();
        var id = new ChangeId(1, number, cluster.wallMicros() / 1000, number);
        shard.write(
            new Change(
                id,
                bytes("row " + row),
                null,
                List.of(new Mutation.Put(column(name), value, OptionalLong.empty()))));
      }
    }
    shard.flush();
    return storedBytes();
  }

  /** Does what a server would, which must come to an end. */
  private long settle() throws InterruptedException {
    if (shard.shard().needsFlushForGarbage()) {
      shard.flush();
    }
    for (int turn = 0; turn < 3; turn++) {
      shard.shard().compact(() -> false);
    }
    assertThat(shard.shard().needsCompaction()).isFalse();
    return storedBytes();
  }

  private void sweep() throws InterruptedException {
    shard.shard().sweep(AGE / 2, () -> false, _ -> {});
  }

  private long storedBytes() {
    return shard.changes().stream()
        .mapToLong(it -> bytesOf(it.added()) - bytesOf(it.removed()))
        .sum();
  }

  private static long bytesOf(List<FileRef> files) {
    return files.stream().mapToLong(FileRef::bytes).sum();
  }
}
