package io.refloat.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.coordinator.state.ClusterHistory.SeenCoordinator;
import io.refloat.coordinator.state.ClusterHistory.Silence;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ClusterHistoryTest {
  @Test
  void onlyTheLatestEntriesOfEachKindAreKept() {
    ClusterHistory history = ClusterHistory.NONE;
    for (int i = 1; i <= 1_500; i++) {
      history =
          history
              .with(ClusterHistory.of(new Silence(i, i + 1, 1)))
              .with(ClusterHistory.of(new SeenCoordinator("c" + i, "r", "a:1", Duration.ZERO)));
    }

    assertThat(history.silences()).hasSize(100).allMatch(it -> it.startMicros() > 1_400);
    assertThat(history.coordinators()).hasSize(16);
  }
}
