package io.refloat.drill.members;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.SplittableRandom;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClockFitTest {
  private static final long MILLI = 1_000_000;
  private static final long TEN_MINUTES = 600_000 * MILLI;

  @ParameterizedTest
  @ValueSource(ints = {-100, 0, 100})
  void aDriftingClockIsFollowedToAMillisecondThoughMostTripsAreSlow(int partsPerMillion) {
    Duration claimed = follow(ours -> ours + 77 * MILLI + ours / 1_000_000 * partsPerMillion);
    assertThat(claimed).isLessThan(Duration.ofMillis(1));
  }

  @ParameterizedTest
  @ValueSource(ints = {-100, 0, 100})
  void aCalmMinuteCarriesThroughOneInWhichNoTripIsQuick(int partsPerMillion) {
    Duration claimed =
        follow(
            ours -> ours + ours / 1_000_000 * partsPerMillion,
            ours -> ours / (60_000 * MILLI) == 1);
    assertThat(claimed).isLessThan(Duration.ofMillis(2));
  }

  @Test
  void aJumpCountsAsError() {
    Duration claimed = follow(ours -> ours < TEN_MINUTES / 2 ? ours : ours + 300 * MILLI);
    assertThat(claimed).isGreaterThanOrEqualTo(Duration.ofMillis(300));
  }

  private static Duration follow(LongUnaryOperator theirClock) {
    return follow(theirClock, _ -> false);
  }

  /** Gives the error that the fit claims, having checked that it was never further out. */
  private static Duration follow(LongUnaryOperator theirClock, LongPredicate isBusy) {
    var fit = new ClockFit();
    var random = new SplittableRandom(1);
    long worst = 0;
    for (long sent = 0; sent < TEN_MINUTES; sent += 50 * MILLI) {
      long there = sent + MILLI / 10;
      boolean quick = sent == 0 || random.nextInt(4) == 0;
      long back = there + MILLI / 10 + (quick ? 0 : random.nextLong(40 * MILLI));
      back += isBusy.test(sent) ? 9 * MILLI : 0;
      if (sent > 0) {
        worst = Math.max(worst, Math.abs(fit.theirsAt(back) - theirClock.applyAsLong(back)));
      }
      fit.add(sent, theirClock.applyAsLong(there), back);
    }
    Duration claimed = fit.worstError(TEN_MINUTES);
    assertThat(claimed.toNanos()).isGreaterThanOrEqualTo(worst);
    long end = TEN_MINUTES;
    assertThat(Math.abs(fit.oursAt(theirClock.applyAsLong(end)) - end)).isLessThan(MILLI);
    return claimed;
  }
}
