package io.refloat.coordinator.api;

import io.refloat.coordinator.core.TermMetrics;
import io.refloat.coordinator.detection.FailureDetector;
import io.refloat.coordinator.placement.ReportedLoads;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.procedure.View;
import io.refloat.protocol.admin.ClusterStatus;
import io.refloat.protocol.admin.ServerStatus;
import io.refloat.storage.SharedStorage;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;

/**
 * The cluster as a whole, for as long as this coordinator is active: a standby has no such series,
 * so they need no filtering. The core's thread takes a reading each second, and a scrape shows the
 * last, so that no scraper can make work for that thread or wait for it.
 */
public final class ClusterMetrics {
  private static final Duration READ_EVERY = Duration.ofSeconds(1);

  private final TermMetrics metrics;
  private final SharedStorage storage;
  private final ReportedLoads loads;
  private final FailureDetector detector;
  private final LoadMetrics load;
  private OptionalLong readNanos = OptionalLong.empty();
  private volatile ClusterStatus status = ClusterStatus.getDefaultInstance();
  private volatile int stuck;

  public ClusterMetrics(
      TermMetrics metrics, SharedStorage storage, ReportedLoads loads, FailureDetector detector) {
    this.detector = detector;
    this.loads = loads;
    this.storage = storage;
    this.metrics = metrics;
    this.load = new LoadMetrics(metrics, loads.ranking());
  }

  /** Called often, on the core's thread, with this process's clock. The view's may stand still. */
  public void update(View<ClusterState> view, long nanos) {
    boolean first = readNanos.isEmpty();
    if (first || nanos - readNanos.orElseThrow() >= READ_EVERY.toNanos()) {
      if (first && Availability.of(view.state(), detector).unconfirmedShards() > 0) {
        return; // a hopeful zero after each takeover would begin an alert's wait again
      }
      readNanos = OptionalLong.of(nanos);
      status = StatusViews.status(view, 0, storage, loads, detector);
      stuck = view.stuck();
      load.update(view.state());
      if (first) {
        register();
      }
    }
  }

  private void register() {
    metrics.gauge("refloat_shards", "Shards of all tables.", () -> status.getShards());
    metrics.gauge(
        "refloat_shards_offline", "Shards that nobody serves.", () -> status.getOfflineShards());
    metrics.gauge(
        "refloat_recoveries_running",
        "Dead servers whose shards are not all back.",
        this::recoveries);
    metrics.gauge(
        "refloat_operations_running",
        "Operations that hold their locks.",
        () -> status.getRunningOperations());
    metrics.gauge(
        "refloat_operations_queued",
        "Operations that wait for locks.",
        () -> status.getQueuedOperations());
    metrics.gauge(
        "refloat_operations_stuck",
        "Operations that keep failing and cannot roll back.",
        () -> stuck);
    metrics.gauge(
        "refloat_reported_losses",
        "Logs that are shorter than a client or server has seen them, until that is accepted.",
        () -> status.getReportedLosses());
    metrics.gauge(
        "refloat_storage_full",
        "1 while writes are refused for lack of disk.",
        () -> status.getStorageFull() ? 1 : 0);
    for (var state :
        List.of(ServerStatus.State.JOINING, ServerStatus.State.LIVE, ServerStatus.State.DEAD)) {
      String label = state.name().toLowerCase(Locale.ROOT);
      metrics.gauge("refloat_servers", "Servers, by state.", () -> servers(state), "state", label);
    }
  }

  private double recoveries() {
    return (double)
        status.getRecoveriesList().stream().filter(it -> it.getOpenedMicros() == 0).count();
  }

  private double servers(ServerStatus.State state) {
    return (double) status.getServersList().stream().filter(it -> it.getState() == state).count();
  }
}
