package io.refloat.drill.history;

import static io.refloat.drill.history.Call.Outcome.OK;
import static io.refloat.drill.history.Call.Outcome.REFUSED;
import static io.refloat.drill.history.Calls.get;
import static io.refloat.drill.history.Calls.history;
import static io.refloat.drill.history.Calls.put;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class OutageTest {
  private static final long SECOND = 1_000_000_000;
  private static final Duration TICK = Duration.ofMillis(10);

  /** Writes wait from second 10 to second 80, while reads go on being answered. */
  private final History history =
      history(
          put(1, OK, 0, SECOND),
          put(2, REFUSED, 10 * SECOND, 50 * SECOND),
          get(1, 45 * SECOND, 46 * SECOND),
          put(3, OK, 40 * SECOND, 80 * SECOND));

  @Test
  void anOutageLastsWhileWritesWaitAndNoneIsAnswered() {
    List<Outage> outages =
        Outage.longest(history, RowRange.cutAt(List.of(Calls.ROW)), List.of(), TICK);
    assertThat(outages.getFirst().window().length()).isZero();
    assertThat(outages.getLast().window()).isEqualTo(new Window(10 * SECOND, 80 * SECOND));
  }

  @Test
  void anOutagePastTheLimitIsAViolationUnlessExcused() {
    assertThat(check(List.of())).extracting(Violation::promise).contains(Promise.BACK_IN_TIME);
    assertThat(check(List.of(new Window(9 * SECOND, 25 * SECOND)))).isEmpty();
  }

  @Test
  void aTrickleOfAnswersDoesNotHideARequestThatWaitedPastTheLimit() {
    Call starved = put(1, REFUSED, 0, 70 * SECOND);
    Call straight = Calls.call(Call.Kind.PUT, 2, Call.STRAIGHT, REFUSED, 0, 90 * SECOND);
    History trickle = history(starved, straight, put(3, OK, 30 * SECOND, 35 * SECOND));
    var violations = new ViolationLog();
    Outage.checkWaits(trickle, List.of(new Window(0, SECOND)), Duration.ofMinutes(1), violations);
    assertThat(violations.list()).isEmpty();
    Outage.checkWaits(trickle, List.of(), Duration.ofMinutes(1), violations);
    assertThat(violations.list()).flatMap(Violation::evidence).containsExactly(starved.toString());
  }

  @Test
  void latenciesCountFromWhenACallWasDue() {
    History late = history(new Call(Call.Kind.PUT, 1, 1, 0, REFUSED, 0, 900, 1_000));
    assertThat(Latencies.of(late, _ -> true).longest()).hasNanos(1_000);
    assertThat(Latencies.of(late, _ -> true).failed()).isOne();
    assertThat(Latencies.of(late, new Window(1_001, 2_000)::overlaps).count()).isZero();
  }

  @Test
  void aShardsKeysBecomeExactlyItsRows() {
    assertThat(RowRange.ofKeys(new byte[0], new byte[0])).isEqualTo(RowRange.ALL);
    assertThat(RowRange.ofKeys("40000000".getBytes(US_ASCII), "80000000".getBytes(US_ASCII)))
        .isEqualTo(RowRange.ALL.cut(4).get(1));
    var range = new RowRange(5, Calls.ROW);
    assertThat(RowRange.ofKeys(range.startKey(), range.endKey())).isEqualTo(range);
  }

  private List<Violation> check(List<Window> excused) {
    var violations = new ViolationLog();
    Outage.longest(history, List.of(RowRange.ALL), excused, TICK)
        .forEach(outage -> outage.check(Duration.ofSeconds(60), violations));
    return violations.list();
  }
}
