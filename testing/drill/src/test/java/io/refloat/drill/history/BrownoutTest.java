package io.refloat.drill.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.refloat.drill.history.Brownout.Tally;
import io.refloat.drill.history.Call.Kind;
import io.refloat.drill.history.Call.Outcome;
import java.util.List;
import org.junit.jupiter.api.Test;

class BrownoutTest {
  private static final long MILLI = 1_000_000;
  private static final long START_MS = 5_300;

  private final Recorder recorder = Recorder.inMemory(() -> 0);

  @Test
  void onePercentIsToleratedAndMoreIsNot() {
    add(99, 0, 5, Outcome.OK);
    add(1, 0, 500, Outcome.OK);
    add(98, 1_000, 5, Outcome.OK);
    add(1, 1_000, 500, Outcome.OK);

    assertThat(over(1_000).seconds()).isZero();
    assertThat(over(2_000).seconds()).isOne();
  }

  @Test
  void aRequestIsBadIfItFailedHoweverQuicklyOrTookOverATenthOfASecond() {
    add(1, 0, 100, Outcome.OK);
    add(2, 0, 1, Outcome.NOT_MET);
    add(4, 0, 101, Outcome.OK);
    add(8, 0, 1, Outcome.REFUSED);
    add(16, 0, 1, Outcome.UNKNOWN);

    assertThat(over(1_000).watched()).containsExactly(new Tally(31, 28));
  }

  @Test
  void aRequestThatWasSentLateCountsFromAndInTheSecondInWhichItWasDue() {
    long due = (START_MS + 999) * MILLI;
    long sent = due + 600 * MILLI;
    recorder.add(new Call(Kind.GET, 1, 0, 0, Outcome.OK, due, sent, sent + MILLI));
    add(1, 1_000, 1, Outcome.OK);

    assertThat(over(2_000).watched()).containsExactly(new Tally(1, 1), new Tally(1, 0));
  }

  @Test
  void badSecondsAddUpThoughGoodOnesLieBetween() {
    for (int second = 0; second < 5; second++) {
      add(10, second * 1_000L, second % 2 == 0 ? 200 : 2, Outcome.OK);
    }

    assertThat(over(5_000).seconds()).isEqualTo(3);
  }

  @Test
  void onlyWholeSecondsOfTheWindowAreWatched() {
    add(1, -1, 500, Outcome.OK);
    add(1, 0, 1, Outcome.OK);
    add(1, 1_000, 500, Outcome.OK);

    assertThat(over(1_999).watched()).containsExactly(new Tally(1, 0));
  }

  @Test
  void aSecondInWhichTheLoadSentNothingIsNotTakenForAGoodOne() {
    add(10, 0, 1, Outcome.OK);

    assertThat(over(3_000).seconds()).isEqualTo(2);
  }

  @Test
  void theRowsOfAScanAndTheCulpritsRequestsAreLeftOut() {
    long due = START_MS * MILLI;
    Call scan = Calls.scan(0, -1, due, due + MILLI);
    recorder.add(scan);
    recorder.add(scan.showing(7, 7));
    add(5, 0, 500, Outcome.OK);

    Brownout ofScans = Brownout.of(recorder.finish(), window(1_000), it -> it.kind() != Kind.PUT);

    assertThat(ofScans.watched()).containsExactly(new Tally(1, 0));
  }

  @Test
  void recordsThatWereKeptApartAreJudgedTogether() {
    var few = new Brownout(List.of(new Tally(10, 1), new Tally(0, 0), new Tally(10, 10)));
    var many = new Brownout(List.of(new Tally(90, 0), new Tally(90, 0), new Tally(90, 0)));

    assertThat(few.plus(many).seconds()).isOne();
    assertThatIllegalArgumentException().isThrownBy(() -> few.plus(new Brownout(List.of())));
  }

  private void add(int calls, long dueMs, long tookMs, Outcome outcome) {
    long due = (START_MS + dueMs) * MILLI;
    for (int call = 0; call < calls; call++) {
      recorder.add(Calls.put(1, outcome, due, due + tookMs * MILLI));
    }
  }

  private Brownout over(long millis) {
    return Brownout.of(recorder.finish(), window(millis), _ -> true);
  }

  private static Window window(long millis) {
    return new Window(START_MS * MILLI, (START_MS + millis) * MILLI);
  }
}
