package io.refloat.shard;

import static io.refloat.shard.fixture.Words.APPLIED;
import static io.refloat.shard.fixture.Words.EVERYTHING;
import static io.refloat.shard.fixture.Words.bytes;
import static io.refloat.shard.fixture.Words.delete;
import static io.refloat.shard.fixture.Words.put;
import static io.refloat.shard.fixture.Words.putAt;
import static io.refloat.shard.fixture.Words.show;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.shard.fixture.HostedShard;
import io.refloat.shard.fixture.ShardRecord;
import io.refloat.shard.fixture.TestCluster;
import io.refloat.shard.fixture.Words;
import io.refloat.shard.model.Change;
import io.refloat.shard.model.Condition;
import io.refloat.shard.model.FamilySpec;
import io.refloat.shard.model.KeyRange;
import io.refloat.shard.model.Mutation;
import io.refloat.shard.model.Outcome;
import io.refloat.shard.model.ResultCell;
import io.refloat.shard.model.ResultPage;
import io.refloat.shard.model.ResultRow;
import io.refloat.shard.model.RowPosition;
import io.refloat.shard.model.ScanSpec;
import io.refloat.shard.model.Selection;
import io.refloat.storage.memory.Faults;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard in which one row has a lag, so that the others get a new horizon every second. */
class SlowWriterTest {
  private static final long SECOND = 1_000_000;
  private static final long HOUR = 3_600 * SECOND;

  private final TestCluster cluster = new TestCluster(ShardSettings.DEFAULT);
  private HostedShard shard = cluster.openEmpty();

  @BeforeEach
  void putFromBehind() {
    long behind = cluster.wallMicros() - 48 * HOUR;
    Change put = cluster.change("slow", null, putAt("f:q", "v", behind));
    apply(
        new Change(
            put.id(), put.row(), null, put.mutations(), put.stamping(), put.pinned(), behind));
    limitAge(HOUR);
  }

  @ParameterizedTest
  @ValueSource(strings = {"row", "slow"})
  void aSlowConditionEndsAndJudgesWhatAReadWouldReturn(String row) throws InterruptedException {
    for (int i = 0; i < 200; i++) {
      shard.write(row, put("g:" + i, "v".repeat(30_000)));
    }
    ShardRecord record = shard.close();
    cluster.replaceCache(0);
    shard = cluster.open(record);
    shard.write(
        row, IntStream.range(0, 200).mapToObj(i -> delete("g:" + i)).toArray(Mutation[]::new));
    long start = cluster.wallMicros();
    for (int i = 0; i < 1_000; i++) {
      shard.write(row, putAt("f:" + i, "v", start - HOUR + i * SECOND));
    }
    cluster
        .storage()
        .inject(
            (_, _) -> {
              cluster.moveClock(cluster.wallMicros() - start < HOUR ? 2 * SECOND : 0);
              return Faults.Fate.PROMPT;
            });
    List<ResultCell> judged = new ArrayList<>();
    var condition = new Condition.OnCells(Selection.NEWEST, judged::addAll);

    apply(cluster.change(row, condition, delete("g:0")));

    assertThat(cluster.wallMicros() - start).isBetween(2 * SECOND, 1_000 * SECOND);
    cluster.storage().inject((_, _) -> Faults.Fate.PROMPT);
    assertThat(show(new ResultRow(bytes(row), judged, false))).isEqualTo(shard.read(row));
  }

  @Test
  void otherRowsGoOnExpiringAfterTheLimitIsRaised() {
    assertThat(shard.read("row")).isEmpty();
    limitAge(24 * HOUR);
    long now = cluster.wallMicros();
    shard.write(
        "row", putAt("f:old", "v", now - 30 * HOUR), putAt("f:young", "v", now - 20 * HOUR));
    cluster.moveClock(3 * SECOND);

    assertThat(shard.read("row")).containsExactly("f:young=v");
    assertThat(shard.read("slow")).containsExactly("f:q=v");
  }

  @Test
  void theRestOfARowIsReadUnderTheHorizonsOfItsFirstPiece() {
    long oldest = cluster.wallMicros() - HOUR;
    shard.write(
        "row",
        put("f:1", "v"),
        putAt("f:2", "gone", oldest),
        putAt("f:3", "brief", oldest + 3 * SECOND));
    cluster.moveClock(2 * SECOND);
    assertThat(shard.read("row")).containsExactly("f:1=v", "f:3=brief");
    ResultPage first = piece(null);
    cluster.moveClock(2 * SECOND);
    assertThat(shard.read("row")).containsExactly("f:1=v");

    assertThat(piece(first.cut()).rows()).flatMap(Words::show).containsExactly("f:3=brief");
  }

  private ResultPage piece(@Nullable RowPosition after) {
    var range = new KeyRange(bytes("row"), bytes("row\0"));
    return shard.shard().scan(new ScanSpec(range, EVERYTHING, after, 10, 1));
  }

  private void limitAge(long micros) {
    cluster.alter(new FamilySpec(1, "f", 3, micros), TestCluster.G);
  }

  private void apply(Change change) {
    CompletableFuture<Outcome> outcome = shard.shard().write(change);
    shard.sync();
    assertThat(outcome.join()).isEqualTo(APPLIED);
  }
}
