package io.refloat.coordinator.detection;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.coordinator.state.IncarnationId;
import io.refloat.environment.Timeouts;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class IsolationTest {
  private final FailureDetector detector = new FailureDetector(Timeouts.DEFAULT, 0);
  private long nanos;

  @Test
  void aJoinPutsOffTheResignationOfACoordinatorWhoseServersHaveAllDied() {
    detector.watch(new IncarnationId(1), "rack");
    detector.forget(new IncarnationId(1));
    assertThat(resignsWithin(Duration.ofSeconds(7))).isFalse();

    detector.expect(new IncarnationId(2), "rack");

    assertThat(resignsWithin(Duration.ofSeconds(7))).isFalse();
    assertThat(resignsWithin(Duration.ofSeconds(7))).isTrue();
  }

  private boolean resignsWithin(Duration time) {
    for (long end = nanos + time.toNanos(); nanos < end; nanos += FailureDetector.TICK.toNanos()) {
      if (detector.tick(nanos, Duration.ZERO, Duration.ZERO).cutOff()) {
        return true;
      }
    }
    return false;
  }
}
