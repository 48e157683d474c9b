package io.refloat.drill.stage;

import io.refloat.client.Admin;
import io.refloat.client.OperationRequest;
import io.refloat.protocol.admin.Automation;
import io.refloat.protocol.admin.AutomationStatus;
import io.refloat.protocol.admin.ClusterStatus;
import io.refloat.protocol.admin.ServerStatus;
import java.time.Duration;
import java.util.List;

/** For drills that lay out shards themselves, or that need the map to stand still. */
public final class Automatic {
  /** With this {@link #leastShare}, a cluster counts as balanced. */
  public static final double ENOUGH_OF_A_SHARE = 0.9;

  private static final List<Automation> ALL =
      List.of(Automation.BALANCE, Automation.SPLIT, Automation.MERGE);

  private Automatic() {}

  /** Returns when the cluster has stopped moving, splitting and merging shards by itself. */
  public static void switchOff(Admin admin) throws InterruptedException {
    ALL.forEach(automation -> admin.run(OperationRequest.switchAutomation(automation, false)));
    Stage.await("the cluster's own operations have ended", () -> pending(admin.status()) == 0);
  }

  /** The same, but it leaves those that take longer than {@code patience} to end by themselves. */
  public static void switchOff(Admin admin, Duration patience) throws InterruptedException {
    ALL.forEach(automation -> admin.run(OperationRequest.switchAutomation(automation, false)));
    long end = System.nanoTime() + patience.toNanos();
    Stage.await(
        "the cluster's own operations have ended",
        () -> System.nanoTime() - end > 0 || pending(admin.status()) == 0);
  }

  public static void switchOn(Admin admin) {
    ALL.forEach(automation -> admin.run(OperationRequest.switchAutomation(automation, true)));
  }

  /** The cluster's own operations that are planned or under way. */
  public static int pending(ClusterStatus status) {
    return status.getAutomationsList().stream().mapToInt(AutomationStatus::getPending).sum();
  }

  /** The shards of the emptiest server over the average. One that is not live has none. */
  public static double leastShare(ClusterStatus status) {
    var counts =
        status.getServersList().stream().mapToInt(ServerStatus::getShards).summaryStatistics();
    return counts.getMin() / Math.floor(counts.getAverage());
  }
}
