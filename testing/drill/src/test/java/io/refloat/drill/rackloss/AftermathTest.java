package io.refloat.drill.rackloss;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.drill.history.Call;
import io.refloat.drill.history.Recorder;
import io.refloat.drill.history.Window;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

class AftermathTest {
  private static final long MILLI = 1_000_000;
  private static final long FAULT = 10_000 * MILLI;
  private static final int SECONDS = 15;

  @Test
  void latencyIsNormalAgainWhenTheBlackoutEnds() {
    Aftermath seen = aftermath(second -> second >= -1 && second < 4 ? 2_000 : 30);

    assertThat(seen.normalP99LimitMs()).isBetween(60.0, 60.1);
    assertThat(seen.normalAgainS()).isEqualTo(4);
    assertThat(seen.normalForGoodS()).isEqualTo(4);
    assertThat(seen.heldBefore()).isTrue();
    assertThat(seen.tippedOver()).isFalse();
  }

  @Test
  void aRelapseIsNotHiddenByTheCalmBeforeIt() {
    Aftermath seen = aftermath(second -> second == 0 || second == 8 ? 90 : 5);

    assertThat(seen.normalAgainS()).isEqualTo(1);
    assertThat(seen.normalForGoodS()).isEqualTo(9);
  }

  @Test
  void aQueueThatKeepsGrowingHasTippedTheClusterOver() {
    Aftermath seen = aftermath(second -> second < 0 ? 5 : 50 * (second + 1));

    assertThat(seen.normalAgainS()).isNull();
    assertThat(seen.tippedOver()).isTrue();
  }

  @Test
  void aBadStartMakesNothingNormal() {
    Aftermath seen = aftermath(second -> second < 0 ? 5_000 : 150);

    assertThat(seen.heldBefore()).isFalse();
    assertThat(seen.normalAgainS()).isNull();
  }

  @Test
  void latencyIsNotNormalWhileOneQuietShardIsStillAway() {
    assertThat(aftermath(_ -> 5).normalAgainS()).isEqualTo(1);
  }

  @Test
  void aLoadThatWasNeverSentWasNotHeld() {
    Aftermath seen = aftermath(100_000, _ -> 5);

    assertThat(seen.heldBefore()).isFalse();
    assertThat(seen.tippedOver()).isTrue();
    assertThat(seen.normalAgainS()).isNull();
  }

  private static Aftermath aftermath(IntUnaryOperator millisInSecond) {
    return aftermath(100, millisInSecond);
  }

  /** Records 100 requests a second, however many were meant. */
  private static Aftermath aftermath(int meantPerS, IntUnaryOperator millisInSecond) {
    Recorder recorder = Recorder.inMemory(() -> 0);
    for (int millis = -10_000; millis < SECONDS * 1_000; millis += 10) {
      long due = FAULT + millis * MILLI;
      long returned = due + millisInSecond.applyAsInt(Math.floorDiv(millis, 1_000)) * MILLI;
      recorder.add(new Call(Call.Kind.GET, 1, 0, 0, Call.Outcome.OK, due, due, returned));
    }
    var blackout = new Window(FAULT, FAULT + 500 * MILLI);
    var seconds = Aftermath.secondsOf(recorder.finish(), blackout, FAULT + SECONDS * 1_000 * MILLI);
    return Aftermath.of(seconds, blackout, meantPerS, List.of());
  }
}
