package io.refloat.protocol.probes;

import io.refloat.environment.Environment;
import io.refloat.environment.SilenceFeed;
import io.refloat.environment.SilentNodes;
import io.refloat.environment.Timeouts;
import io.refloat.protocol.Routes;
import io.refloat.protocol.silence.SilenceGrpc;
import io.refloat.protocol.silence.SilenceReport;
import io.refloat.protocol.silence.SilenceReportReply;
import java.time.Duration;
import java.util.Comparator;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Passes the coordinator's reports of {@link SilentNodes} to a server's feed. They may overtake
 * each other, and the one that withdraws a suspicion may never come. Safe to use from any thread.
 */
public final class SilenceReports {
  private static final Comparator<SilenceReport> AS_SENT =
      Comparator.comparingLong(SilenceReport::getGeneration)
          .thenComparingLong(SilenceReport::getSequence);

  private final SilenceFeed feed;
  private final Environment environment;
  private final Duration validity;
  private SilenceReport latest = SilenceReport.getDefaultInstance();

  public SilenceReports(SilenceFeed feed, Environment environment, Timeouts timeouts) {
    this.feed = feed;
    this.environment = environment;
    validity = timeouts.silence().multipliedBy(2);
  }

  public static SilenceReport encode(SilentNodes silent, long generation, long sequence) {
    return SilenceReport.newBuilder()
        .setGeneration(generation)
        .setSequence(sequence)
        .addAllSuspected(silent.suspected())
        .addAllLost(silent.lost())
        .addAllSuspectedRacks(silent.suspectedRacks())
        .addAllLostRacks(silent.lostRacks())
        .build();
  }

  public void addTo(Routes routes) {
    routes.add(
        SilenceGrpc.getReportMethod(),
        report -> {
          accept(report);
          return CompletableFuture.completedFuture(SilenceReportReply.getDefaultInstance());
        });
  }

  synchronized void accept(SilenceReport report) {
    if (AS_SENT.compare(report, latest) > 0) {
      latest = report;
      feed.publish(
          new SilentNodes(
              Set.copyOf(report.getSuspectedList()),
              Set.copyOf(report.getLostList()),
              Set.copyOf(report.getSuspectedRacksList()),
              Set.copyOf(report.getLostRacksList())));
      environment.after(validity, () -> expire(report));
    }
  }

  private synchronized void expire(SilenceReport report) {
    if (AS_SENT.compare(report, latest) == 0) {
      feed.publish(SilentNodes.NONE);
    }
  }
}
