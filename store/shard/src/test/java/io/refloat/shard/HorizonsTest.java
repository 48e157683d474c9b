package io.refloat.shard;

import static io.refloat.shard.fixture.TestCluster.START_MICROS;
import static io.refloat.shard.fixture.Words.APPLIED;
import static io.refloat.shard.fixture.Words.EVERYTHING;
import static io.refloat.shard.fixture.Words.bytes;
import static io.refloat.shard.fixture.Words.column;
import static io.refloat.shard.fixture.Words.counted;
import static io.refloat.shard.fixture.Words.increment;
import static io.refloat.shard.fixture.Words.put;
import static io.refloat.shard.fixture.Words.putAt;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.shard.budget.MemoryBudget.Use;
import io.refloat.shard.budget.MemoryMeter;
import io.refloat.shard.file.ReadScope;
import io.refloat.shard.fixture.HostedShard;
import io.refloat.shard.fixture.ShardRecord;
import io.refloat.shard.fixture.TestCluster;
import io.refloat.shard.model.Condition;
import io.refloat.shard.model.FamilySpec;
import io.refloat.shard.model.FormerLimits;
import io.refloat.shard.model.KeyRange;
import io.refloat.shard.model.RowPosition;
import io.refloat.shard.model.ScanSpec;
import io.refloat.shard.model.Selection;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;

/** What was once hidden for its age stays hidden when the time goes back, and nothing else does. */
class HorizonsTest {
  private static final long AGE = 1_000;

  private final TestCluster cluster = new TestCluster();
  private HostedShard shard;

  HorizonsTest() {
    cluster.alter(new FamilySpec(1, "f", 2, AGE));
    shard = cluster.openEmpty();
  }

  @Test
  void aHiddenCellStaysSoThroughDeathsRunsFlushesAndCloses() throws InterruptedException {
    hideAndGoBack("r");
    assertThat(shard.read("r")).isEmpty();
    assertThat(cluster.openLeavingInLog(shard.crash()).read("r")).isEmpty();
    shard = cluster.open(cluster.open(shard.crash()).crash());
    assertThat(shard.read("r")).as("after two deaths").isEmpty();

    hideAndGoBack("in a run");
    shard.write("later", put("f:q", "so that the tail has no horizon"));
    shard.splitAhead();
    shard = cluster.open(shard.die());
    assertThat(shard.read("in a run")).isEmpty();

    shard = cluster.open(shard.close());
    assertThat(shard.read("in a run")).as("after a close").isEmpty();
    shard.compact();
    assertThat(cluster.open(shard.close()).read("r")).as("after a compaction").isEmpty();
  }

  @Test
  void bothChildrenOfASplitGetAHorizonThatIsOnlyInTheLog() {
    shard.write("a", put("f:q", "v"));
    hideAndGoBack("z");
    ShardRecord parent = shard.crash();

    assertThat(cluster.open(parent.below(bytes("m"))).read("a")).isEmpty();
    assertThat(cluster.open(parent.from(bytes("m"))).read("z")).isEmpty();
  }

  @Test
  void afterAMergeAHorizonSparesTheRowsOfTheOtherShard() throws InterruptedException {
    ShardRecord parent = shard.close();
    HostedShard other = cluster.open(parent.from(bytes("m")));
    shard = cluster.open(parent.below(bytes("m")));
    hideAndGoBack("a");
    other.write("z", put("f:q", "written later, in an earlier epoch"));

    HostedShard merged = cluster.open(shard.close().mergeWith(other.close()));
    merged.compact();

    assertThat(merged.read("a")).isEmpty();
    assertThat(merged.read("z")).hasSize(1);
  }

  @Test
  void aLaterPutBelowAHorizonLivesUntilItExpiresItself() {
    hideAndGoBack("r");
    shard.write("r", putAt("f:q", "new", START_MICROS - 1));
    assertThat(shard.read("r")).containsExactly("f:q=new");

    cluster.moveClock(2 * AGE);
    assertThat(shard.read("r")).isEmpty();
    cluster.moveClock(-2 * AGE);

    assertThat(shard.read("r")).isEmpty();
  }

  @Test
  void whatAConditionFoundAbsentStaysSo() {
    shard.write("r", put("f:lock", "held"));
    cluster.moveClock(2 * AGE);
    var isFree = new Condition.OnValue(column("f:lock"), null);
    assertThat(shard.write(cluster.change("r", isFree, put("f:q", "v")))).isEqualTo(APPLIED);
    cluster.moveClock(-2 * AGE);

    assertThat(cluster.open(shard.crash()).read("r")).containsExactly("f:q=v");
  }

  @Test
  void soDoesWhatAnIncrementPassedOverEvenInItsOwnChange() {
    shard.write("stored", put("f:n", "no counter"));
    cluster.moveClock(2 * AGE);
    assertThat(shard.write("stored", increment("f:n", 1))).isEqualTo(counted(1L));
    assertThat(shard.write("own", putAt("f:n", "no counter", START_MICROS), increment("f:n", 1)))
        .isEqualTo(counted(1L));
    cluster.moveClock(-2 * AGE);

    assertThat(shard.read("stored")).hasSize(1);
    assertThat(shard.read("own")).hasSize(1);
  }

  @Test
  void aFlushDropsNoUnreadVersionWhoseLossCouldUncoverTheOneThatItReplaced()
      throws InterruptedException {
    shard.write("r", putAt("f:role", "admin", START_MICROS));
    shard.flush();
    shard.write("r", putAt("f:role", "revoked", START_MICROS));
    cluster.moveClock(2 * AGE);
    shard.flush();
    cluster.moveClock(-2 * AGE);

    assertThat(shard.read("r")).containsExactly("f:role=revoked");
  }

  @Test
  void whatALimitHidWhileItWasEndingStaysHiddenIfItEndsEarlier() {
    shard.write("r", put("f:q", "v"));
    raiseTheLimit(new FormerLimits(0, 2, START_MICROS + 1, true));
    assertThat(shard.read("r")).isEmpty();

    raiseTheLimit(new FormerLimits(0, 2, START_MICROS - 1));

    assertThat(cluster.open(shard.crash()).read("r")).isEmpty();
  }

  @Test
  void cellsThatCameWithNoHorizonGetOneThoughNobodyReadsThem() throws InterruptedException {
    shard.write("r", put("f:q", "hidden by an earlier release"));
    cluster.moveClock(2 * AGE);
    shard = cluster.open(shard.close());
    shard.shard().watchTime();
    cluster.moveClock(-2 * AGE);
    shard = cluster.open(shard.crash());
    shard.shard().watchTime();

    assertThat(shard.read("r")).isEmpty();
    assertThat(shard.log()).as("the second owner's log").isEmpty();
  }

  @Test
  void onlyAReadThatMeetsANewlyExpiredCellLogsAnything() {
    shard.write("old", put("f:q", "v"));
    shard.write("older", putAt("f:q", "v", START_MICROS - 1));
    cluster.moveClock(2 * AGE);
    shard.write("young", put("f:q", "v"));
    var recent = new Selection(List.of(), List.of(), 1, START_MICROS + AGE, 0, 0);

    shard.read("young");
    shard.shard().get(bytes("old"), recent, Integer.MAX_VALUE);
    assertThat(shard.log()).hasSize(3);

    for (String row : List.of("older", "old", "old")) {
      assertThat(shard.read(row)).isEmpty();
      cluster.moveClock(1);
    }
    assertThat(shard.log()).hasSize(4);
  }

  @Test
  void everyReadThatHidesACellDependsOnTheHorizonInFlight() {
    shard.write("r", put("f:q", "v"));
    cluster.moveClock(2 * AGE);
    shard.shard().write(cluster.change("holds the log up", null, put("f:q", "v")));
    ReadScope first = scopeAfterReading("r");
    cluster.moveClock(-2 * AGE);
    ReadScope second = scopeAfterReading("r");
    assertThat(first.horizon()).isNotDone();
    assertThat(second.horizon()).isNotDone();

    shard.crash();

    assertThat(first.horizon()).isCompletedWithValue(false);
    assertThat(second.horizon()).isCompletedWithValue(false);
  }

  @Test
  void aClosingShardRefusesOnlyTheReadsThatWouldNeedAHorizon() {
    shard.write("old", put("f:q", "v"));
    cluster.moveClock(2 * AGE);
    shard.write("young", put("f:q", "v"));
    shard.shard().stopWrites();

    assertThat(shard.read("young")).hasSize(1);
    assertThatThrownBy(() -> shard.read("old")).isInstanceOf(CancellationException.class);
  }

  @Test
  void norDoesItSayThatTheRowOfAScanInPiecesHasChanged() {
    shard.write("r", put("f:z", "expires"));
    cluster.moveClock(2 * AGE);
    shard.write("r", put("f:a", "v"));
    shard.shard().stopWrites();
    var rest =
        new ScanSpec(
            new KeyRange(bytes("r"), bytes("s")),
            EVERYTHING,
            new RowPosition(1, bytes("a"), 0, 0, 0, 0),
            1,
            1 << 20);

    assertThatThrownBy(() -> shard.shard().scan(rest)).isInstanceOf(CancellationException.class);
  }

  private void hideAndGoBack(String row) {
    shard.write(row, put("f:q", "v"));
    cluster.moveClock(2 * AGE);
    assertThat(shard.read(row)).isEmpty();
    cluster.moveClock(-2 * AGE);
  }

  private void raiseTheLimit(FormerLimits former) {
    cluster.alter(new FamilySpec(1, "f", 2, 0, List.of(former)));
  }

  private ReadScope scopeAfterReading(String row) {
    var scope = ReadScope.waiting(MemoryMeter.unlimited(shard.budget(), Use.READ));
    assertThat(shard.shard().get(bytes(row), EVERYTHING, 1 << 20, scope).cells()).isEmpty();
    return scope;
  }
}
