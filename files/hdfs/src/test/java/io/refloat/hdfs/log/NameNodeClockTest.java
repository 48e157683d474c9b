package io.refloat.hdfs.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.junit.jupiter.api.Test;

/** Until it is moved, the wall clock is 9,000 ahead of the monotonic one, which is now at 500. */
class NameNodeClockTest {
  @Test
  void aClockThatWasLeftAloneOrSetAheadIsBelieved() {
    assertThat(corrected(9_500, beat(9_100, 100), beat(9_490, 490), beat(0, 0))).isEqualTo(9_500);
    assertThat(corrected(20_500, beat(9_100, 100), beat(20_490, 490))).isEqualTo(20_500);
    assertThat(corrected(9_500)).isEqualTo(9_500);
  }

  @Test
  void theLastHeartbeatOfADataNodeThatIsAwayGivesASetBackAway() {
    assertThat(corrected(2_500, beat(9_100, 100), beat(2_490, 490))).isEqualTo(9_500);
  }

  @Test
  void justAfterASetBackItIsAtLeastTheTimeOfTheLastHeartbeat() {
    assertThat(corrected(2_500, beat(9_490, 490))).isEqualTo(9_490);
  }

  private static long corrected(long nowMillis, DatanodeInfo... nodes) {
    return NameNodeClock.withoutSetBack(nowMillis, List.of(nodes));
  }

  private static DatanodeInfo beat(long wallMillis, long monotonicMillis) {
    return new DatanodeInfo.DatanodeInfoBuilder()
        .setLastUpdate(wallMillis)
        .setLastUpdateMonotonic(monotonicMillis)
        .build();
  }
}
