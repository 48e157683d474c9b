package io.refloat.shard;

import static io.refloat.shard.fixture.Words.column;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.shard.fixture.HostedShard;
import io.refloat.shard.fixture.TestCluster;
import io.refloat.shard.model.FamilySpec;
import io.refloat.shard.model.FileRef;
import io.refloat.shard.model.Mutation;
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

  /** Flushes one more file, and returns the size of all. */
  private long fill(String... columns) throws InterruptedException {
    for (int row = 0; row < ROWS; row++) {
      for (String name : columns) {
        var value = new byte[200];
        random.nextBytes(value);
        shard.write("row " + row, new Mutation.Put(column(name), value, OptionalLong.empty()));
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

  private long storedBytes() {
    return shard.changes().stream()
        .mapToLong(it -> bytesOf(it.added()) - bytesOf(it.removed()))
        .sum();
  }

  private static long bytesOf(List<FileRef> files) {
    return files.stream().mapToLong(FileRef::bytes).sum();
  }
}
