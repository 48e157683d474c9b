package io.refloat.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PollingBudgetTest {
  private final PollingBudget budget = new PollingBudget(200_000, 0);
  private long nowNanos;

  @Test
  void aLoopWithDenseWorkNeverSleepsUntilThatEnds() {
    assertThat(shareOfTimePolled(100)).isGreaterThan(0.99);
    assertThat(shareOfTimePolled(5_000)).isLessThan(0.001);
  }

  @Test
  void burstsAtALowRateAreNotPolledFor() {
    assertThat(shareOfTimePolled(20, 20, 20, 5_000)).isZero();
  }

  @Test
  void workThatComesJustTooLateGetsOnlyRareTrials() {
    assertThat(shareOfTimePolled(390)).isLessThan(0.02);
  }

  @Test
  void anAnswerIsPolledForAtAnyRateButOnlyWhileAnswersComeSoon() {
    assertThat(pollsInAThousandWaitsOf(150_000)).isGreaterThan(750);
    assertThat(pollsInAThousandWaitsOf(1_000_000)).isLessThan(25);
  }

  private int pollsInAThousandWaitsOf(long nanos) {
    int polls = 0;
    for (int i = 0; i < 1_000; i++) {
      long allowed = budget.beginAwaiting();
      budget.polled(Math.min(nanos, allowed), nanos <= allowed);
      polls += allowed > 0 ? 1 : 0;
    }
    return polls;
  }

  /** Over ten seconds, in which these gaps between its turns repeat. */
  private double shareOfTimePolled(long... gapsMicros) {
    long polled = 0;
    long start = nowNanos;
    for (int turn = 0; nowNanos - start < 10_000_000_000L; turn++) {
      long gap = 1_000 * gapsMicros[turn % gapsMicros.length];
      long allowed = budget.beginTurn(nowNanos);
      budget.polled(Math.min(gap, allowed), gap <= allowed);
      polled += Math.min(gap, allowed);
      nowNanos += gap;
    }
    return (double) polled / (nowNanos - start);
  }
}
