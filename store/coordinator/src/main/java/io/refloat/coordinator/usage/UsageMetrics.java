package io.refloat.coordinator.usage;

import io.refloat.coordinator.core.GaugeFamily;
import io.refloat.environment.Metrics;
import io.refloat.protocol.usage.Top;
import io.refloat.protocol.usage.TopLine;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;

/** The last ten seconds of the heaviest callers and tables, and of those that are slow. */
final class UsageMetrics {
  static final int HEAVIEST = 25;

  private record Figure(GaugeFamily family, ToDoubleFunction<TopLine> value) {
    void show(List<TopLine> lines, Function<TopLine, List<String>> labels) {
      var values = new LinkedHashMap<List<String>, Double>();
      lines.forEach(line -> values.put(labels.apply(line), value.applyAsDouble(line)));
      family.set(values);
    }
  }

  private final Metrics metrics;
  private final List<Figure> ofCallers = new ArrayList<>();
  private final List<Figure> ofTables = new ArrayList<>();

  UsageMetrics(Metrics metrics) {
    this.metrics = metrics;
    // A table's requests are counted by its shards.
    ofCallers.add(
        figure(
            "refloat_caller_requests_per_second",
            "Changes, gets and pages of scans that were served.",
            TopLine::getRequestsPerSecond));
    addBoth(
        "refloat_caller_cost_per_second",
        "refloat_table_cost_per_second",
        "The work that servers are shared out by, in cells examined or their like.",
        TopLine::getCostPerSecond);
    addBoth(
        "refloat_caller_refusals_per_second",
        "refloat_table_refusals_per_second",
        "Changes, gets and pages of scans that were refused.",
        TopLine::getRefusedPerSecond);
    addBoth(
        "refloat_caller_written_bytes_per_second",
        "refloat_table_written_bytes_per_second",
        "The size of the changes that were served.",
        TopLine::getBytesWrittenPerSecond);
    addBoth(
        "refloat_caller_examined_cells_per_second",
        "refloat_table_examined_cells_per_second",
        "Cells that requests looked at, live or dead.",
        TopLine::getCellsExaminedPerSecond);
    addBoth(
        "refloat_caller_latency_p99_seconds",
        "refloat_table_latency_p99_seconds",
        "The time within which 99% of the requests were served.",
        line -> (double) line.getP99Micros() / 1e6);
    addBoth(
        "refloat_caller_slow_ratio",
        "refloat_table_slow_ratio",
        "The share of requests that took over 100 ms or were refused for overload, unless of low priority.",
        TopLine::getSlowShare);
  }

  void show(Top top) {
    List<TopLine> sufferers = top.getSlowness().getSufferersList();
    show(ofCallers, "caller", UsageMetrics::callerOf, top.getCallersList(), sufferers);
    show(ofTables, "table", TopLine::getTable, top.getTablesList(), sufferers);
  }

  /** Prometheus takes an empty label for none. */
  private static String callerOf(TopLine line) {
    return line.getCaller().isEmpty() ? "(no name)" : line.getCaller();
  }

  private static void show(
      List<Figure> figures,
      String label,
      Function<TopLine, String> name,
      List<TopLine> ranked,
      List<TopLine> sufferers) {
    List<String> suffering = sufferers.stream().map(name).toList();
    var shown = new ArrayList<TopLine>();
    for (TopLine line : ranked) {
      if (shown.size() < HEAVIEST || suffering.contains(name.apply(line))) {
        shown.add(line);
      }
    }
    figures.forEach(figure -> figure.show(shown, line -> List.of(label, name.apply(line))));
  }

  private void addBoth(String caller, String table, String help, ToDoubleFunction<TopLine> value) {
    ofCallers.add(figure(caller, help, value));
    ofTables.add(figure(table, help, value));
  }

  private Figure figure(String name, String help, ToDoubleFunction<TopLine> value) {
    return new Figure(new GaugeFamily(metrics, name, help), value);
  }
}
