package io.refloat.fileservice.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import org.junit.jupiter.api.Test;

class SnapshotScheduleTest {
  private static final SnapshotSchedule SCHEDULE = new SnapshotSchedule(100_000);
  private static final int MEMBERS = 5;
  private static final int NAMES = 8_000_000;

  @Test
  void aSmallCatalogWaitsOnlyForItsChanges() {
    assertThat(SCHEDULE.isDue(99_999, 1_000, 3, MEMBERS, 0)).isFalse();
    assertThat(SCHEDULE.isDue(100_000, 1_000, 3, MEMBERS, 0)).isTrue();
  }

  @Test
  void theMembersOfALargeOneBeginFarApartAndEachSoon() {
    var lastBegun = new HashMap<Integer, Long>();
    for (long second = 0; second < 90; second++) {
      for (int place = 0; place < MEMBERS; place++) {
        assertThat(SCHEDULE.isDue(400_000, NAMES, place, MEMBERS, second * 1_000_000)).isFalse();
        if (SCHEDULE.isDue(500_000, NAMES + place, place, MEMBERS, second * 1_000_000)) {
          long now = second;
          lastBegun.remove(place);
          assertThat(lastBegun.values()).allMatch(other -> now - other > 10);
          lastBegun.put(place, second);
        }
      }
    }
    assertThat(lastBegun).hasSize(MEMBERS);
  }

  @Test
  void aClockThatStandsStillDoesNotLetTheLogGrowForEver() {
    assertThat(SCHEDULE.isDue(2_000_000, NAMES, 3, MEMBERS, 0)).isTrue();
  }
}
