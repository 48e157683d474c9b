package io.refloat.drill.simulated;

import io.refloat.client.ClientOptions;
import io.refloat.client.RefloatClient;
import io.refloat.drill.load.Load;
import io.refloat.drill.load.LoadPlan;
import io.refloat.simulation.SimulatedNode;
import java.time.Duration;
import java.util.stream.IntStream;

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
  private int trials;
  private int operatorsAtWork = OPERATORS;
  private boolean stopping;

  interface Trial {
    void run(SimulatedNode driver, RefloatClient client, String table) throws InterruptedException;
  }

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
    try (Load load = Load.create(driver, run.store.connect(run.knobs.clientTimeout()), plan)) {
      IntStream.range(0, OPERATORS).forEach(_ -> driver.start("operator", this::operate));
      run.sufferFaults(load, plan);
      stopping = true;
      run.awaitStatus("the trials have ended", _ -> operatorsAtWork == 0);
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

  private void operate() {
    RefloatClient client = run.store.connect(ClientOptions.DEFAULT.timeout());
    try {
      while (!stopping) {
        trial.run(driver, client, "trial" + ++trials);
      }
      operatorsAtWork--;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
