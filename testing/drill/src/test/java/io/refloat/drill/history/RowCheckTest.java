package io.refloat.drill.history;

import static io.refloat.drill.history.Call.Kind.CHECK_AND_PUT;
import static io.refloat.drill.history.Call.Kind.DELETE;
import static io.refloat.drill.history.Call.Kind.GET;
import static io.refloat.drill.history.Call.Kind.INCREMENT;
import static io.refloat.drill.history.Call.Kind.PUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.drill.history.Call.Kind;
import io.refloat.drill.history.Call.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RowCheckTest {
  private static final int HISTORIES = 100_000;

  static Stream<List<Kind>> mixes() {
    return Stream.of(
        List.of(PUT, GET),
        List.of(CHECK_AND_PUT, CHECK_AND_PUT, GET),
        List.of(INCREMENT, GET),
        List.of(PUT, CHECK_AND_PUT, GET),
        List.of(PUT, DELETE, CHECK_AND_PUT, GET),
        List.of(INCREMENT, DELETE, GET));
  }

  @ParameterizedTest
  @MethodSource("mixes")
  void agreesWithTryingEveryOrder(List<Kind> kinds) {
    var random = new SplittableRandom(1);
    int bad = 0;
    for (int round = 0; round < HISTORIES; round++) {
      List<Call> calls = RandomRows.good(random, kinds, random.nextInt(1, 9), random.nextInt(4));
      for (int changes = random.nextInt(4); changes > 0; changes--) {
        RandomRows.disturb(random, calls);
      }
      boolean linearizable = someOrderFits(calls, Call.ABSENT);
      assertThat(RowCheck.check(calls, 0).isEmpty()).as("%s", calls).isEqualTo(linearizable);
      bad += linearizable ? 0 : 1;
    }
    assertThat(bad).isBetween(HISTORIES / 20, HISTORIES / 2);
  }

  static Stream<List<Kind>> hotMixes() {
    return Stream.of(List.of(PUT, GET), List.of(INCREMENT, GET));
  }

  @ParameterizedTest
  @MethodSource("hotMixes")
  void decidesAHotRowWithTensOfThousandsOfCallsStalledAtOnce(List<Kind> kinds) {
    var calls = RandomRows.good(new SplittableRandom(2), kinds, 200_000, 30_000);
    assertThat(RowCheck.check(calls, 0)).isEmpty();

    Call early = calls.stream().filter(it -> it.isRead() && it.value() > 0).findFirst().get();
    calls.add(Calls.get(early.value(), 300_000, 300_001));
    Violation violation = RowCheck.check(calls, 0).orElseThrow();
    assertThat(violation.promise()).isEqualTo(Promise.LATEST_WRITE);
    assertThat(violation.evidence()).hasSizeBetween(2, 6);
  }

  @Test
  void decidesThousandsOfCheckAndPutsRacingForEachValue() {
    var calls = new ArrayList<Call>();
    for (long round = 0, value = Call.ABSENT; round < 50; round++) {
      long from = round * 10;
      for (long rival = 1; rival <= 2_000; rival++) {
        Outcome outcome = rival == 1_000 ? Outcome.OK : Outcome.NOT_MET;
        calls.add(Calls.swap(value, round * 2_000 + rival, outcome, from, from + 5));
      }
      value = round * 2_000 + 1_000;
    }
    assertThat(RowCheck.check(calls, 0)).isEmpty();
  }

  @Test
  void decidesRacingCheckAndPutsThoughWideningHidesThatTheirValueWasKnown() {
    var calls = new ArrayList<Call>();
    calls.add(Calls.swap(Call.ABSENT, 1, Outcome.OK, 0, 12));
    for (long rival = 2; rival <= 2_000; rival++) {
      calls.add(Calls.swap(1, rival, rival == 1_000 ? Outcome.OK : Outcome.NOT_MET, 9, 20));
    }
    assertThat(RegisterCheck.canDecide(calls, 0)).isFalse();
    assertThat(RegisterCheck.canDecide(calls, 4)).isTrue();
    assertThat(RowCheck.check(calls, 4)).isEmpty();

    calls.add(Calls.get(1, 21, 22));
    assertThat(RowCheck.check(calls, 4).map(Violation::promise)).contains(Promise.LATEST_WRITE);
  }

  @Test
  void neverPassesARowThatItCannotDecide() {
    var calls = new ArrayList<Call>();
    for (int value = 1; value <= 40; value++) {
      calls.add(Calls.put(value, Outcome.OK, 0, 10));
    }
    calls.add(Calls.call(DELETE, Call.ABSENT, 0, Outcome.OK, 0, 10));
    calls.add(Calls.get(1, 11, 12));
    calls.add(Calls.get(2, 13, 14));
    assertThat(RowCheck.check(calls, 0).map(Violation::promise)).contains(Promise.DECIDED);
  }

  /** The definition of linearizability, sharing no code with the checks. */
  private static boolean someOrderFits(List<Call> left, long state) {
    if (left.stream().noneMatch(call -> call.outcome().answered())) {
      return true;
    }
    for (int index = 0; index < left.size(); index++) {
      Call call = left.get(index);
      var rest = new ArrayList<>(left);
      rest.remove(index);
      boolean tooSoon =
          rest.stream().anyMatch(it -> it.outcome().answered() && it.returned() < call.invoked());
      if (!tooSoon && call.outcome() != Outcome.REFUSED && fitsFirst(call, rest, state)) {
        return true;
      }
    }
    return false;
  }

  private static boolean fitsFirst(Call call, List<Call> rest, long state) {
    boolean unknown = call.outcome() == Outcome.UNKNOWN;
    return switch (call.kind()) {
      case PUT, DELETE -> someOrderFits(rest, call.value());
      case EXPIRY -> call.argument() == state && someOrderFits(rest, Call.ABSENT);
      case INCREMENT -> (unknown || call.value() == state + 1) && someOrderFits(rest, state + 1);
      case CHECK_AND_PUT ->
          call.outcome() == Outcome.NOT_MET
              ? call.argument() != state && someOrderFits(rest, state)
              : call.argument() == state && someOrderFits(rest, call.value());
      case GET, SCAN, SCANNED -> call.value() == state && someOrderFits(rest, state);
    };
  }
}
