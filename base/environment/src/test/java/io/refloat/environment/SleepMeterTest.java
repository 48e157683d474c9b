package io.refloat.environment;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SleepMeterTest {
  private long monotonic = -5_000;
  private long wall = 1_800_000_000_000L;
  private long uptime = 70_000;
  private final SleepMeter meter = new SleepMeter(() -> monotonic, () -> wall, () -> uptime);

  @Test
  void sleepsAddUp() {
    pass(1_000, 61_000, 61_000);
    assertThat(meter.sleptMillis()).isEqualTo(60_000);

    pass(1_000, 1_200, 1_200);
    assertThat(meter.sleptMillis()).isEqualTo(60_200);
  }

  @Test
  void aWallClockThatIsSetIsNoSleep() {
    pass(1_000, 61_000, 1_010);
    assertThat(meter.sleptMillis()).isZero();

    pass(1_000, -59_000, 990);
    assertThat(meter.sleptMillis()).isZero();
  }

  @Test
  void norIsItWhenTheUptimeCouldNotBeReadTheTimeBefore() {
    pass(0, 60_000, -uptime);
    assertThat(meter.sleptMillis()).isZero();

    pass(0, 60_000, 70_000);
    assertThat(meter.sleptMillis()).isZero();
  }

  private void pass(long byMonotonic, long byWall, long byUptime) {
    monotonic += byMonotonic;
    wall += byWall;
    uptime += byUptime;
  }
}
