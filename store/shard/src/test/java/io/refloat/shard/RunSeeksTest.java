package io.refloat.shard;

import static io.refloat.shard.fixture.Words.bytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.shard.fixture.HostedShard;
import io.refloat.shard.fixture.TestCluster;
import io.refloat.shard.fixture.Words;
import io.refloat.shard.model.KeyRange;
import io.refloat.shard.model.Mutation;
import io.refloat.shard.model.ScanSpec;
import io.refloat.shard.model.Selection;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Runs are merged for the sake of reads, as far as those have paid for it. */
class RunSeeksTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final HostedShard shard = new TestCluster().openEmpty();
  private int rows;

  @Test
  void aShardThatNobodyReadsKeepsItsRuns() throws InterruptedException {
    sealRunsOf(10, 10, 10, 10);

    assertThat(rowsOfRuns()).containsExactly(10L, 10L, 10L, 10L);
  }

  @Test
  void smallRunsArePaidForLongBeforeALargeOne() throws InterruptedException {
    sealRunsOf(1_000, 10, 10, 10);

    scan(200);
    assertThat(rowsOfRuns()).containsExactly(1_000L, 30L);

    scan(4_000);
    assertThat(rowsOfRuns()).containsExactly(1_030L);
    assertThat(shard.shard().scan(firstRows(2_000)).rows()).hasSize(1_030);
  }

  @Test
  void readsFromBeforeARunPayNothingForIt() throws InterruptedException {
    sealRunsOf(10, 10);
    scan(4_000);
    assertThat(rowsOfRuns()).containsExactly(20L);

    sealRunsOf(10, 10);

    assertThat(rowsOfRuns()).containsExactly(20L, 10L, 10L);
  }

  @Test
  void getsPayTooButLess() throws InterruptedException {
    sealRunsOf(10, 10, 10);
    for (int get = 0; get < 2_000; get++) {
      assertThat(shard.read("row0")).hasSize(1);
      if (get == 200) {
        assertThat(rowsOfRuns()).hasSize(3);
      }
    }

    assertThat(rowsOfRuns()).containsExactly(30L);
  }

  private void sealRunsOf(int... counts) throws InterruptedException {
    for (int count : counts) {
      for (int i = 0; i < count; i++) {
        var value = new byte[1_000];
        random.nextBytes(value);
        shard.write(
            "row" + rows++, new Mutation.Put(Words.column("f:q"), value, OptionalLong.empty()));
      }
      shard.seal();
    }
  }

  private void scan(int times) {
    for (int i = 0; i < times; i++) {
      assertThat(shard.shard().scan(firstRows(1)).rows()).hasSize(1);
    }
  }

  private static ScanSpec firstRows(int count) {
    return new ScanSpec(
        new KeyRange(bytes("row"), new byte[0]), Selection.NEWEST, null, count, 8 << 20);
  }

  private List<Long> rowsOfRuns() throws InterruptedException {
    shard.mergeRuns();
    return shard.seal().runs().stream()
        .map(run -> run.outline().through() - run.outline().after())
        .toList();
  }
}
