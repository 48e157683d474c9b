package io.refloat.server.usage;

import io.refloat.environment.Environment;
import io.refloat.environment.Feature;
import io.refloat.environment.VersionGate;
import io.refloat.protocol.ActiveCoordinator;
import io.refloat.protocol.usage.UsageGrpc;
import io.refloat.protocol.usage.UsageReport;
import io.refloat.server.lifecycle.Lifetime;
import io.refloat.server.scheduling.RequestScheduler;
import io.refloat.server.tenants.TenantLimits;
import java.time.Duration;

/**
 * Sends an incarnation's usage each second. It is not part of a heartbeat, since the coordinator's
 * core reads those. A report that no coordinator takes in time is lost.
 */
public final class UsageReporter {
  private static final Duration EVERY = Duration.ofSeconds(1);

  /** A recovery has the server and the coordinator to itself for so many rounds. */
  private static final int MOST_SKIPPED = 2;

  /** While a caller is near a limit on its rate, that alone is reported in between. */
  private static final int TICKS_PER_ROUND = 4;

  private final long incarnation;
  private final RequestScheduler scheduler;
  private final ActiveCoordinator coordinator;
  private final VersionGate version;

  public UsageReporter(
      long incarnation,
      RequestScheduler scheduler,
      ActiveCoordinator coordinator,
      VersionGate version) {
    this.incarnation = incarnation;
    this.scheduler = scheduler;
    this.coordinator = coordinator;
    this.version = version;
  }

  public void start(Lifetime lifetime) {
    lifetime.start("usage", () -> reportUntilOver(lifetime));
  }

  private void reportUntilOver(Lifetime lifetime) throws InterruptedException {
    Environment environment = lifetime.environment();
    TenantLimits limits = scheduler.limits();
    long reported = 0;
    for (long tick = 0; !lifetime.isOver(); ) {
      long ticks = limits.hasRates() ? 1 : TICKS_PER_ROUND;
      environment.sleep(EVERY.dividedBy(TICKS_PER_ROUND).multipliedBy(ticks));
      tick += ticks;
      int rounds = scheduler.isRecovering() ? MOST_SKIPPED + 1 : 1;
      if (tick - reported >= (long) rounds * TICKS_PER_ROUND) {
        reported = tick;
        // Taken even if it may not be sent, or the first to be sent would have all the past in it.
        send(scheduler.usage().take(), tick, limits);
      } else if (limits.isUrgent()) {
        send(UsageReport.newBuilder(), tick, limits);
      }
    }
  }

  private void send(UsageReport.Builder report, long sequence, TenantLimits limits) {
    if (!version.allows(Feature.USAGE_REPORTS)) {
      return;
    }
    if (limits.hasRates()) {
      report.setRates(limits.takeUses());
    }
    report.setIncarnation(incarnation).setSequence(sequence);
    coordinator
        .call(UsageGrpc.getReportMethod(), report.build(), EVERY.multipliedBy(2))
        .thenAccept(
            receipt -> {
              if (receipt.hasRates()) {
                limits.heard(receipt.getRates());
              }
            });
  }
}
