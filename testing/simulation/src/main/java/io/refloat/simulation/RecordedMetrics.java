package io.refloat.simulation;

import io.refloat.environment.Metrics;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** A simulated node's metrics, which a test can read. It refuses names that break the rules. */
public final class RecordedMetrics implements Metrics {
  private static final Pattern NAME = Pattern.compile("refloat(_[a-z0-9]+)+");

  private final Map<Series, LongAdder> counts = new ConcurrentHashMap<>();
  private final Map<Series, DoubleSupplier> levels = new ConcurrentHashMap<>();
  private final Map<String, List<String>> keysByName = new ConcurrentHashMap<>();

  @Override
  public Counter counter(String name, String help, String... labels) {
    check(name.endsWith("_total"), name, "a counter's name ends in _total");
    return counts.computeIfAbsent(series(name, labels), _ -> new LongAdder())::add;
  }

  @Override
  public void counter(String name, String help, LongSupplier count, String... labels) {
    check(name.endsWith("_total"), name, "a counter's name ends in _total");
    levels.put(series(name, labels), () -> (double) count.getAsLong());
  }

  @Override
  public Timer timer(String name, String help, String... labels) {
    check(name.endsWith("_seconds"), name, "a timer's name ends in _seconds");
    LongAdder count = counts.computeIfAbsent(series(name, labels), _ -> new LongAdder());
    return _ -> count.increment();
  }

  @Override
  public Gauge gauge(String name, String help, DoubleSupplier value, String... labels) {
    check(!name.endsWith("_total"), name, "only a counter's name ends in _total");
    Series series = series(name, labels);
    levels.put(series, value);
    return () -> levels.remove(series, value);
  }

  /**
   * The sum over the series of that name which have these labels: what a counter counted, how often
   * a timer was used, or what a gauge reads now.
   */
  public double value(String name, String... labels) {
    List<Map.Entry<String, String>> wanted = pairs(labels);
    double sum = 0;
    for (var count : counts.entrySet()) {
      sum += count.getKey().matches(name, wanted) ? count.getValue().doubleValue() : 0;
    }
    for (var level : levels.entrySet()) {
      sum += level.getKey().matches(name, wanted) ? level.getValue().getAsDouble() : 0;
    }
    return sum;
  }

  /** Of all that is read from the node's own objects, and so keeps them in memory. */
  public List<String> gaugeNames() {
    return levels.keySet().stream().map(Series::name).distinct().sorted().toList();
  }

  private Series series(String name, String... labels) {
    check(NAME.matcher(name).matches(), name, "a name is refloat_ and words in lower case");
    check(labels.length % 2 == 0, name, "labels are pairs of a key and a value");
    var series = new Series(name, pairs(labels));
    List<String> keys = series.labels.stream().map(Map.Entry::getKey).toList();
    check(keysByName.computeIfAbsent(name, _ -> keys).equals(keys), name, "its label keys differ");
    return series;
  }

  private static List<Map.Entry<String, String>> pairs(String... labels) {
    return IntStream.range(0, labels.length / 2)
        .mapToObj(i -> Map.entry(labels[2 * i], labels[2 * i + 1]))
        .toList();
  }

  private static void check(boolean holds, String name, String rule) {
    if (!holds) {
      throw new IllegalArgumentException(name + ": " + rule);
    }
  }

  private record Series(String name, List<Map.Entry<String, String>> labels) {
    boolean matches(String wantedName, List<Map.Entry<String, String>> wanted) {
      return name.equals(wantedName) && labels.containsAll(wanted);
    }
  }
}
