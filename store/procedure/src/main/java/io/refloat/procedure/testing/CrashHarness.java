package io.refloat.procedure.testing;

import io.refloat.procedure.Domain;
import io.refloat.procedure.testing.Trial.Crash;
import java.util.List;
import java.util.function.Supplier;

/**
 * Checks that a procedure ends fully completed or fully rolled back wherever its process crashes:
 * before and after every record, and then again before and after each of the first records of the
 * recovery. All that is repeated with the scenario's disturbance after each record, which by
 * default is a cancel and so covers every rollback. A procedure that waits for ever meets its
 * deadline.
 */
public final class CrashHarness<S, C, E> {
  private static final int RECORDS_OF_RECOVERY = 2;

  private final Domain<S, C, E> domain;
  private final Supplier<? extends Scenario<S, C, E>> scenarios;
  private int completed;
  private int rolledBack;

  /** How many trials ended each way. A test should assert that it saw the endings it expects. */
  public record Report(int completed, int rolledBack) {}

  private CrashHarness(Domain<S, C, E> domain, Supplier<? extends Scenario<S, C, E>> scenarios) {
    this.domain = domain;
    this.scenarios = scenarios;
  }

  /**
   * Runs every trial, each with a new scenario.
   *
   * @throws AssertionError for the first whose check fails, that never settles, or in which the
   *     application's code throws
   */
  public static <S, C, E> Report check(
      Domain<S, C, E> domain, Supplier<? extends Scenario<S, C, E>> scenarios) {
    var harness = new CrashHarness<>(domain, scenarios);
    int records = harness.crashEverywhere(Trial.UNDISTURBED, 1);
    for (int record = 1; record <= records; record++) {
      harness.crashEverywhere(record, record);
    }
    return new Report(harness.completed, harness.rolledBack);
  }

  /** Returns the number of records that are written when nothing crashes. */
  private int crashEverywhere(int disturbAfter, int firstRecord) {
    int records = trial(disturbAfter, List.of());
    for (int record = firstRecord; record <= records; record++) {
      crashTwice(disturbAfter, new Crash(record, false));
      crashTwice(disturbAfter, new Crash(record, true));
    }
    return records;
  }

  private void crashTwice(int disturbAfter, Crash first) {
    int last = Math.min(trial(disturbAfter, List.of(first)), first.record() + RECORDS_OF_RECOVERY);
    for (int record = first.record() + 1; record <= last; record++) {
      trial(disturbAfter, List.of(first, new Crash(record, false)));
      trial(disturbAfter, List.of(first, new Crash(record, true)));
    }
  }

  private int trial(int disturbAfter, List<Crash> crashes) {
    Trial.Result result = new Trial<>(domain, scenarios.get(), disturbAfter, crashes).run();
    if (result.completed()) {
      completed++;
    } else {
      rolledBack++;
    }
    return result.records();
  }
}
