package io.refloat.shard;

import static io.refloat.shard.fixture.Words.APPLIED;
import static io.refloat.shard.fixture.Words.column;
import static io.refloat.shard.fixture.Words.put;
import static io.refloat.shard.fixture.Words.putAt;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.knownbug.KnownBug;
import io.refloat.shard.fixture.HostedShard;
import io.refloat.shard.fixture.TestCluster;
import io.refloat.shard.model.FamilySpec;
import io.refloat.shard.model.Mutation;
import io.refloat.shard.model.TimeRange;
import java.util.OptionalLong;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Deletes from columns of many versions, and from rows of many columns. */
class DeepAndWideRowsTest {
  private static final FamilySpec UNLIMITED = new FamilySpec(7, "u", Integer.MAX_VALUE, 0);

  private final TestCluster cluster = new TestCluster();
  private final HostedShard shard = cluster.openEmpty();
  private final Random random = new Random(1);

  DeepAndWideRowsTest() {
    cluster.alter(TestCluster.G, UNLIMITED);
  }

  @Test
  void deletingMostOfAShardGetsItCompacted() throws InterruptedException {
    assertDeletingGetsItCompacted(40, 500);
  }

  @Test
  @KnownBug(id = "CE4", failsWith = "garbage was found")
  void howeverManyVersionsItsColumnsHave() throws InterruptedException {
    assertDeletingGetsItCompacted(1, 20_000);
  }

  /** The manual allows some 400,000 columns, and puts no limit on their names but 16 KB each. */
  @Test
  @KnownBug(id = "CE7", failsWith = "the delete reaches too many columns")
  void aDeleteByTimeReachesColumnsWithLongNames() {
    String padding = "q".repeat(8_000);
    for (int column = 0; column < 2_200; column++) {
      shard.write("r", putAt("g:" + column + padding, "v", 5));
    }

    assertThat(shard.write("r", new Mutation.DeleteTimes("g", null, TimeRange.at(5))))
        .isEqualTo(APPLIED);
    assertThat(shard.read("r")).isEmpty();
  }

  /** The small rows make the tombstones too few to call for a compaction by their number. */
  private void assertDeletingGetsItCompacted(int rows, int versions) throws InterruptedException {
    for (int row = 0; row < 2_000; row++) {
      shard.write("small " + row, put("g:q", "v"));
    }
    for (int row = 0; row < rows; row++) {
      shard.write(
          "deep " + row,
          IntStream.rangeClosed(1, versions).mapToObj(this::version).toArray(Mutation[]::new));
    }
    shard.flush();
    assertThat(shard.shard().shedGarbage(() -> false, _ -> {})).isFalse();

    for (int row = 0; row < rows; row++) {
      shard.write("deep " + row, new Mutation.DeleteRow());
    }
    shard.flush();

    assertThat(shard.shard().shedGarbage(() -> false, _ -> {})).as("garbage was found").isTrue();
  }

  private Mutation version(int timestamp) {
    var value = new byte[100];
    random.nextBytes(value);
    return new Mutation.Put(column("u:q"), value, OptionalLong.of(timestamp));
  }
}
