package io.refloat.shard;

import static io.refloat.shard.fixture.Words.APPLIED;
import static io.refloat.shard.fixture.Words.EVERYTHING;
import static io.refloat.shard.fixture.Words.bytes;
import static io.refloat.shard.fixture.Words.column;
import static io.refloat.shard.fixture.Words.put;
import static io.refloat.shard.fixture.Words.putAt;
import static io.refloat.shard.fixture.Words.show;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.shard.fixture.HostedShard;
import io.refloat.shard.fixture.TestCluster;
import io.refloat.shard.model.Change;
import io.refloat.shard.model.ColumnPredicate;
import io.refloat.shard.model.FamilySet;
import io.refloat.shard.model.Mutation;
import io.refloat.shard.model.Outcome;
import io.refloat.shard.model.Stamping;
import io.refloat.shard.model.TimeRange;
import io.refloat.shard.model.TimestampUnit;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Requests in microseconds to a table of any milliseconds, whose cells they cannot all name. */
class ReversedTimestampsTest {
  private final TestCluster cluster = new TestCluster();
  private final HostedShard shard = cluster.openEmpty();

  @BeforeEach
  void putInMillis() {
    cluster.alterInMillis(TimestampUnit.MILLIS, TestCluster.F, TestCluster.G);
    List<Mutation> puts =
        List.of(putAt("f:q", "reversed", Long.MAX_VALUE - 5), putAt("f:q", "plain", 5));
    var inMillis = new Stamping(TimestampUnit.MILLIS, Stamping.OnNewest.USUAL, false);
    Change empty = cluster.change("r", null);
    shard.write(new Change(empty.id(), empty.row(), null, puts, inMillis, FamilySet.NONE, 0));
  }

  @Test
  void aDeleteAtTheHighestMicrosecondTakesNoOtherVersion() {
    assertThat(delete(TimeRange.at(Long.MAX_VALUE))).isEqualTo(APPLIED);
    assertThat(delete(new TimeRange(Long.MAX_VALUE - 1, Long.MAX_VALUE))).isEqualTo(APPLIED);

    assertThat(versions()).containsExactly("f:q=reversed", "f:q=plain");
  }

  @Test
  void oneWithAnOpenEndTakesAllThatAreLater() {
    delete(new TimeRange(6_000, Long.MAX_VALUE));

    assertThat(versions()).containsExactly("f:q=plain");
  }

  private Outcome delete(TimeRange micros) {
    return shard.write("r", new Mutation.DeleteTimes(null, null, micros));
  }

  private List<String> versions() {
    return show(shard.shard().get(bytes("r"), EVERYTHING.in(TimestampUnit.MILLIS), 1 << 20));
  }

  @Test
  void aConditionTestsTheNewestValueInItsRangeWhateverItsTimestamp() {
    assertThat(putIf("reversed", TimeRange.ALL)).isEqualTo(APPLIED);
    assertThat(putIf("plain", TimeRange.ALL)).isEqualTo(new Outcome.ConditionNotMet());
    assertThat(putIf("plain", new TimeRange(4_001, 5_999))).isEqualTo(APPLIED);
    assertThat(putIf("plain", new TimeRange(0, 4_999))).isEqualTo(new Outcome.ConditionNotMet());
  }

  private Outcome putIf(String value, TimeRange micros) {
    var test =
        new ColumnPredicate(
            column("f:q"), ColumnPredicate.Comparison.EQUAL, bytes(value), micros, false);
    return shard.write(
        cluster.change("r", test.asCondition(TimestampUnit.MICROS), put("g:q", "v")));
  }
}
