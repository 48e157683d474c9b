package io.refloat.drill.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A cell is put at time 1, and must expire between 100 and 200. */
class ExpiryCheckTest {
  private static final long VALUE = 7;
  private static final Call PUT = put(Call.Outcome.OK, 2);

  @Test
  void aCellMayGoAtAnyOneInstantOfItsWindow() {
    assertThat(check(PUT, seenAt(99), seenAt(150), missedAt(151), missedAt(201))).isEmpty();
  }

  @Test
  void aCellThatGoesEarlyIsCaught() {
    assertThat(check(PUT, missedAt(99))).isPresent();
  }

  @Test
  void aCellThatStaysTooLongIsCaught() {
    assertThat(check(PUT, seenAt(201))).isPresent();
  }

  @Test
  void aCellThatComesBackIsCaughtEvenWithinItsWindow() {
    assertThat(check(PUT, missedAt(150), seenAt(151))).isPresent();
  }

  @Test
  void aPutThatWasHeldUpPastItsExpiryMustLeaveNothing() {
    Call slow = put(Call.Outcome.OK, 300);
    assertThat(check(slow, missedAt(301))).isEmpty();
    assertThat(check(slow, seenAt(301))).isPresent();
  }

  @Test
  void aPutOfUnknownOutcomeMayBeMissingOrExpire() {
    Call unknown = put(Call.Outcome.UNKNOWN, 2);
    assertThat(check(unknown, missedAt(50))).isEmpty();
    assertThat(check(unknown, seenAt(50), missedAt(150))).isEmpty();
    assertThat(check(unknown, seenAt(50), missedAt(60))).isPresent();
  }

  private static Optional<Violation> check(Call put, Call... gets) {
    var calls = new ArrayList<>(List.of(put, put.expiring(100, 200)));
    calls.addAll(List.of(gets));
    return RowCheck.check(calls, 0);
  }

  private static Call put(Call.Outcome outcome, long returned) {
    return Calls.call(Call.Kind.PUT, VALUE, 0, outcome, 1, returned);
  }

  private static Call seenAt(long time) {
    return Calls.call(Call.Kind.GET, VALUE, 0, Call.Outcome.OK, time, time);
  }

  private static Call missedAt(long time) {
    return Calls.call(Call.Kind.GET, Call.ABSENT, 0, Call.Outcome.OK, time, time);
  }
}
