package io.refloat.server.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.environment.Timeouts;
import io.refloat.environment.clock.Bounds;
import io.refloat.environment.clock.ClockLimits;
import io.refloat.environment.clock.ClockReading;
import io.refloat.environment.clock.ProcessClocks;
import org.junit.jupiter.api.Test;

class RecentAgreementsTest {
  @Test
  void anAgreementCoversOnlyTheSameClockWhileNeitherHasRunForLong() {
    var recent = new RecentAgreements(ClockLimits.of(Timeouts.DEFAULT));
    recent.add(reading(1, 500_000, 1_000));
    recent.add(reading(2, 900_000, 1_000));

    assertThat(recent.cover(reading(1, 501_000, 2_000), 0)).isTrue();
    assertThat(recent.cover(reading(1, 520_000, 21_000), 0)).as("kept pace").isTrue();
    assertThat(recent.cover(reading(1, 520_000, 16_000), 0)).as("gained 5 ms").isFalse();
    assertThat(recent.cover(reading(1, 515_000, 21_000), 0)).as("lost 5 ms").isFalse();
    assertThat(recent.cover(reading(1, 530_000, 31_000), 0)).as("too long ago").isFalse();
    assertThat(recent.cover(reading(3, 501_000, 2_000), 0)).as("another process").isFalse();
    assertThat(recent.cover(reading(1, 700_000, 2_000), 0)).as("this clock stood still").isFalse();
    assertThat(recent.cover(reading(1, 501_000, 200_000), 0)).as("that one did").isFalse();
    assertThat(recent.cover(reading(1, 501_000, 2_000), 1_500)).as("after a correction").isFalse();
  }

  private static ClockReading reading(long process, long shownMicros, long askedMicros) {
    var clocks = new ProcessClocks.Values(process, shownMicros, 0, 0);
    return new ClockReading(
        "n", "m", true, clocks, new Bounds(askedMicros, askedMicros + 100), null);
  }
}
