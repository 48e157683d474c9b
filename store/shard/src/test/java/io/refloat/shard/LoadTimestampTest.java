package io.refloat.shard;

import static io.refloat.shard.fixture.Words.bytes;
import static io.refloat.shard.fixture.Words.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.shard.fixture.HostedShard;
import io.refloat.shard.fixture.ShardRecord;
import io.refloat.shard.fixture.TestCluster;
import io.refloat.shard.model.FamilySpec;
import io.refloat.shard.model.LoadTimestamp;
import io.refloat.shard.model.Schema;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In a table of milliseconds, no put gets the timestamp of a load that is still staged. */
class LoadTimestampTest {
  private static final long MINUTE = 60_000_000;

  private final TestCluster cluster = new TestCluster();
  private HostedShard shard;

  LoadTimestampTest() {
    cluster.adopt(new Schema(1, 1, List.of(new FamilySpec(1, "f", 100, 0)), true));
    shard = cluster.openEmpty();
  }

  @Test
  void eachLoadGetsAMillisecondOfItsOwnWhileTheClockIsBehindTheShard() {
    putAhead("r", 1_000_500);
    long floor = shard.lastPickedTimestamp();

    long first = stamp(1).micros();
    cluster.moveClock(400_000);

    assertThat(first / 1_000).isGreaterThan(floor / 1_000);
    assertThat(stamp(2).micros() / 1_000).isGreaterThan(first / 1_000);
  }

  @Test
  void theManyFilesOfOneLoadPutNoTimestampFurtherAhead() {
    for (int file = 0; file < 1_000; file++) {
      stamp(1);
    }
    shard.write("r", put("f:q", "v"));

    assertThat(shard.lastPickedTimestamp() - cluster.wallMicros()).isLessThan(20_000);
  }

  @Test
  void notInARowThatIsUnderASecondAheadWhileAnotherIsFarAhead() {
    putAhead("r", 500_000);
    putAhead("far", MINUTE);

    assertThat(stampOf("r")).isNotIn(putsOverTime("r"));
  }

  @Test
  void norAsTheClockReachesTheLoadsTimestamp() {
    putAhead("r", 20_000_000);
    putAhead("far", MINUTE);
    long ofLoad = stampOf("r");
    cluster.moveClock(ofLoad - cluster.wallMicros());

    assertThat(ofLoad).isNotIn(putsOverTime("r"));
  }

  @Test
  void norAfterTheTimeHasSteppedBack() {
    long ofLoad = stampOf("r");
    putAhead("far", MINUTE);
    cluster.moveClock(-20_000);

    assertThat(ofLoad).isNotIn(putsOverTime("r"));
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 3_000_000})
  void norInEitherChildOfASplit(long lead) {
    putAhead("z", lead);
    cluster.moveClock(1_000);
    long ofLoad = stampOf("z");
    ShardRecord parent = shard.crash();
    cluster.moveClock(-20_000);
    shard = cluster.open(parent.from(bytes("m")));

    assertThat(ofLoad).isNotIn(putsOverTime("z"));
  }

  private void putAhead(String row, long micros) {
    cluster.moveClock(micros);
    shard.write(row, put("f:q", "ahead"));
    cluster.moveClock(-micros);
  }

  private LoadTimestamp stamp(long load) {
    LoadTimestamp picked = shard.shard().timestampForLoad(load);
    shard.sync();
    return picked;
  }

  /** As it is stored. */
  private long stampOf(String row) {
    long micros = shard.shard().timestampForLoad(stamp(1), bytes(row));
    shard.sync();
    return cluster.schema().roundedDown(micros);
  }

  /** The timestamps of sixty puts, each a little over a millisecond after the last. */
  private List<Long> putsOverTime(String row) {
    var stored = new ArrayList<Long>();
    for (int i = 0; i < 60; i++) {
      shard.write(row, put("f:q", "put"));
      stored.add(cluster.schema().roundedDown(shard.lastPickedTimestamp()));
      cluster.moveClock(1_100);
    }
    return stored;
  }
}
