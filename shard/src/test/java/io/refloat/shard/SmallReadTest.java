package io.refloat.shard;

import static io.refloat.shard.fixture.Words.bytes;
import static io.refloat.shard.fixture.Words.put;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.shard.cells.SmallRead;
import io.refloat.shard.fixture.HostedShard;
import io.refloat.shard.fixture.ShardRecord;
import io.refloat.shard.fixture.TestCluster;
import io.refloat.shard.model.Row;
import io.refloat.shard.model.Selection;
import org.junit.jupiter.api.Test;

/** Many small reads run at once, so none of them may come to hold much. */
class SmallReadTest {
  private final TestCluster cluster = new TestCluster(ShardSettings.DEFAULT);
  private final HostedShard shard = cluster.openEmpty();

  @Test
  void aSmallRowIsTheSameWhicheverWayItIsRead() throws InterruptedException {
    shard.write("r", put("f:a", "stored"), put("f:b", "old"));
    HostedShard cold = reopenCold();
    cold.write("r", put("f:b", "new"));

    assertThat(get(cold, ReadSize.SMALL))
        .usingRecursiveComparison()
        .isEqualTo(get(cold, ReadSize.ANY));
  }

  @Test
  void aLargeValueInMemoryIsNotSmall() {
    shard.write("r", put("f:a", "v".repeat(SmallRead.MOST_BYTES)));

    assertOnlyAFullReadWorks(shard, 1);
  }

  @Test
  void aLargeNeighbourIsNotUnpackedHoweverSmallItIsOnDisk() throws InterruptedException {
    shard.write("r", put("f:a", "v"));
    shard.write("s", put("f:a", "v"), put("f:b", "v".repeat(4 * SmallRead.MOST_BYTES)));

    assertOnlyAFullReadWorks(reopenCold(), 1);
  }

  @Test
  void manySmallColumnsAreNotSmall() throws InterruptedException {
    for (int i = 0; i < 200; i++) {
      shard.write("r", put("f:" + i, "v".repeat(1_000)));
    }

    assertOnlyAFullReadWorks(shard, 200);
    assertOnlyAFullReadWorks(reopenCold(), 200);
  }

  private static void assertOnlyAFullReadWorks(HostedShard shard, int cells) {
    assertThatThrownBy(() -> get(shard, ReadSize.SMALL))
        .isInstanceOf(SmallRead.TooLargeException.class);
    assertThat(get(shard, ReadSize.ANY).cells()).hasSize(cells);
  }

  private static Row get(HostedShard shard, ReadSize size) {
    return shard.shard().get(bytes("r"), Selection.NEWEST, 1 << 20, size);
  }

  private HostedShard reopenCold() throws InterruptedException {
    ShardRecord record = shard.close();
    cluster.replaceCache(1 << 20);
    return cluster.open(record);
  }
}
