package io.refloat.drill.history;

import io.refloat.drill.history.Call.Kind;
import io.refloat.drill.history.Call.Outcome;
import io.refloat.environment.Environment;
import java.util.List;

/** Short ways to write calls on one row by hand, and to check them. */
final class Calls {
  static final long ROW = 0x9000_0000_0000_0001L;

  private Calls() {}

  static Call call(Kind kind, long value, long argument, Outcome outcome, long from, long to) {
    return new Call(kind, ROW, value, argument, outcome, from, from, to);
  }

  static Call put(long value, Outcome outcome, long from, long to) {
    return call(Kind.PUT, value, 0, outcome, from, to);
  }

  static Call get(long value, long from, long to) {
    return call(Kind.GET, value, 0, Outcome.OK, from, to);
  }

  static Call increment(long count, Outcome outcome, long from, long to) {
    return call(Kind.INCREMENT, count, 0, outcome, from, to);
  }

  static Call swap(long expected, long value, Outcome outcome, long from, long to) {
    return call(Kind.CHECK_AND_PUT, value, expected, outcome, from, to);
  }

  static Call scan(long first, long last, long from, long to) {
    return new Call(Kind.SCAN, first, last, from, Outcome.OK, from, from, to);
  }

  static History history(Call... calls) {
    Recorder recorder = Recorder.inMemory(() -> 0);
    List.of(calls).forEach(recorder::add);
    return recorder.finish();
  }

  static List<Violation> violations(History history) throws InterruptedException {
    var violations = new ViolationLog();
    HistoryCheck.check(Environment.system(), 2, history, violations);
    return violations.list();
  }

  static List<Promise> broken(Call... calls) throws InterruptedException {
    return violations(history(calls)).stream().map(Violation::promise).toList();
  }
}
