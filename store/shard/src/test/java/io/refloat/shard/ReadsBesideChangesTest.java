package io.refloat.shard;

import static io.refloat.shard.fixture.Words.EVERYTHING;
import static io.refloat.shard.fixture.Words.bytes;
import static io.refloat.shard.fixture.Words.column;
import static io.refloat.shard.fixture.Words.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.shard.budget.MemoryBudget.Use;
import io.refloat.shard.budget.MemoryMeter;
import io.refloat.shard.file.ReadScope;
import io.refloat.shard.fixture.HostedShard;
import io.refloat.shard.fixture.TestCluster;
import io.refloat.shard.fixture.Words;
import io.refloat.shard.model.Condition;
import io.refloat.shard.model.FamilySpec;
import io.refloat.shard.model.KeyRange;
import io.refloat.shard.model.ScanSpec;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No read lacks both a cell that a limit took, and a change in flight that depended on it. */
class ReadsBesideChangesTest {
  private static final long AGE = 1_000;
  private static final Condition IS_HELD = new Condition.OnValue(column("f:lease"), bytes("held"));

  private final TestCluster cluster = new TestCluster();
  private final HostedShard shard;
  private final ReadScope scope;

  ReadsBesideChangesTest() {
    cluster.alter(new FamilySpec(1, "f", 2, AGE));
    shard = cluster.openEmpty();
    scope = ReadScope.waiting(MemoryMeter.unlimited(shard.budget(), Use.READ));
    shard.write("r", put("f:lease", "held"));
    cluster.moveClock(AGE - 10);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReadThatFindsALeaseExpiredWaitsForItsRenewal(boolean scans) {
    var renewal = shard.shard().write(cluster.change("r", IS_HELD, put("f:lease", "renewed")));
    cluster.moveClock(20);

    assertThat(read(scans)).containsExactly("f:lease=renewed");

    assertThat(scope.horizon()).isNotDone();
    shard.sync();
    assertThat(scope.horizon()).isCompletedWithValue(true);
    assertThat(renewal).isCompletedWithValue(Words.APPLIED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReadUnderALoweredLimitWaitsForAChangeThatWasJudgedUnderTheOld(boolean scans) {
    shard.write("r", put("f:lease", "second"));
    var hasBoth = new Condition.OnCells(EVERYTHING, cells -> cells.size() == 2);
    var _ = shard.shard().write(cluster.change("r", hasBoth, put("f:mark", "set")));
    cluster.alter(new FamilySpec(1, "f", 1, AGE));

    assertThat(read(scans)).containsExactly("f:lease=second", "f:mark=set");

    assertThat(scope.horizon()).isNotDone();
    shard.crash();
    assertThat(scope.horizon()).isCompletedWithValue(false);
  }

  @Test
  void noOtherReadWaitsForAChangeInFlight() {
    cluster.alter(new FamilySpec(1, "f", 1, AGE));
    var _ = shard.shard().write(cluster.change("r", IS_HELD, put("f:lease", "renewed")));

    assertThat(read(false)).containsExactly("f:lease=held");
    assertThat(scope.horizon()).isNull();
  }

  private List<String> read(boolean scans) {
    var all = new ScanSpec(KeyRange.ALL, EVERYTHING, null, 10, 1 << 20);
    return scans
        ? shard.shard().scan(all, scope).rows().stream()
            .flatMap(it -> Words.show(it).stream())
            .toList()
        : Words.show(shard.shard().get(bytes("r"), EVERYTHING, 1 << 20, scope));
  }
}
