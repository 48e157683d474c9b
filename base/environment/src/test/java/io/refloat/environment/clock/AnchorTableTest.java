package io.refloat.environment.clock;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.environment.Timeouts;
import org.junit.jupiter.api.Test;

class AnchorTableTest {
  private static final ClockLimits LIMITS = ClockLimits.of(Timeouts.DEFAULT);
  private static final Bounds OFFSET = Bounds.exactly(0);

  private final AnchorTable table = new AnchorTable(LIMITS);

  @Test
  void eachAnchorGoesOnceItHasNotBeenHeardForTheSettlingTime() {
    hold(1, 10);
    hold(2, 20);
    hold(3, 30);
    hold(1, 40);

    assertHeldAt(LIMITS.settling() + 20, 0, 1L, 2L, 3L);
    assertHeldAt(LIMITS.settling() + 21, 0, 1L, 3L);
    assertHeldAt(LIMITS.settling() + 31, 0, 1L);
    assertHeldAt(LIMITS.settling() + 41, 0);
  }

  @Test
  void thatTimeCountsFromTheHoldersLastGap() {
    hold(1, 10);

    assertHeldAt(LIMITS.settling() + 50, 50, 1L);
    assertHeldAt(LIMITS.settling() + 51, 50);
  }

  private void hold(long process, long now) {
    table.put(new Anchor(process, "node-" + process, "machine", true, OFFSET, 0), now);
  }

  private void assertHeldAt(long askedAt, long evenSince, Long... processes) {
    table.settle(OFFSET, askedAt, evenSince);
    assertThat(table.all()).map(Anchor::process).containsExactly(processes);
  }
}
