package io.refloat.drill.history;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Decides whether one row's calls are linearizable, by the cheapest method that is exact. */
final class RowCheck {
  private RowCheck() {}

  /** Takes calls that may have been widened by up to {@code wideningNanos}, half at each end. */
  static Optional<Violation> check(List<Call> recorded, long wideningNanos) {
    var calls = new ArrayList<Call>(recorded.size());
    Map<Long, Call> denied = new HashMap<>();
    for (Call call : recorded) {
      if (call.outcome().answered() || call.mayHaveWritten()) {
        calls.add(call);
      }
      if (call.kind().writes() && !call.mayHaveWritten() && call.value() != Call.ABSENT) {
        denied.put(call.value(), call);
      }
    }
    calls.sort(Comparator.comparingLong(Call::invoked));
    return decide(calls, wideningNanos)
        .map(violation -> deniedYetSeen(calls, denied).orElse(violation));
  }

  private static Optional<Violation> decide(List<Call> calls, long wideningNanos) {
    if (RegisterCheck.canDecide(calls, wideningNanos)) {
      return RegisterCheck.check(calls);
    }
    if (CounterCheck.canDecide(calls)) {
      return CounterCheck.check(calls);
    }
    return OrderSearch.check(Promise.LATEST_WRITE, new RowModel(), Call.ABSENT, calls);
  }

  /** The methods above never see a write that was denied, so they cannot name it as the cause. */
  private static Optional<Violation> deniedYetSeen(List<Call> calls, Map<Long, Call> denied) {
    for (Call call : calls) {
      Call write = call.isRead() ? denied.get(call.value()) : null;
      if (write != null) {
        return Optional.of(
            Violation.of(
                Promise.LATEST_WRITE,
                "a write took effect though its client was told that it had not",
                List.of(write, call)));
      }
    }
    return Optional.empty();
  }
}
