package io.refloat.coordinator.core;

import io.refloat.environment.Metrics;
import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleSupplier;

/**
 * The gauges of one term, which end with it. Left behind, they would show a standby's last values
 * for ever, and keep all that the term had in memory. For the core's thread.
 */
public final class TermMetrics {
  private final Metrics metrics;
  private final List<Metrics.Gauge> gauges = new ArrayList<>();

  public TermMetrics(Metrics metrics) {
    this.metrics = metrics;
  }

  /** Like {@link Metrics#gauge}. */
  public void gauge(String name, String help, DoubleSupplier value, String... labels) {
    gauges.add(metrics.gauge(name, help, value, labels));
  }

  public GaugeFamily family(String name, String help) {
    var family = new GaugeFamily(metrics, name, help);
    gauges.add(family);
    return family;
  }

  public void end() {
    gauges.forEach(Metrics.Gauge::remove);
  }
}
