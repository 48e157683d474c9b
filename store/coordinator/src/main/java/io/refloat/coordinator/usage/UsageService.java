package io.refloat.coordinator.usage;

import io.refloat.coordinator.state.ClusterState;
import io.refloat.environment.Environment;
import io.refloat.environment.Feature;
import io.refloat.environment.VersionGate;
import io.refloat.environment.WorkerPool;
import io.refloat.procedure.NotActiveException;
import io.refloat.procedure.OverloadedException;
import io.refloat.protocol.security.CertificateHolder;
import io.refloat.protocol.security.KeyRedaction;
import io.refloat.protocol.usage.GetTopRequest;
import io.refloat.protocol.usage.Top;
import io.refloat.protocol.usage.TopLine;
import io.refloat.protocol.usage.UsageReceipt;
import io.refloat.protocol.usage.UsageReport;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Takes servers' reports and answers from them, on one thread that is not the core's. A new term
 * begins with nothing, and knows the present within two seconds.
 */
public final class UsageService {
  private static final Duration NAMES_EVERY = Duration.ofSeconds(1);
  private static final int METRICS_EVERY_SECONDS = 5;
  private static final int USUAL_SECONDS = 5;
  private static final int USUAL_LINES = 20;
  private static final int MOST_LINES = 500;

  /** A long window is kept for this many seconds, and so is any while shards are recovered. */
  private static final int LONG_WINDOWS_LAST = 5;

  private record Ranked(Top top, long goodUntilSecond) {}

  private final Environment environment;
  private final VersionGate version;
  private final Function<UsageReport, UsageReceipt> rider;
  private final WorkerPool thread;

  // Apart, so that no number of viewers keeps a report out.
  private final Semaphore roomForReports = new Semaphore(2_000);
  private final Semaphore roomForQuestions = new Semaphore(32);

  // Written by the core's thread.
  private volatile UsageNames names = UsageNames.NONE;
  private volatile boolean isRecovering;
  private long namesDueNanos;

  // Guarded by this. There is no thread before the first call.
  private boolean wasCalled;
  private boolean hasEnded;

  // For the one thread.
  private final UsageHistory history;
  private final UsageMetrics metrics;
  private final Map<Long, Long> lastSequences = new HashMap<>();
  private final Map<Long, Ranked> rankedBySeconds = new HashMap<>();
  private long metricsDueSecond;

  /**
   * For one term.
   *
   * @param rider answers each report. It is given one without flows for one that was repeated
   */
  public UsageService(
      Environment environment, VersionGate version, Function<UsageReport, UsageReceipt> rider) {
    this.environment = environment;
    this.version = version;
    this.rider = rider;
    thread = new WorkerPool(environment, "usage", 1);
    history = new UsageHistory(environment);
    metrics = new UsageMetrics(environment.metrics());
    namesDueNanos = environment.nanos();
  }

  /** Called often, on the core's thread, which does nothing else for this service. */
  public void tick(ClusterState state) {
    if (environment.nanos() - namesDueNanos >= 0) {
      namesDueNanos = environment.nanos() + NAMES_EVERY.toNanos();
      follow(UsageNames.of(state), !state.servers().runningRecoveries().isEmpty());
    }
  }

  void follow(UsageNames latest, boolean recovering) {
    names = latest;
    isRecovering = recovering;
    synchronized (this) {
      if (wasCalled && !hasEnded && !isRecovering) {
        thread.execute(this::showMetrics);
      }
    }
  }

  public CompletableFuture<UsageReceipt> report(UsageReport report) {
    return onThread(
        roomForReports,
        () -> {
          if (report.getSequence() <= lastSequences.getOrDefault(report.getIncarnation(), 0L)) {
            return rider.apply(report.toBuilder().clearFlows().build());
          }
          lastSequences.put(report.getIncarnation(), report.getSequence());
          if (report.getMillis() > 0 || !report.hasRates()) { // or else it is only of limits
            history.add(report);
          }
          return rider.apply(report);
        });
  }

  /**
   * Ranks the last seconds or minutes.
   *
   * @param viewer whose role decides whether keys are shown. What grants hide is taken out later
   */
  public CompletableFuture<Top> top(GetTopRequest request, Optional<CertificateHolder> viewer) {
    long asked = Integer.toUnsignedLong(request.getSeconds());
    if (asked > UsageHistory.MINUTES * 60) {
      throw new IllegalArgumentException("usage is kept for " + UsageHistory.MINUTES + " minutes");
    }
    long seconds =
        asked == 0
            ? USUAL_SECONDS
            : asked <= UsageHistory.SECONDS ? asked : Math.ceilDiv(asked, 60) * 60;
    long lines = Integer.toUnsignedLong(request.getLimit());
    int limit = lines == 0 ? USUAL_LINES : (int) Math.min(lines, MOST_LINES);
    boolean seesKeys = viewer.map(it -> it.role().includes(KeyRedaction.SEES_KEYS)).orElse(true);
    return onThread(roomForQuestions, () -> shown(ranked(seconds), limit, seesKeys));
  }

  /** Work that is waiting is still done, so every call gets its answer. */
  public synchronized void end() {
    if (wasCalled && !hasEnded) {
      thread.execute(
          () -> {
            metrics.show(Top.getDefaultInstance());
            var _ = thread.stop();
          });
    }
    hasEnded = true;
  }

  private void showMetrics() {
    if (history.second() >= metricsDueSecond) {
      metricsDueSecond = history.second() + METRICS_EVERY_SECONDS;
      lastSequences.keySet().retainAll(names.servers().keySet());
      metrics.show(ranked(UsageHistory.SECONDS));
    }
  }

  private Top ranked(long seconds) {
    long now = history.second();
    rankedBySeconds.values().removeIf(it -> it.goodUntilSecond <= now);
    Ranked known = rankedBySeconds.get(seconds);
    if (known == null) {
      var ranking = new UsageRanking(history.last(seconds), names);
      Top.Builder top = ranking.top().setAwaitsUpgrade(!version.allows(Feature.USAGE_REPORTS));
      if (seconds == UsageHistory.SECONDS) {
        ranking.slowness().ifPresent(top::setSlowness);
      } else {
        Top recent = ranked(UsageHistory.SECONDS);
        if (recent.hasSlowness()) {
          top.setSlowness(recent.getSlowness());
        }
      }
      known =
          new Ranked(
              top.build(),
              now + (seconds > UsageHistory.SECONDS || isRecovering ? LONG_WINDOWS_LAST : 1));
      rankedBySeconds.put(seconds, known);
    }
    return known.top;
  }

  private static Top shown(Top all, int limit, boolean seesKeys) {
    Top.Builder top =
        all.toBuilder()
            .clearCallers()
            .clearTables()
            .clearRows()
            .addAllCallers(first(all.getCallersList(), limit))
            .addAllTables(first(all.getTablesList(), limit));
    for (TopLine row : first(all.getRowsList(), limit)) {
      top.addRows(
          seesKeys ? row : row.toBuilder().clearKey().clearKeyIsCut().setKeyIsHidden(true).build());
    }
    return top.build();
  }

  private static List<TopLine> first(List<TopLine> lines, int limit) {
    return lines.subList(0, Math.min(lines.size(), limit));
  }

  private synchronized <R> CompletableFuture<R> onThread(Semaphore room, Supplier<R> work) {
    if (hasEnded) {
      return CompletableFuture.failedFuture(new NotActiveException("its term is over"));
    }
    if (!room.tryAcquire()) {
      return CompletableFuture.failedFuture(
          new OverloadedException("too many calls about usage are waiting"));
    }
    wasCalled = true;
    return CompletableFuture.supplyAsync(
        () -> {
          room.release();
          return work.get();
        },
        thread);
  }
}
