package io.refloat.drill.history;

import io.refloat.drill.history.Call.Kind;
import io.refloat.drill.history.Call.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** Makes one row's history by running calls one after another, and then blurring their times. */
final class RandomRows {
  private final RandomGenerator random;
  private final List<Kind> kinds;
  private final int blur;
  private final List<Call> calls = new ArrayList<>();
  private long state = Call.ABSENT;

  private RandomRows(RandomGenerator random, List<Kind> kinds, int blur) {
    this.random = random;
    this.kinds = kinds;
    this.blur = blur;
  }

  /** A linearizable history in which about {@code blur} calls overlap. */
  static List<Call> good(RandomGenerator random, List<Kind> kinds, int count, int blur) {
    var rows = new RandomRows(random, kinds, blur);
    for (int instant = 1; instant <= count; instant++) {
      rows.calls.add(rows.next(instant));
    }
    return rows.calls;
  }

  /** Changes one call's answer or time, which may or may not break the history. */
  static void disturb(RandomGenerator random, List<Call> calls) {
    int index = random.nextInt(calls.size());
    Call old = calls.get(index);
    long value = old.value();
    long argument = old.argument();
    Outcome outcome = old.outcome();
    long shift = 0;
    long other = random.nextInt(calls.size() + 1);
    switch (random.nextInt(4)) {
      case 0 -> value = old.kind() == Kind.GET || old.kind() == Kind.INCREMENT ? other : value;
      case 1 -> argument = other;
      case 2 -> outcome = List.of(Outcome.values()).get(random.nextInt(4));
      default -> shift = random.nextInt(-6, 7);
    }
    if (outcome == Outcome.NOT_MET && old.kind() != Kind.CHECK_AND_PUT) {
      outcome = Outcome.OK;
    }
    calls.set(
        index,
        Calls.call(
            old.kind(), value, argument, outcome, old.invoked() + shift, old.returned() + shift));
  }

  private Call next(long instant) {
    Kind kind = kinds.get(random.nextInt(kinds.size()));
    long from = instant - random.nextInt(blur + 1);
    long to = instant + random.nextInt(blur + 1);
    long expected = random.nextBoolean() ? state : knownBefore(from);
    boolean met = kind != Kind.CHECK_AND_PUT || expected == state;
    long value =
        switch (kind) {
          case PUT, CHECK_AND_PUT -> instant;
          case INCREMENT -> state + 1;
          case DELETE, EXPIRY -> Call.ABSENT;
          case GET, SCAN, SCANNED -> state;
        };
    Outcome outcome =
        switch (random.nextInt(10)) {
          case 0 -> Outcome.REFUSED;
          case 1, 2 -> Outcome.UNKNOWN;
          default -> met ? Outcome.OK : Outcome.NOT_MET;
        };
    if (outcome == Outcome.OK || (outcome == Outcome.UNKNOWN && met && random.nextBoolean())) {
      state = value;
    }
    return Calls.call(kind, value, expected, outcome, from, to);
  }

  /** A value that a client could have learned before {@code time}. */
  private long knownBefore(long time) {
    for (int back = 1; back <= Math.min(calls.size(), 20); back++) {
      Call call = calls.get(calls.size() - back);
      if (call.outcome() == Outcome.OK && call.returned() < time) {
        return call.value();
      }
    }
    return Call.ABSENT;
  }
}
