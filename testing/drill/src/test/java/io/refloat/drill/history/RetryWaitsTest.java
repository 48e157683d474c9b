package io.refloat.drill.history;

import static io.refloat.drill.history.Call.Outcome.OK;
import static io.refloat.drill.history.Call.Outcome.REFUSED;
import static io.refloat.drill.history.Calls.get;
import static io.refloat.drill.history.Calls.put;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RetryWaitsTest {
  private static final long SECOND = 1_000_000_000;
  private static final Duration LIMIT = Duration.ofSeconds(60);
  private static final List<RowRange> RANGES = List.of(RowRange.ALL);

  private final List<Call> calls = new ArrayList<>();

  @Test
  void overAMinuteOfRefusalsIsAViolationThatTheChecksOfWaitingMiss() {
    refuseEachSecond(10, 80);
    calls.add(get(1, 40 * SECOND, 41 * SECOND));
    var ofWaiting = new ViolationLog();
    Outage.longest(history(), RANGES, List.of(), Duration.ofMillis(200))
        .forEach(outage -> outage.check(LIMIT, ofWaiting));
    Outage.checkWaits(history(), List.of(), LIMIT, ofWaiting);

    assertThat(ofWaiting.list()).isEmpty();
    assertThat(check()).extracting(Violation::promise).containsExactly(Promise.BACK_IN_TIME);
  }

  @Test
  void answersToAnOlderBacklogDoNotEndTheWaitOfThoseWhoAreRefused() {
    calls.add(put(1, OK, 5 * SECOND, 45 * SECOND));
    refuseEachSecond(10, 80);
    assertThat(check()).hasSize(1);
  }

  @Test
  void theWaitLastsUntilALaterRequestIsAnsweredAndNotUntilItIsSent() {
    refuseEachSecond(10, 40);
    calls.add(put(1, OK, 41 * SECOND, 75 * SECOND));
    assertThat(check()).hasSize(1);
  }

  @Test
  void overloadInWhichSomeNewRequestsAreAnsweredIsNoOutage() {
    refuseEachSecond(10, 120);
    calls.add(put(1, OK, 40 * SECOND, 65 * SECOND));
    calls.add(put(2, OK, 70 * SECOND, 95 * SECOND));
    assertThat(check()).isEmpty();
  }

  @Test
  void timeInWhichNobodyAskedDoesNotCount() {
    refuseEachSecond(10, 12);
    refuseEachSecond(80, 82);
    calls.add(put(1, OK, 83 * SECOND, 84 * SECOND));
    assertThat(check()).isEmpty();
  }

  @Test
  void theCountBeginsAgainAfterExcusedTime() {
    refuseEachSecond(10, 100);
    assertThat(check(new Window(0, 50 * SECOND))).isEmpty();
    assertThat(check(new Window(0, 30 * SECOND))).hasSize(1);
  }

  private void refuseEachSecond(int from, int to) {
    for (long second = from; second <= to; second++) {
      calls.add(put(second, REFUSED, second * SECOND, second * SECOND + 1));
    }
  }

  private History history() {
    return Calls.history(calls.toArray(Call[]::new));
  }

  private List<Violation> check(Window... excused) {
    var violations = new ViolationLog();
    RetryWaits.check(history(), RANGES, List.of(excused), LIMIT, violations);
    return violations.list();
  }
}
