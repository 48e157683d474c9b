package io.refloat.shard;

import static io.refloat.shard.fixture.Words.EVERYTHING;
import static io.refloat.shard.fixture.Words.bytes;
import static io.refloat.shard.fixture.Words.column;
import static io.refloat.shard.fixture.Words.counted;
import static io.refloat.shard.fixture.Words.delete;
import static io.refloat.shard.fixture.Words.increment;
import static io.refloat.shard.fixture.Words.put;
import static io.refloat.shard.fixture.Words.putAt;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.shard.fixture.HostedShard;
import io.refloat.shard.fixture.TestCluster;
import io.refloat.shard.model.Change;
import io.refloat.shard.model.InvalidRequestException;
import io.refloat.shard.model.Mutation;
import io.refloat.shard.model.Outcome;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DataModelTest {
  private final TestCluster cluster = new TestCluster();
  private final HostedShard shard = cluster.openEmpty();

  @Test
  void aDeleteHidesNoLaterPutHoweverOldItsTimestamp() {
    shard.write("r", putAt("f:a", "before", 100), putAt("g:b", "before", 100));
    shard.write("r", new Mutation.DeleteRow());
    shard.write("r", putAt("f:a", "after", 1));

    assertThat(shard.read("r")).containsExactly("f:a=after");
  }

  @Test
  void theMutationsOfOneChangeApplyInOrder() {
    Outcome outcome =
        shard.write(
            "r",
            put("f:a", "1"),
            increment("g:n", 5),
            new Mutation.DeleteFamily("f"),
            put("f:b", "2"),
            put("f:b", "3"),
            increment("g:n", 1),
            delete("g:n"),
            increment("g:n", 7),
            delete("g:n"));

    assertThat(outcome).isEqualTo(counted(5L, 6L, 7L));
    assertThat(shard.read("r")).containsExactly("f:b=3");
  }

  @Test
  void pickedTimestampsRiseEvenWhenTheNextOwnersClockIsBehind() throws InterruptedException {
    shard.write("r", put("f:a", "1"));
    cluster.moveClock(-60_000_000);
    HostedShard afterCrash = cluster.open(shard.crash());
    afterCrash.write("r", put("f:a", "2"));
    HostedShard afterSplit = cluster.open(afterCrash.close().from(bytes("m")));
    afterSplit.write("r", put("f:a", "3"));

    assertThat(afterSplit.read("r")).containsExactly("f:a=3", "f:a=2", "f:a=1");
  }

  @Test
  void onlyTheRowsThatWereStampedAheadStayAhead() throws InterruptedException {
    shard.write("before", put("f:a", "1"));
    cluster.moveClock(7_200_000_000L);
    shard.write("meanwhile", put("g:other", "1"));
    long ahead = shard.lastPickedTimestamp();
    cluster.moveClock(-7_100_000_000L);
    HostedShard heir = cluster.open(shard.close());

    // More rows than are remembered, and a clock that stands still.
    for (int round = 0; round < 3; round++) {
      for (int row = 0; row < 40; row++) {
        heir.write(row == 0 ? "before" : "new " + row, put("f:a", "2"));
        assertThat(heir.lastPickedTimestamp()).isEqualTo(cluster.wallMicros() + round);
      }
      for (int again = 0; again < 2; again++) {
        heir.write("meanwhile", increment("f:n", 1));
        assertThat(heir.lastPickedTimestamp()).isGreaterThan(ahead);
        ahead = heir.lastPickedTimestamp();
      }
      cluster.replaceCache(0);
      heir = cluster.open(round == 0 ? heir.crash() : heir.close());
    }
  }

  @Test
  void anIncrementsSumIsTheNewestVersionEvenAtTheLastTimestamp() {
    shard.write("r", putAt("f:n", "\0\0\0\0\0\0\0\1", Long.MAX_VALUE - 1));

    for (long sum = 2; sum < 5; sum++) {
      assertThat(shard.write("r", increment("f:n", 1))).isEqualTo(counted(sum));
    }
  }

  @Test
  void aBadChangeIsRefusedWholeAndLogsNothing() {
    assertThat(shard.write("r", put("f:a", "1"), put("nope:a", "1")))
        .isEqualTo(new Outcome.Invalid("the table has no family 'nope'", true));
    assertThat(shard.write("r", put("f:a", "1"), putAt("f:b", "1", -1)))
        .isEqualTo(new Outcome.Invalid("a timestamp cannot be negative"));

    assertThat(shard.read("r")).isEmpty();
    assertThat(shard.log()).isEmpty();
  }

  @Test
  void aRowOfAnotherShardIsRefused() {
    HostedShard upper = cluster.open(shard.crash().from(bytes("m")));

    assertThat(upper.write("a", put("f:a", "1"))).isInstanceOf(Outcome.Invalid.class);
    assertThatThrownBy(() -> upper.read("a")).isInstanceOf(InvalidRequestException.class);
  }

  @Test
  void incrementsOfOneCounterBuildOnEachOtherWhileInFlightAndUnseen() {
    List<CompletableFuture<Outcome>> outcomes =
        Stream.generate(() -> shard.shard().write(cluster.change("r", null, increment("g:n", 1))))
            .limit(100)
            .toList();

    assertThat(outcomes).noneMatch(CompletableFuture::isDone);
    assertThat(shard.read("r")).isEmpty();
    shard.sync();
    assertThat(outcomes.getLast()).isCompletedWithValue(counted(100L));
  }

  @Test
  void abandoningLeavesChangesInFlightUncertainAndUnseen() {
    Change change = cluster.change("r", null, put("f:a", "1"));
    CompletableFuture<Outcome> first = shard.shard().write(change);
    CompletableFuture<Outcome> retry = shard.shard().write(change);

    shard.shard().abandon();
    shard.sync();

    assertThat(first).isCompletedWithValue(new Outcome.Uncertain());
    assertThat(retry).isCompletedWithValue(new Outcome.Uncertain());
    assertThat(shard.write(change)).isEqualTo(new Outcome.NotServing());
    assertThat(shard.read("r")).isEmpty();
  }

  @Test
  void editsCannotBeAppliedOutOfOrder() {
    shard.shard().write(cluster.change("r", null, put("f:a", "1")));
    shard.shard().write(cluster.change("r", null, put("f:a", "2")));

    assertThatThrownBy(shard.inFlight().getLast()::apply).isInstanceOf(IllegalStateException.class);
  }

  @Test
  void theLargestValuesSurviveReplayAndFlush() throws InterruptedException {
    var value = new byte[10 << 20];
    new Random(1).nextBytes(value);
    shard.write("a", put("f:a", "small"));
    shard.write("r", new Mutation.Put(column("f:a"), value, OptionalLong.empty()));

    HostedShard reopened = cluster.open(cluster.open(shard.crash()).close());

    assertThat(reopened.shard().get(bytes("r"), EVERYTHING, 1).cells().getFirst().value())
        .isEqualTo(value);
  }
}
