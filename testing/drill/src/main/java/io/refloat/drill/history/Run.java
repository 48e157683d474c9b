package io.refloat.drill.history;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Writes that must follow each other with no other in between, and the reads of each: a put and the
 * check-and-puts built on it, or a counter's increments. Their order is known, so it only has to
 * agree with the clock.
 */
final class Run {
  private final @Nullable Call head;
  private @Nullable Call firstReturned;
  private @Nullable Call lastInvoked;
  private @Nullable Violation violation;

  /** A run that begins with {@code head}, or with the empty row that precedes every call. */
  Run(@Nullable Call head) {
    this.head = head;
  }

  /** Adds calls that took effect after all added before, in any order among themselves. */
  void then(List<Call> calls) {
    calls.forEach(this::reachedBeforeReturnOf);
    for (Call call : calls) {
      if (lastInvoked == null || call.invoked() > lastInvoked.invoked()) {
        lastInvoked = call;
      }
    }
  }

  /** Notes that all added so far had taken effect when {@code call} returned. */
  void reachedBeforeReturnOf(Call call) {
    if (violation == null && lastInvoked != null && call.deadline() < lastInvoked.invoked()) {
      violation =
          Violation.of(
              Promise.LATEST_WRITE,
              "a call found the row in an earlier state than one that had already returned",
              List.of(call, lastInvoked));
    }
    if (firstReturned == null || call.deadline() < firstReturned.deadline()) {
      firstReturned = call;
    }
  }

  Optional<Violation> violation() {
    return Optional.ofNullable(violation);
  }

  /** The run had begun by this time. */
  long begunBy() {
    return head == null || firstReturned == null ? Long.MIN_VALUE : firstReturned.deadline();
  }

  /** The run was not over before this time. */
  long lastedUntil() {
    return lastInvoked == null ? Long.MIN_VALUE : lastInvoked.invoked();
  }

  /** Adds the calls that set the two times above. */
  void addEvidenceTo(List<Call> evidence) {
    if (head != null && firstReturned != null) {
      evidence.add(head);
      evidence.add(firstReturned);
    }
    if (lastInvoked != null) {
      evidence.add(lastInvoked);
    }
  }
}
