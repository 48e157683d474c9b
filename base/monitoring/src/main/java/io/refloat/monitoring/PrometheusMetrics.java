package io.refloat.monitoring;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmHeapPressureMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmThreadMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.core.instrument.config.MeterFilter;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.refloat.environment.Metrics;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;

/** One node's metrics, kept by Micrometer. */
public final class PrometheusMetrics implements Metrics {
  private static final String PREFIX = "refloat_";

  /** Should a label ever be given values without end, its node must not run out of memory. */
  static final int MOST_METERS = 2_000;

  /** The same for every timer, so that any two can be added or compared. */
  private static final Duration[] BUCKETS =
      LongStream.of(1, 3, 10, 30, 100, 300, 1_000, 3_000, 10_000, 30_000, 60_000)
          .mapToObj(Duration::ofMillis)
          .toArray(Duration[]::new);

  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final Map<Series, DoubleSupplier> levels = new ConcurrentHashMap<>();
  private boolean watchesJvm;

  public PrometheusMetrics() {
    // Micrometer's own limit counts every series that there has ever been.
    Set<Meter.Id> present = ConcurrentHashMap.newKeySet();
    registry
        .config()
        .meterFilter(new Prefix())
        .meterFilter(MeterFilter.deny(id -> present.size() >= MOST_METERS && !present.contains(id)))
        .onMeterAdded(meter -> present.add(meter.getId()))
        .onMeterRemoved(meter -> present.remove(meter.getId()));
  }

  @Override
  public Counter counter(String name, String help, String... labels) {
    return io.micrometer.core.instrument.Counter.builder(name)
            .description(help)
            .tags(labels)
            .register(registry)
        ::increment;
  }

  @Override
  public void counter(String name, String help, LongSupplier count, String... labels) {
    // Micrometer holds the first argument only weakly, so the function must hold the count.
    FunctionCounter.builder(name, this, _ -> (double) count.getAsLong())
        .description(help)
        .tags(labels)
        .register(registry);
  }

  @Override
  public Timer timer(String name, String help, String... labels) {
    var timer =
        io.micrometer.core.instrument.Timer.builder(name)
            .description(help)
            .tags(labels)
            .serviceLevelObjectives(BUCKETS)
            .register(registry);
    return nanos -> timer.record(nanos, TimeUnit.NANOSECONDS);
  }

  @Override
  public synchronized Gauge gauge(
      String name, String help, DoubleSupplier value, String... labels) {
    var series = new Series(name, Tags.of(labels));
    if (levels.put(series, value) == null) {
      io.micrometer.core.instrument.Gauge.builder(name, () -> read(series))
          .description(help)
          .tags(series.labels)
          .register(registry);
    }
    return () -> remove(series, value);
  }

  /** Whether the node's role has said that it can do its work. */
  boolean isReady() {
    return read(new Series(Metrics.READY, Tags.empty())) == 1;
  }

  /** Everything, in Prometheus's text format. */
  String scrape() {
    watchJvm();
    return registry.scrape();
  }

  /** At the first scrape, since Java's management classes would slow the node's start. */
  private synchronized void watchJvm() {
    if (!watchesJvm) {
      watchesJvm = true;
      new JvmMemoryMetrics().bindTo(registry);
      new JvmGcMetrics().bindTo(registry);
      new JvmHeapPressureMetrics().bindTo(registry);
      new JvmThreadMetrics().bindTo(registry);
      new ProcessorMetrics().bindTo(registry);
      new FileDescriptorMetrics().bindTo(registry);
      new UptimeMetrics().bindTo(registry);
    }
  }

  private synchronized void remove(Series series, DoubleSupplier value) {
    if (levels.remove(series, value)) {
      registry.find(series.name).tags(series.labels).gauges().forEach(registry::remove);
    }
  }

  private double read(Series series) {
    return levels.getOrDefault(series, () -> Double.NaN).getAsDouble();
  }

  private record Series(String name, Tags labels) {}

  /** Puts Micrometer's own meters under our name too. */
  private static final class Prefix implements MeterFilter {
    @Override
    public Meter.Id map(Meter.Id id) {
      return id.getName().startsWith(PREFIX) ? id : id.withName(PREFIX + id.getName());
    }
  }
}
