package io.refloat.drill.history;

import io.refloat.environment.Environment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Checks that every row of a history is linearizable. A scan counts as a read of each row that it
 * covered, at some instant of the scan: of nothing, for a row that it left out.
 */
public final class HistoryCheck {
  private static final Comparator<Call> BY_ROW = (a, b) -> Long.compareUnsigned(a.row(), b.row());

  private final History history;
  private final ViolationLog violations;
  private final long wideningNanos;
  private final List<Call> scans = new ArrayList<>();

  private HistoryCheck(History history, ViolationLog violations) {
    this.history = history;
    this.violations = violations;
    wideningNanos = history.wideningNanos();
    history.forEachIn(History.SCANS, scans::add);
    scans.removeIf(scan -> scan.outcome() != Call.Outcome.OK);
    scans.sort(BY_ROW);
  }

  /** Each of the threads holds a 256th of the history in the heap at a time. */
  public static void check(
      Environment environment, int threads, History history, ViolationLog violations)
      throws InterruptedException {
    checkPart(environment, threads, history, 0, 1, violations);
  }

  /** Checks one of {@code parts} parts of the rows. All the parts together are the whole check. */
  public static void checkPart(
      Environment environment,
      int threads,
      History history,
      int part,
      int parts,
      ViolationLog violations)
      throws InterruptedException {
    var check = new HistoryCheck(history, violations);
    int partitions = Math.ceilDiv(History.ROW_PARTITIONS - part, parts);
    Workers.run(
        environment,
        "history-check",
        threads,
        partitions,
        it -> check.partition(part + it * parts));
  }

  private void partition(int partition) {
    var calls = new ArrayList<Call>();
    history.forEachIn(partition, calls::add);
    calls.sort(BY_ROW);
    var covering = new ArrayList<Call>();
    int nextScan = 0;
    for (int from = 0, to = 0; from < calls.size(); from = to) {
      Call first = calls.get(from);
      while (to < calls.size() && calls.get(to).row() == first.row()) {
        to++;
      }
      covering.removeIf(scan -> !reaches(scan, first.row()));
      for (;
          nextScan < scans.size() && BY_ROW.compare(scans.get(nextScan), first) <= 0;
          nextScan++) {
        if (reaches(scans.get(nextScan), first.row())) {
          covering.add(scans.get(nextScan));
        }
      }
      checkRow(calls.subList(from, to), covering).ifPresent(violations::add);
    }
  }

  private static boolean reaches(Call scan, long row) {
    return Long.compareUnsigned(row, scan.lastRow()) <= 0;
  }

  private Optional<Violation> checkRow(List<Call> recorded, List<Call> covering) {
    Set<Long> shownBy = new HashSet<>();
    long firstInvoked = Timed.NEVER;
    for (Call call : recorded) {
      firstInvoked = Math.min(firstInvoked, call.invoked());
      if (call.kind() == Call.Kind.SCANNED) {
        shownBy.add(call.argument());
      }
    }
    var calls = new ArrayList<>(recorded);
    for (Call scan : covering) {
      // A scan that began before every call on the row may always have found it empty.
      if (scan.invoked() >= firstInvoked && !shownBy.contains(scan.argument())) {
        calls.add(scan.showing(recorded.getFirst().row(), Call.ABSENT));
      }
    }
    return RowCheck.check(calls, wideningNanos);
  }
}
