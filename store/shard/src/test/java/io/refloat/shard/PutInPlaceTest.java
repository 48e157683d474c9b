package io.refloat.shard;

import static io.refloat.shard.fixture.Words.EVERYTHING;
import static io.refloat.shard.fixture.Words.bytes;
import static io.refloat.shard.fixture.Words.column;
import static io.refloat.shard.fixture.Words.delete;
import static io.refloat.shard.fixture.Words.put;
import static io.refloat.shard.fixture.Words.putAt;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.shard.fixture.HostedShard;
import io.refloat.shard.fixture.TestCluster;
import io.refloat.shard.model.FamilySpec;
import io.refloat.shard.model.FormerLimits;
import io.refloat.shard.model.Mutation;
import io.refloat.shard.model.Outcome;
import io.refloat.shard.model.ResultCell;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cluster's clock stands still, early in the millisecond {@link #milli}. */
class PutInPlaceTest {
  private final TestCluster cluster = new TestCluster();
  private final long milli;
  private HostedShard shard = cluster.openEmpty();

  PutInPlaceTest() {
    cluster.moveClock(1_100 - cluster.wallMicros() % 1_000);
    milli = cluster.wallMicros() - 100;
  }

  private static Mutation inPlace(String column, String value, long timestamp) {
    return new Mutation.PutInPlace(column(column), bytes(value), timestamp);
  }

  private long newestTimestamp(String column) {
    var read = (Outcome.Applied) shard.write("r", new Mutation.ReadTimestamp(column(column)));
    return read.counters().getFirst();
  }

  private void keep(String where) throws InterruptedException {
    switch (where) {
      case "file" -> shard.flush();
      case "compacted" -> {
        shard.flush();
        shard.compact();
      }
      case "log" -> shard = cluster.open(shard.crash());
      default -> {}
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"memory", "file", "compacted", "log"})
  void itReplacesTheNewestVersionThatAServerStampedInItsMillisecond(String where)
      throws InterruptedException {
    shard.write("r", put("f:a", "first"), put("f:b", "other"), put("g:a", "old"));
    shard.write("r", put("f:a", "second"));

    for (String value : List.of("x", "y")) {
      keep(where);
      shard.write("r", inPlace("g:a", value, milli), inPlace("f:a", value, milli));

      assertThat(shard.read("r"))
          .containsExactly("f:a=" + value, "f:a=first", "f:b=other", "g:a=" + value);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"memory", "file", "log"})
  void itLeavesAVersionWhoseTimestampAClientChose(String where) throws InterruptedException {
    shard.write("r", putAt("f:a", "native", milli + 5), inPlace("f:a", "gateway", milli + 7));
    keep(where);

    shard.write("r", inPlace("f:a", "whole", milli));

    assertThat(shard.read("r")).containsExactly("f:a=gateway", "f:a=native", "f:a=whole");
  }

  @Test
  void itReplacesNothingAtAnotherTime() {
    shard.write("r", put("f:a", "1"), put("f:b", "1"), put("f:c", "1"));

    shard.write(
        "r",
        inPlace("f:a", "2", milli - 1_000),
        inPlace("f:b", "2", milli + 1),
        inPlace("f:c", "2", Long.MAX_VALUE / 1_000 * 1_000));

    assertThat(shard.read("r"))
        .containsExactly("f:a=1", "f:a=2", "f:b=1", "f:b=2", "f:c=2", "f:c=1");
  }

  @Test
  void itTakesNoTimestampFromADeletedVersion() throws InterruptedException {
    for (Mutation delete :
        List.of(delete("f:a"), new Mutation.DeleteFamily("f"), new Mutation.DeleteRow())) {
      shard.write("r", put("f:a", "old"));
      shard.flush();
      shard.write("r", delete);
      shard.write("r", inPlace("f:a", "new", milli));
      assertThat(newestTimestamp("f:a")).isEqualTo(milli);

      shard.write("r", put("f:a", "old"));
      shard.write("r", delete, inPlace("f:a", "new", milli));
      assertThat(newestTimestamp("f:a")).isEqualTo(milli);
    }
  }

  @Test
  void aDeleteElsewhereInTheRowHidesNothingFromIt() {
    shard.write("r", put("f:b", "old"));
    shard.write("r", delete("f:a"), delete("f:c"), new Mutation.DeleteFamily("g"));

    shard.write("r", inPlace("f:", "1", milli), inPlace("f:b", "new", milli));

    assertThat(shard.read("r")).containsExactly("f:=1", "f:b=new");
  }

  @Test
  void itTakesNoTimestampFromAVersionThatAFormerLimitHid() {
    cluster.alter(new FamilySpec(1, "f", 1, 0));
    shard.write("r", put("f:a", "hidden"));
    shard.write("r", putAt("f:a", "newer", milli + 5_000));
    cluster.alter(new FamilySpec(1, "f", 5, 0, List.of(new FormerLimits(0, 1, 0))));

    shard.write("r", inPlace("f:a", "new", milli));

    assertThat(shard.shard().get(bytes("r"), EVERYTHING, 1 << 20).cells())
        .map(ResultCell::timestampMicros)
        .containsExactly(milli + 5_000, milli);
  }

  @ParameterizedTest
  @ValueSource(strings = {"memory", "file", "compacted", "log"})
  void itStillReplacesTheVersionsThatAFormerLimitLeft(String where) throws InterruptedException {
    cluster.alter(new FamilySpec(1, "f", 2, 0));
    shard.write("r", put("f:a", "deleted"), putAt("f:b", "deleted", milli + 9_000));
    shard.write("r", delete("f:a"), delete("f:b"));
    shard.write("r", put("f:a", "old"), put("f:b", "old"));
    shard.write("r", putAt("f:b", "newer", milli + 5_000));
    cluster.alter(new FamilySpec(1, "f", 5, 0, List.of(new FormerLimits(0, 2, 0))));
    keep(where);

    shard.write(
        "r",
        inPlace("f:a", "new", milli),
        inPlace("f:b", "top", milli + 7_000),
        inPlace("f:b", "new", milli));

    assertThat(shard.read("r")).containsExactly("f:a=new", "f:b=top", "f:b=newer", "f:b=new");
  }

  @Test
  void itReplacesAnEarlierPutOfItsOwnChange() {
    shard.write("r", put("f:a", "old"), inPlace("f:a", "new", milli));

    assertThat(shard.read("r")).containsExactly("f:a=new");
  }
}
