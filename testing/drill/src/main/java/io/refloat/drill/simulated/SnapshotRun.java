package io.refloat.drill.simulated;

import io.refloat.client.Admin;
import io.refloat.client.ClientOptions;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.drill.history.Promise;
import io.refloat.drill.load.Load;
import io.refloat.drill.load.LoadPlan;
import io.refloat.drill.sideload.SnapshotTrial;
import io.refloat.protocol.admin.SnapshotSummary;
import io.refloat.simulation.SimulatedNode;
import java.time.Duration;
import java.util.stream.IntStream;

/**
 * The faults and the recorded load of a {@link SimulatedRun}, with {@link SnapshotTrial}s beside
 * them. The {@link Watchdog} sees to it that no file goes which a snapshot needs.
 */
public final class SnapshotRun {
  private static final int OPERATORS = 2;
  private static final int SEEDS_PER_SWEEP = 4;

  private final SimulatedRun run;
  private final SimulatedNode driver;
  private int trials;
  private int operatorsAtWork = OPERATORS;
  private boolean stopping;

  private SnapshotRun(SimulatedRun run) {
    this.run = run;
    driver = run.store.simulation.driver();
  }

  /** Returns the number of trials, or throws an {@link AssertionError} that names the seed. */
  public static int of(long seed) {
    return SimulatedRun.simulate(
            seed, SimulatedStore.HEAP_BYTES, run -> new SnapshotRun(run).perform())
        .value();
  }

  private int perform() throws InterruptedException {
    Thread watching = run.awaitStart();
    LoadPlan plan = run.loadPlan();
    try (Load load = Load.create(driver, run.store.connect(run.knobs.clientTimeout()), plan)) {
      IntStream.range(0, OPERATORS).forEach(_ -> driver.start("operator", this::operate));
      run.sufferFaults(load, plan);
      stopping = true;
      run.awaitStatus("the trials of snapshots have ended", _ -> operatorsAtWork == 0);
      run.comeToRest();
      run.restartEverything();
      SimulatedRun.requireNoViolation(load.verify());
    }
    if (run.seed % SEEDS_PER_SWEEP == 0) {
      watching.interrupt();
      requireSnapshotsToOutliveTheSweep();
      run.dropEverythingAndAwaitTheSweep();
    }
    return trials;
  }

  private void operate() {
    RefloatClient client = run.store.connect(ClientOptions.DEFAULT.timeout());
    try {
      while (!stopping) {
        new SnapshotTrial(driver, client, "trial" + ++trials, driver.random(), SnapshotRun::fail)
            .run();
      }
      operatorsAtWork--;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** A clone opens every file and log that it refers to. */
  private void requireSnapshotsToOutliveTheSweep() throws InterruptedException {
    driver.sleep(Duration.ofMinutes(6));
    Admin admin = run.store.connect(ClientOptions.DEFAULT.timeout()).admin();
    for (SnapshotSummary kept : admin.snapshots()) {
      admin.run(
          OperationRequest.cloneTable(kept.getName(), kept.getName())
              .withDeadline(Duration.ofMinutes(1)));
    }
  }

  private static void fail(String how) {
    throw new AssertionError(Promise.WHOLE_SNAPSHOT + ": " + how);
  }
}
