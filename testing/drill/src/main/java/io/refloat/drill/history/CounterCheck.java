package io.refloat.drill.history;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Decides a row that was only incremented and read. Each acknowledged increment tells its place. A
 * count that none of them returned must be the work of one with an unknown outcome; those are all
 * alike but for when they were sent, so the earliest takes the lowest such count.
 */
final class CounterCheck {
  private CounterCheck() {}

  static boolean canDecide(List<Call> calls) {
    return calls.stream().allMatch(it -> it.kind() == Call.Kind.INCREMENT || !it.kind().writes());
  }

  /** Takes at least one call, in order of invocation. */
  static Optional<Violation> check(List<Call> calls) {
    Map<Long, Call> increments = new HashMap<>();
    Map<Long, List<Call>> reads = new HashMap<>();
    for (Call call : calls) {
      if (call.isRead()) {
        reads.computeIfAbsent(call.value(), _ -> new ArrayList<>()).add(call);
      } else if (call.outcome() == Call.Outcome.OK) {
        Call rival = increments.put(call.value(), call);
        if (rival != null) {
          return broken("two increments returned the same count", List.of(rival, call));
        }
      }
    }
    List<Call> byCount =
        calls.stream()
            .filter(call -> call.outcome() == Call.Outcome.OK)
            .sorted(Comparator.comparingLong(Call::value))
            .toList();
    for (Call call : byCount) {
      if (call.value() < (call.isRead() ? 0 : 1)) {
        return broken("no increments give this count", List.of(call));
      }
    }
    return countUp(calls, byCount, increments, reads);
  }

  private static Optional<Violation> countUp(
      List<Call> calls,
      List<Call> byCount,
      Map<Long, Call> increments,
      Map<Long, List<Call>> reads) {
    long highest = byCount.isEmpty() ? 0 : byCount.getLast().value();
    Iterator<Call> unknown =
        calls.stream().filter(call -> call.outcome() == Call.Outcome.UNKNOWN).iterator();
    var run = new Run(null);
    run.then(reads.getOrDefault(0L, List.of()));
    for (long count = 1; count <= highest; count++) {
      Call increment = increments.get(count);
      if (increment == null && !unknown.hasNext()) {
        return unexplained(count, byCount);
      }
      run.then(List.of(increment == null ? unknown.next() : increment));
      run.then(reads.getOrDefault(count, List.of()));
    }
    return run.violation();
  }

  private static Optional<Violation> unexplained(long count, List<Call> byCount) {
    int below = (int) byCount.stream().filter(call -> call.value() < count).count();
    return broken(
        "the counter reached " + count + ", and no increment is left that could have done it",
        byCount.subList(Math.max(below - 1, 0), below + 1));
  }

  private static Optional<Violation> broken(String summary, List<Call> evidence) {
    return Optional.of(Violation.of(Promise.EXACTLY_ONCE, summary, evidence));
  }
}
