package io.refloat.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class OverloadDetectorTest {
  private static final long WINDOW = Duration.ofSeconds(1).toNanos();

  private final OverloadDetector estimate = new OverloadDetector();

  @Test
  void aServerThatAnswersLessThanItIsOfferedForAWindowIsOverloaded() {
    pass(300, 100, 100);

    assertThat(estimate.offer(500, WINDOW, WINDOW)).isEqualTo(Duration.ofSeconds(5));
  }

  @Test
  void aFewRequestsBehindALostMessageAreNoOverload() {
    pass(3, 1, 2);

    assertThat(estimate.offer(2, WINDOW, WINDOW)).isZero();
  }

  @Test
  void anOverloadThatEndedLongAgoIsForgotten() {
    pass(300, 100, 100);

    assertThat(estimate.offer(500, 3 * WINDOW, WINDOW)).isZero();
  }

  @Test
  void otherLanesShareTheWaitOnlyIfTheServerIsShortOfProcessors() {
    pass(300, 100, 100);
    estimate.replied(true);
    estimate.offer(500, WINDOW, WINDOW);
    assertThat(estimate.waitForProcessorsNanos(500, WINDOW, WINDOW)).isEqualTo(5 * WINDOW);

    estimate.reset();
    pass(300, 100, 100);
    estimate.replied(false);
    estimate.offer(500, WINDOW, WINDOW);
    assertThat(estimate.waitForProcessorsNanos(500, WINDOW, WINDOW)).isZero();
  }

  private void pass(int offered, int answered, int backlog) {
    for (int i = 0; i < offered; i++) {
      estimate.offer(backlog, 0, WINDOW);
    }
    for (int i = 0; i < answered; i++) {
      estimate.answered();
    }
  }
}
