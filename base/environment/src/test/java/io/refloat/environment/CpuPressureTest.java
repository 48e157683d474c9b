package io.refloat.environment;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class CpuPressureTest {
  private static final Duration PROMPT = Duration.ofNanos(20_000);

  private final CpuPressure pressure = new CpuPressure(0);
  private long nowNanos;

  @Test
  void aBusyMachineWithProcessorsToSpareStretchesNothing() {
    wakeTwentyTimesASecond(60, Duration.ofNanos(500_000));
    assertThat(pressure.slowdown()).isOne();
  }

  @Test
  void norDoesOneLongWait() {
    wakeTwentyTimesASecond(10, PROMPT);
    pressure.record(1, Duration.ofMillis(50).toNanos(), nowNanos);
    assertThat(pressure.slowdown()).isOne();
  }

  @Test
  void starvationShowsWithinTwoSecondsOfAStartAndIsSoonForgotten() {
    wakeTwentyTimesASecond(2, Duration.ofMillis(3));
    assertThat(pressure.slowdown()).isEqualTo(10);
    wakeTwentyTimesASecond(10, PROMPT);
    assertThat(pressure.slowdown()).isOne();
  }

  private void wakeTwentyTimesASecond(int seconds, Duration eachWait) {
    for (int reading = 0; reading < 2 * seconds; reading++) {
      nowNanos += Duration.ofMillis(500).toNanos();
      pressure.record(10, 10 * eachWait.toNanos(), nowNanos);
    }
  }
}
