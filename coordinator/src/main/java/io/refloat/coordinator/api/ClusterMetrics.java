package io.refloat.coordinator.api;

import io.refloat.coordinator.state.ClusterState;
import io.refloat.environment.Metrics;
import io.refloat.procedure.View;
import io.refloat.protocol.admin.ClusterStatus;
import io.refloat.protocol.admin.ServerStatus;
import io.refloat.storage.SharedStorage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.DoubleSupplier;

/**
 * The cluster as a whole, for as long as this coordinator is active: a standby has no such series,
 * so they need no filtering. The core's thread takes a reading each second, and a scrape shows the
 * last, so that no scraper can make work for that thread or wait for it.
 */
public final class ClusterMetrics {
  private static final Duration READ_EVERY = Duration.ofSeconds(1);

  private final Metrics metrics;
  private final SharedStorage storage;
  private final List<Metrics.Gauge> gauges = new ArrayList<>();
  private Duration nextReading = Duration.ZERO;
  private volatile ClusterStatus status = ClusterStatus.getDefaultInstance();
  private volatile int stuck;

  public ClusterMetrics(Metrics metrics, SharedStorage storage) {
    this.storage = storage;
    this.metrics = metrics;
  }

  /** Called often, on the core's thread. */
  public void update(View<ClusterState> view) {
    if (view.clock().compareTo(nextReading) >= 0) {
      nextReading = view.clock().plus(READ_EVERY);
      status = Reports.status(view, 0, storage);
      stuck = view.stuck();
      if (gauges.isEmpty()) {
        register();
      }
    }
  }

  /** The term is over. */
  public void remove() {
    gauges.forEach(Metrics.Gauge::remove);
  }

  private void register() {
    add("refloat_shards", "Shards of all tables.", () -> status.getShards());
    add("refloat_shards_offline", "Shards that nobody serves.", () -> status.getOfflineShards());
    add(
        "refloat_recoveries_running",
        "Dead servers whose shards are not all back.",
        this::recoveries);
    add(
        "refloat_operations_running",
        "Operations that hold their locks.",
        () -> status.getRunningOperations());
    add(
        "refloat_operations_queued",
        "Operations that wait for locks.",
        () -> status.getQueuedOperations());
    add(
        "refloat_operations_stuck",
        "Operations that keep failing and cannot roll back.",
        () -> stuck);
    add(
        "refloat_storage_full",
        "1 while writes are refused for lack of disk.",
        () -> status.getStorageFull() ? 1 : 0);
    for (var state :
        List.of(ServerStatus.State.JOINING, ServerStatus.State.LIVE, ServerStatus.State.DEAD)) {
      String label = state.name().toLowerCase(Locale.ROOT);
      add("refloat_servers", "Servers, by state.", () -> servers(state), "state", label);
    }
  }

  private double recoveries() {
    return (double)
        status.getRecoveriesList().stream().filter(it -> it.getOpenedMicros() == 0).count();
  }

  private double servers(ServerStatus.State state) {
    return (double) status.getServersList().stream().filter(it -> it.getState() == state).count();
  }

  private void add(String name, String help, DoubleSupplier value, String... labels) {
    gauges.add(metrics.gauge(name, help, value, labels));
  }
}
