package io.refloat.drill.simulated;

import io.refloat.drill.load.Load;
import io.refloat.drill.load.LoadPlan;
import io.refloat.drill.simulated.TrialOperators.Trial;
import io.refloat.simulation.SimulatedNode;
import java.time.Duration;
import java.util.Collections;

/**
 * The faults and the recorded load of a {@link SimulatedRun}, with trials of operations beside
 * them. The {@link Watchdog} sees to it that no file goes which a snapshot or a bulk load needs.
 */
final class TrialRun {
  static final Duration UNTIL_SWEPT = Duration.ofMinutes(6);

  private static final int OPERATORS = 2;
  private static final int SEEDS_PER_SWEEP = 4;

  private final SimulatedRun run;
  private final SimulatedNode driver;
  private final Trial trial;
  private final SweepCheck sweep;

  /** Checks that something outlives a sweep. Some of the seeds end with it. */
  interface SweepCheck {
    void run(SimulatedStore store) throws InterruptedException;
  }

  private TrialRun(SimulatedRun run, Trial trial, SweepCheck sweep) {
    this.trial = trial;
    this.sweep = sweep;
    this.run = run;
    driver = run.store.simulation.driver();
  }

  /** Returns the number of trials, or throws an {@link AssertionError} that names the seed. */
  static int of(long seed, Trial trial, SweepCheck sweep) {
    return SimulatedRun.simulate(
            seed, SimulatedStore.HEAP_BYTES, run -> new TrialRun(run, trial, sweep).perform())
        .value();
  }

  private int perform() throws InterruptedException {
    Thread watching = run.awaitStart();
    LoadPlan plan = run.loadPlan();
    int trials;
    try (Load load = Load.create(driver, run.store.connect(run.knobs.clientTimeout()), plan)) {
      var operators = new TrialOperators(run);
      operators.start(Collections.nCopies(OPERATORS, trial));
      run.sufferFaults(load, plan);
      trials = operators.finish();
      run.comeToRest();
      run.restartEverything();
      SimulatedRun.requireNoViolation(load.verify());
    }
    if (run.seed % SEEDS_PER_SWEEP == 0) {
      watching.interrupt();
      sweep.run(run.store);
      run.dropEverythingAndAwaitTheSweep();
    }
    return trials;
  }
}
