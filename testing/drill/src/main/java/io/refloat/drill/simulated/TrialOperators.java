package io.refloat.drill.simulated;

import io.refloat.client.RefloatClient;
import io.refloat.drill.clients.DrillClients;
import io.refloat.drill.load.Setbacks;
import io.refloat.drill.sideload.TrialSetting;
import io.refloat.simulation.SimulatedNode;
import java.util.List;

/**
 * Operators that each run one trial after another. They begin before the faults do, so that some
 * trials have no excuse for a rollback.
 */
final class TrialOperators {
  private final SimulatedRun run;
  private final SimulatedNode driver;
  private int begun;
  private int ended;
  private int endedBeforeTheFaults;
  private int inTheirFirstTrial;
  private int atWork;
  private boolean faultsHaveBegun;
  private boolean stopping;

  interface Trial {
    void run(TrialSetting setting) throws InterruptedException;
  }

  TrialOperators(SimulatedRun run) {
    this.run = run;
    driver = run.store.simulation.driver();
  }

  /** Starts an operator for each, and returns when the faults may begin. */
  void start(List<Trial> trials) throws InterruptedException {
    atWork = trials.size();
    inTheirFirstTrial = trials.size();
    trials.forEach(trial -> driver.start("operator", () -> repeat(trial)));
    run.awaitStatus("the trials before the faults have ended", _ -> inTheirFirstTrial == 0);
    endedBeforeTheFaults = ended;
    faultsHaveBegun = true;
  }

  /** Starts one more, amid the faults, for a trial that takes too long to hold them up for. */
  void add(Trial trial) {
    atWork++;
    driver.start("operator", () -> repeat(trial));
  }

  /** Lets the trials end, and returns how many have run among the faults. */
  int finish() throws InterruptedException {
    stopping = true;
    run.awaitStatus("the trials have ended", _ -> atWork == 0);
    return ended - endedBeforeTheFaults;
  }

  private void repeat(Trial trial) {
    RefloatClient client = run.store.connect(DrillClients.OPTIONS.timeout());
    try {
      runOnce(trial, client);
      inTheirFirstTrial--;
      while (!stopping) {
        runOnce(trial, client);
      }
      atWork--;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void runOnce(Trial trial, RefloatClient client) throws InterruptedException {
    String table = "trial" + ++begun;
    trial.run(
        new TrialSetting(
            driver, client, table, driver.random(), new Setbacks(), () -> faultsHaveBegun));
    ended++;
  }
}
