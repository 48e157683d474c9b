package io.refloat.fileservice.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ReadPaceTest {
  @Test
  void whenEveryLargeReadIsSlowAboutATenthAreHedged() {
    var pace = new ReadPace();
    int hedged = 0;

    for (int read = 0; read < 1_000; read++) {
      hedged += pace.affordHedge(HedgedRead.MAX_BYTES) ? 1 : 0;
      pace.record(Duration.ofSeconds(1), HedgedRead.MAX_BYTES);
    }

    assertThat(hedged).isBetween(100, 110);
  }

  @Test
  void aBurstOfSmallReadsFromASilentNodeIsHedgedWhole() {
    var pace = new ReadPace();

    for (int read = 0; read < 500; read++) {
      assertThat(pace.affordHedge(16 << 10)).isTrue();
    }
  }
}
