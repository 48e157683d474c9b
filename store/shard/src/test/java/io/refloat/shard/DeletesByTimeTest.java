package io.refloat.shard;

import static io.refloat.shard.fixture.Words.bytes;
import static io.refloat.shard.fixture.Words.put;
import static io.refloat.shard.fixture.Words.putAt;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.shard.budget.MemoryBudget;
import io.refloat.shard.budget.MemoryMeter;
import io.refloat.shard.file.ReadScope;
import io.refloat.shard.fixture.HostedShard;
import io.refloat.shard.fixture.ShardRecord;
import io.refloat.shard.fixture.TestCluster;
import io.refloat.shard.fixture.Words;
import io.refloat.shard.model.FamilySpec;
import io.refloat.shard.model.Mutation;
import io.refloat.shard.model.TimeRange;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What {@link ModelTest} cannot show of deletes by time: the cases to read, and what they cost. */
class DeletesByTimeTest {
  private static final FamilySpec UNLIMITED = new FamilySpec(7, "u", Integer.MAX_VALUE, 0);

  private final TestCluster cluster = new TestCluster();
  private final HostedShard shard = cluster.openEmpty();

  @Test
  void aVersionThatWasPastTheLimitDoesNotTakeThePlaceOfADeletedOne() throws InterruptedException {
    for (int timestamp = 1; timestamp <= 4; timestamp++) {
      shard.write("r", putAt("f:q", "v" + timestamp, timestamp));
      shard.flush();
    }

    shard.write("r", new Mutation.DeleteTimes("f", null, TimeRange.at(3)));

    assertThat(shard.read("r")).containsExactly("f:q=v4", "f:q=v2");
    shard.write("r", putAt("f:q", "again", 1));
    assertThat(shard.read("r")).containsExactly("f:q=v4", "f:q=v2", "f:q=again");
  }

  @Test
  void norDoesOneThatARunHadDroppedWhenAnHeirReplaysTheLogInstead() throws InterruptedException {
    shard.write("r", putAt("g:q", "old", 1));
    shard.write("r", putAt("g:q", "new", 2));
    shard.seal();

    shard.write("r", new Mutation.DeleteTimes("g", bytes("q"), TimeRange.at(2)));

    assertThat(cluster.open(shard.crash()).read("r")).isEmpty();
  }

  /** Where the delete is when the older file is compacted alone. */
  enum Place {
    MEMORY,
    DEAD_LOG,
    DEAD_RUN,
    FILE,
    FILE_OF_AN_EARLIER_OWNER
  }

  @ParameterizedTest
  @EnumSource
  void aLimitThatIsLoweredAfterADeleteKeepsWhatThatLeft(Place place) throws InterruptedException {
    shard.write("r", putAt("f:q", "kept", 1), putAt("f:q", "deleted", 2));
    for (int file = 0; file < 13; file++) {
      shard.flush();
      shard.write("other", put("g:q", "v"));
    }
    shard.write("r", new Mutation.DeleteNewest(Words.column("f:q")));
    HostedShard owner =
        switch (place) {
          case MEMORY -> shard;
          case DEAD_LOG -> cluster.open(shard.crash());
          case DEAD_RUN -> {
            shard.splitAhead();
            yield cluster.open(shard.die());
          }
          case FILE -> {
            shard.flush();
            yield shard;
          }
          case FILE_OF_AN_EARLIER_OWNER -> cluster.open(shard.close());
        };

    cluster.alter(new FamilySpec(1, "f", 1, 0), TestCluster.G);
    owner.compact();

    assertThat(owner.read("r")).containsExactly("f:q=kept");
  }

  @ParameterizedTest
  @EnumSource(names = {"DEAD_LOG", "DEAD_RUN"})
  void andSoItDoesIfTheDeleteIsHandedOverBesideLaterFilesOfOtherRows(Place place)
      throws InterruptedException {
    ShardRecord empty = shard.close();
    HostedShard lower = cluster.open(empty.below(bytes("s")));
    lower.write("r", putAt("f:q", "kept", 1), putAt("f:q", "deleted", 2));
    lower.flush();
    lower.write("r", new Mutation.DeleteNewest(Words.column("f:q")));
    if (place == Place.DEAD_RUN) {
      lower.splitAhead();
    }
    HostedShard upper = cluster.open(empty.from(bytes("s")));
    for (int file = 0; file < 11; file++) {
      upper.write("t", put("g:q", "v"));
      upper.flush();
    }
    HostedShard merged = cluster.open(lower.die().mergeWith(upper.close()));

    cluster.alter(new FamilySpec(1, "f", 1, 0), TestCluster.G);
    merged.shard().compact(() -> false);

    assertThat(merged.shard().usage().files()).isOne();
    assertThat(merged.read("r")).containsExactly("f:q=kept");
  }

  @Test
  void andIfAnotherDeleteHasTakenItsPlaceSince() throws InterruptedException {
    var delete = new Mutation.DeleteTimes("f", bytes("q"), new TimeRange(2, 3));
    cluster.alter(new FamilySpec(1, "f", 5, 0), new FamilySpec(2, "brief", 1, 1_000));
    shard.write("r", putAt("f:q", "kept", 1), putAt("f:q", "deleted", 2), putAt("f:q", "too", 3));
    for (int row = 0; row < 200; row++) {
      shard.write("s" + row, putNoise("brief:" + row, 2_000));
    }
    shard.flush();
    shard.write("r", delete);
    cluster.alter(new FamilySpec(1, "f", 2, 0), cluster.schema().named("brief"));
    HostedShard heir = cluster.open(shard.crash());
    heir.write("r", delete);
    heir.write("lasting", putNoise("f:q", 100_000)); // so that the older file is compacted alone
    heir.flush();

    cluster.moveClock(1_000_000);
    assertThat(heir.shard().needsCompaction()).isTrue();
    heir.shard().compact(() -> false);

    assertThat(heir.read("r")).containsExactly("f:q=kept");
  }

  private static Mutation putNoise(String column, int length) {
    var value = new byte[length];
    new Random(column.hashCode()).nextBytes(value);
    return new Mutation.Put(Words.column(column), value, OptionalLong.empty());
  }

  @Test
  void andAFullCompactionStillDropsWhatIsPastIt() throws InterruptedException {
    var large = new byte[100_000];
    new Random(1).nextBytes(large);
    shard.write("r", new Mutation.Put(Words.column("f:q"), large, OptionalLong.of(1)));
    shard.write("r", putAt("f:q", "kept", 2), putAt("f:q", "deleted", 3));
    shard.flush();
    shard.write("r", new Mutation.DeleteNewest(Words.column("f:q")));
    cluster.alter(new FamilySpec(1, "f", 1, 0));

    shard.shard().compactAll(() -> false, _ -> {});

    assertThat(shard.read("r")).containsExactly("f:q=kept");
    assertThat(shard.close().files()).allMatch(it -> it.bytes() < large.length);
  }

  @Test
  void aDeleteThroughNowSparesTheFutureAndLaterPuts() {
    shard.write("r", put("f:q", "now"), putAt("f:q", "future", TestCluster.START_MICROS + 1_000));

    shard.write("r", new Mutation.DeleteTimes(null, null, null));
    shard.write("r", putAt("f:q", "later", 5));

    assertThat(shard.read("r")).containsExactly("f:q=future", "f:q=later");
  }

  @Test
  void aDeleteReadsNothingIfItSparesNoOlderVersionOrThereIsNoLimit() throws InterruptedException {
    cluster.alter(TestCluster.F, UNLIMITED);
    shard.write("r", putAt("f:q", "v", 5), putAt("u:q", "v", 5), putAt("u:q", "kept", 9));
    ShardRecord files = shard.close();
    cluster.replaceCache(0);
    HostedShard cold = cluster.open(files);
    cold.write("other", put("f:q", "v"));
    AtomicInteger reads = cluster.countReads();

    cold.write(
        "r",
        new Mutation.DeleteTimes("f", null, new TimeRange(0, 6)),
        new Mutation.DeleteTimes("u", bytes("q"), TimeRange.at(5)));

    assertThat(reads).hasValue(0);
    assertThat(cold.read("r")).containsExactly("u:q=kept");
  }

  @Test
  void theEditIsSmallHoweverManyVersionsAndColumnsThereAre() {
    cluster.alter(new FamilySpec(1, "f", 100_000, 0));
    for (int i = 0; i < 50_000; i++) {
      shard.write("r", putAt("f:deep", "v", i), putAt("f:" + i, "v", 7));
    }

    shard.write("r", new Mutation.DeleteTimes(null, null, TimeRange.at(7)));

    assertThat(shard.log().getLast()).hasSizeLessThan(100);
    assertThat(shard.read("r")).hasSize(1_000).containsOnly("f:deep=v");
  }

  @Test
  void aFlushKeepsOneOfManyTombstonesThatCoverEachOther() throws InterruptedException {
    shard.write("r", putAt("f:q", "future", Long.MAX_VALUE));
    shard.flush();
    for (int i = 0; i < 20_000; i++) {
      shard.write("r", put("f:q", "v"));
      shard.write("r", new Mutation.DeleteTimes(null, null, null));
    }
    for (int i = 0; i < 200 && !shard.shard().needsFlushForReads(); i++) {
      assertThat(shard.read("r")).containsExactly("f:q=future");
    }
    assertThat(shard.shard().needsFlushForReads()).isTrue();

    shard.flush();

    try (var meter = MemoryMeter.unlimited(shard.budget(), MemoryBudget.Use.READ)) {
      ReadScope scope = ReadScope.waiting(meter);
      assertThat(shard.shard().get(bytes("r"), Words.EVERYTHING, 1 << 20, scope).cells())
          .hasSize(1);
      assertThat(scope.cellsExamined()).isLessThan(5);
    }
  }
}
