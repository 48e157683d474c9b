package io.refloat.drill.history;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Decides in n log n, however many calls overlap, a row whose every write has a value of its own.
 * Each read then names its write and each check-and-put the write before it, which ties the calls
 * into {@link Run}s. The row is linearizable exactly if each run agrees with the clock and no two
 * must each precede the other (Gibbons and Korach, "Testing Shared Memories", 1997).
 */
final class RegisterCheck {
  private final Map<Long, Version> versions = new LinkedHashMap<>();
  private final Version empty = new Version(null);

  /** One value, and the calls that speak of it. */
  private static final class Version {
    final @Nullable Call write;
    final List<Call> reads = new ArrayList<>(1);
    final List<Call> foundGone = new ArrayList<>(0);
    @Nullable Version next;
    boolean happened;
    boolean inRun;

    Version(@Nullable Call write) {
      this.write = write;
    }
  }

  private RegisterCheck() {
    versions.put(Call.ABSENT, empty);
  }

  /**
   * A failed check-and-put says only "not this value". That is as good as "the next write had
   * happened" if the value was known to be in place before, and no plain put can have replaced it.
   * Widening for the error of a clock does not undo such knowledge, so it is allowed for here.
   */
  static boolean canDecide(List<Call> calls, long wideningNanos) {
    if (calls.stream()
        .anyMatch(
            it ->
                it.kind() == Call.Kind.DELETE
                    || it.kind() == Call.Kind.EXPIRY
                    || it.kind() == Call.Kind.INCREMENT)) {
      return false;
    }
    List<Call> notMet = calls.stream().filter(it -> it.outcome() == Call.Outcome.NOT_MET).toList();
    if (notMet.isEmpty()) {
      return true;
    }
    Map<Long, Long> knownSince = new HashMap<>();
    knownSince.put(Call.ABSENT, Long.MIN_VALUE);
    calls.stream()
        .filter(call -> call.outcome() == Call.Outcome.OK)
        .forEach(call -> knownSince.merge(call.value(), call.returned(), Math::min));
    return calls.stream().noneMatch(call -> call.kind() == Call.Kind.PUT)
        && notMet.stream()
            .allMatch(
                it ->
                    knownSince.getOrDefault(it.argument(), Timed.NEVER)
                        < it.invoked() + wideningNanos);
  }

  /** Takes calls in order of invocation. */
  static Optional<Violation> check(List<Call> calls) {
    var check = new RegisterCheck();
    return check
        .collect(calls)
        .or(check::linkWhatHappened)
        .or(() -> check.explainFailures(calls))
        .or(check::orderRuns);
  }

  private Optional<Violation> collect(List<Call> calls) {
    for (Call call : calls) {
      if (call.mayHaveWritten() && versions.put(call.value(), new Version(call)) != null) {
        return Optional.of(Violation.of(Promise.DECIDED, "a value was reused", List.of(call)));
      }
    }
    for (Call call : calls) {
      if (call.isRead() || call.outcome() == Call.Outcome.NOT_MET) {
        Version seen = versions.get(call.isRead() ? call.value() : call.argument());
        if (seen == null) {
          return neverWritten(call);
        }
        (call.isRead() ? seen.reads : seen.foundGone).add(call);
      }
    }
    return Optional.empty();
  }

  /** A write with an unknown outcome counts if anything depends on it, and is left out if not. */
  private Optional<Violation> linkWhatHappened() {
    for (Version version : versions.values()) {
      boolean certain =
          !version.reads.isEmpty()
              || (version.write != null && version.write.outcome() == Call.Outcome.OK);
      for (Version at = version; certain && !at.happened; ) {
        at.happened = true;
        if (at.write != null && at.write.kind() == Call.Kind.CHECK_AND_PUT) {
          Version before = versions.get(at.write.argument());
          if (before == null) {
            return neverWritten(at.write);
          }
          if (before.next != null && before.next.write != null) {
            return broken(
                "two check-and-puts replaced the same value", List.of(before.next.write, at.write));
          }
          before.next = at;
          at = before;
        }
      }
    }
    return Optional.empty();
  }

  /** A value that was found gone with no known successor needs the earliest possible one. */
  private Optional<Violation> explainFailures(List<Call> calls) {
    for (Call call : calls) {
      if (call.kind() == Call.Kind.CHECK_AND_PUT && call.outcome() == Call.Outcome.UNKNOWN) {
        Version before = versions.get(call.argument());
        if (before != null && before.next == null && !before.foundGone.isEmpty()) {
          before.next = versions.get(call.value());
        }
      }
    }
    for (Version version : versions.values()) {
      if (version.next == null && !version.foundGone.isEmpty()) {
        var evidence = new ArrayList<>(version.foundGone.subList(0, 1));
        Optional.ofNullable(version.write).ifPresent(evidence::addFirst);
        return broken("a check-and-put failed, though nothing replaced its value", evidence);
      }
    }
    return Optional.empty();
  }

  private Optional<Violation> orderRuns() {
    var runs = new ArrayList<Run>();
    for (Version version : versions.values()) {
      if (version.write == null || (version.happened && version.write.kind() == Call.Kind.PUT)) {
        Run run = runFrom(version);
        if (run.violation().isPresent()) {
          return run.violation();
        }
        runs.add(run);
      }
    }
    for (Version version : versions.values()) {
      if (version.happened && !version.inRun && version.write != null) {
        return broken("check-and-puts depend on each other in a circle", List.of(version.write));
      }
    }
    return findCrossing(runs);
  }

  private static Run runFrom(Version head) {
    var run = new Run(head.write);
    List<Call> foundPreviousGone = List.of();
    for (Version version = head; version != null; version = version.next) {
      version.inRun = true;
      if (version.write != null) {
        run.then(List.of(version.write));
      }
      foundPreviousGone.forEach(run::reachedBeforeReturnOf);
      run.then(version.reads);
      foundPreviousGone = version.foundGone;
    }
    return run;
  }

  /** Looks for two runs of which each had begun while the other still had a call to come. */
  private static Optional<Violation> findCrossing(List<Run> runs) {
    runs.sort(Comparator.comparingLong(Run::begunBy));
    // Runs that each outlast all that began before them, so that both times rise along the list.
    var longest = new Run[runs.size()];
    int count = 0;
    for (Run run : runs) {
      int outlasting = firstLastingPast(run.begunBy(), longest, count);
      if (outlasting < count && longest[outlasting].begunBy() < run.lastedUntil()) {
        var evidence = new ArrayList<Call>();
        longest[outlasting].addEvidenceTo(evidence);
        run.addEvidenceTo(evidence);
        evidence.sort(Comparator.comparingLong(Call::invoked));
        return broken("a value was seen after another had replaced it", evidence);
      }
      if (count == 0 || run.lastedUntil() > longest[count - 1].lastedUntil()) {
        longest[count++] = run;
      }
    }
    return Optional.empty();
  }

  private static int firstLastingPast(long time, Run[] runs, int count) {
    int low = 0;
    for (int high = count; low < high; ) {
      int middle = (low + high) >>> 1;
      if (runs[middle].lastedUntil() > time) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  private static Optional<Violation> neverWritten(Call call) {
    return broken("a value was found that was never written to this row", List.of(call));
  }

  private static Optional<Violation> broken(String summary, List<Call> evidence) {
    return Optional.of(Violation.of(Promise.LATEST_WRITE, summary, evidence));
  }
}
