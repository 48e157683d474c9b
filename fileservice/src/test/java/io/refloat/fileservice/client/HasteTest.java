package io.refloat.fileservice.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HasteTest {
  private static final long PRICE = Haste.PRICE.toNanos();

  private final Haste haste = new Haste(0);

  @Test
  void aWriterThatAlwaysLagsMovesEarlyOnlyAsOftenAsItCanPay() {
    assertThat(movesBetween(0, PRICE - 1)).isZero();
    assertThat(movesBetween(PRICE, 10 * PRICE)).isEqualTo(10);
  }

  @Test
  void aLongCalmSavesUpOnlyAFewMoves() {
    assertThat(movesBetween(100 * PRICE, 101 * PRICE - 1)).isEqualTo(Haste.IN_A_ROW);
  }

  private int movesBetween(long from, long to) {
    int moves = 0;
    for (long now = from; now <= to; now += PRICE / 100) {
      if (haste.isAffordable(now)) {
        haste.spend(now);
        moves++;
      }
    }
    return moves;
  }
}
