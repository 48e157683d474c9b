package io.refloat.drill.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.drill.history.Call.Outcome;
import io.refloat.drill.history.OwnerCheck.Sighting;
import java.util.List;
import org.junit.jupiter.api.Test;

class OwnerCheckTest {
  @Test
  void findsAWriteAcknowledgedWhileTheShardWasOpenElsewhere() {
    assertThat(check(Calls.put(7, Outcome.OK, 20, 21), 5))
        .extracting(Violation::promise)
        .containsExactly(Promise.ONE_WRITER);
  }

  @Test
  void allowsARefusalALateReplyAndAShardThatMayHaveComeBack() {
    assertThat(check(Calls.put(7, Outcome.REFUSED, 20, 21), 5)).isEmpty();
    assertThat(check(Calls.put(7, Outcome.OK, 1, 21), 5)).isEmpty();
    assertThat(check(Calls.put(7, Outcome.OK, 20, 21), 7)).isEmpty();
  }

  private static List<Violation> check(Call write, long epochAfterwards) {
    var violations = new ViolationLog();
    var check = new OwnerCheck(violations);
    check.saw(new Sighting(new Window(10, 11), 5, true));
    check.sent(write);
    check.saw(new Sighting(new Window(30, 31), epochAfterwards, true));
    return violations.list();
  }
}
