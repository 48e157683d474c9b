package io.refloat.coordinator.core;

import io.refloat.environment.Metrics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The series of one gauge, whose labels come and go. One thread sets them, and any may scrape. */
public final class GaugeFamily implements Metrics.Gauge {
  private final Metrics metrics;
  private final String name;
  private final String help;
  private final Map<List<String>, Metrics.Gauge> series = new HashMap<>();
  private volatile Map<List<String>, ? extends Number> values = Map.of();

  public GaugeFamily(Metrics metrics, String name, String help) {
    this.metrics = metrics;
    this.name = name;
    this.help = help;
  }

  /**
   * Exports just these, by their labels. The caller must bound their number, and not change the
   * map.
   */
  public void set(Map<List<String>, ? extends Number> present) {
    for (List<String> labels : values.keySet()) {
      if (!present.containsKey(labels)) {
        Objects.requireNonNull(series.remove(labels)).remove();
      }
    }
    values = present;
    present.keySet().forEach(labels -> series.computeIfAbsent(labels, this::export));
  }

  @Override
  public void remove() {
    set(Map.of());
  }

  private Metrics.Gauge export(List<String> labels) {
    return metrics.gauge(
        name,
        help,
        () -> Objects.<Number>requireNonNullElse(values.get(labels), 0).doubleValue(),
        labels.toArray(String[]::new));
  }
}
