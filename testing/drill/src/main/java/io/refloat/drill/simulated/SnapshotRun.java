package io.refloat.drill.simulated;

import io.refloat.client.Admin;
import io.refloat.client.OperationRequest;
import io.refloat.drill.clients.DrillClients;
import io.refloat.drill.history.Promise;
import io.refloat.drill.sideload.SnapshotTrial;
import io.refloat.drill.sideload.TrialSetting;
import io.refloat.protocol.admin.SnapshotSummary;
import java.time.Duration;

/** A {@link TrialRun} of {@link SnapshotTrial}s. */
public final class SnapshotRun {
  private SnapshotRun() {}

  /** Returns the number of trials, or throws an {@link AssertionError} that names the seed. */
  public static int of(long seed) {
    return TrialRun.of(seed, SnapshotRun::runTrial, SnapshotRun::requireSnapshotsToOutliveTheSweep);
  }

  static void runTrial(TrialSetting setting) throws InterruptedException {
    new SnapshotTrial(setting, SnapshotRun::fail).run();
  }

  /** A clone opens every file and log that it refers to. */
  private static void requireSnapshotsToOutliveTheSweep(SimulatedStore store)
      throws InterruptedException {
    store.simulation.driver().sleep(TrialRun.UNTIL_SWEPT);
    Admin admin = store.connect(DrillClients.OPTIONS.timeout()).admin();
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
