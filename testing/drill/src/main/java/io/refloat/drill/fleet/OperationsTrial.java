package io.refloat.drill.fleet;

import io.refloat.drill.standin.Churn;
import io.refloat.environment.Environment;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;

/** Splits, merges and moves shards, for long enough to meet snapshots of the procedure log. */
record OperationsTrial(FleetPlan plan, Churn churn, LogSnapshots snapshots) {
  private static final int OPERATORS = 200;
  private static final Duration LOOK_EVERY = Duration.ofMillis(250);
  private static final Duration LONGEST_WAIT_FOR_SNAPSHOTS = Duration.ofMinutes(3);

  /** What it found. */
  record Result(long perSecond, int snapshots, long snapshotBytes, double delayMs) {
    static final Result NOT_RUN = new Result(0, 0, 0, 0);
  }

  Result run(PhaseCosts phases, Gauges coordinator) throws Exception {
    long before = churn.acknowledged();
    FleetDrill.Cost cost = phases.phase("operations", coordinator, this::operate);
    return new Result(
        Math.round((churn.acknowledged() - before) / cost.seconds()),
        snapshots.count(),
        snapshots.bytesOfLatest(),
        cost.longestQueryMs());
  }

  private void operate() throws Exception {
    var enough = new AtomicBoolean();
    long start = System.nanoTime();
    try (var thread = Executors.newSingleThreadExecutor()) {
      Future<?> churning =
          thread.submit(
              () -> {
                churn.runUntil(OPERATORS, enough::get);
                return null;
              });
      try {
        while (!churning.isDone() && !hasSeenEnough(Environment.system().since(start))) {
          Thread.sleep(LOOK_EVERY);
        }
      } finally {
        enough.set(true);
      }
      churning.get();
    }
  }

  private boolean hasSeenEnough(Duration spent) {
    if (spent.compareTo(plan.churn().plus(LONGEST_WAIT_FOR_SNAPSHOTS)) > 0) {
      throw new IllegalStateException("too few snapshots came in " + spent.toSeconds() + " s");
    }
    return snapshots.count() >= plan.logSnapshots() && spent.compareTo(plan.churn()) >= 0;
  }
}
