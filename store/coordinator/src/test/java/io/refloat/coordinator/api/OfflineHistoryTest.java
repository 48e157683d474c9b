package io.refloat.coordinator.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.protocol.inspection.OfflineSeries;
import io.refloat.protocol.inspection.Overview;
import java.util.List;
import org.junit.jupiter.api.Test;

class OfflineHistoryTest {
  private static final long SECOND = 1_000_000;

  private final OfflineHistory history = new OfflineHistory();

  @Test
  void anOutageOfAMomentSurvivesADayOfChurnInBoundedMemory() {
    history.record(0, 16_000);
    for (long tick = 1; tick < 20 * 86_000; tick++) {
      history.record(tick * SECOND / 20, (int) (tick % 7));
    }

    assertThat(series()).allMatch(it -> it.getPointsCount() <= OfflineHistory.INTERVALS + 1);
    assertThat(series().getLast().getPoints(0).getPeak()).isEqualTo(16_000);
  }

  @Test
  void aQuietClusterAddsNothingAndAClockThatGoesBackKeepsTheOrder() {
    history.record(1_000 * SECOND, 0);
    history.record(2_000 * SECOND, 0);
    history.record(500 * SECOND, 9);

    assertThat(series().getFirst().getPointsList())
        .containsExactly(
            OfflineSeries.Point.newBuilder()
                .setMicros(1_000 * SECOND)
                .setPeak(9)
                .setLast(9)
                .build());
  }

  private List<OfflineSeries> series() {
    var overview = Overview.newBuilder();
    history.addTo(overview);
    return overview.getOfflineList();
  }
}
