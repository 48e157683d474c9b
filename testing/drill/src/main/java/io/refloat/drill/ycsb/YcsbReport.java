package io.refloat.drill.ycsb;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What YCSB printed: lines like {@code [READ], Return=OK, 950}. It exits with 0 whatever they say.
 */
final class YcsbReport {
  private static final Pattern LINE = Pattern.compile("\\[([A-Z-]+)], ([^,]+), (\\S+)");
  private static final List<String> KINDS =
      List.of("READ", "SCAN", "UPDATE", "INSERT", "READ-MODIFY-WRITE");

  private final Map<String, Double> figures = new TreeMap<>();

  /** One kind of call in one workload. {@code workloadOpsPerS} is of all its kinds together. */
  record Calls(
      String workload,
      long workloadOpsPerS,
      String kind,
      long count,
      double p50Ms,
      double p99Ms,
      double longestMs) {}

  YcsbReport(List<String> lines) {
    for (String line : lines) {
      Matcher figure = LINE.matcher(line);
      if (figure.matches()) {
        figures.put(figure.group(1) + " " + figure.group(2), Double.valueOf(figure.group(3)));
      }
    }
  }

  List<Calls> calls(String workload) {
    long rate = count("OVERALL Throughput(ops/sec)");
    return KINDS.stream()
        .filter(kind -> count(kind + " Operations") > 0)
        .map(
            kind ->
                new Calls(
                    workload,
                    rate,
                    kind,
                    count(kind + " Operations"),
                    count(kind + " 50thPercentileLatency(us)") / 1e3,
                    count(kind + " 99thPercentileLatency(us)") / 1e3,
                    count(kind + " MaxLatency(us)") / 1e3))
        .toList();
  }

  long operations() {
    return count("OVERALL Throughput(ops/sec)") * count("OVERALL RunTime(ms)") / 1_000;
  }

  long inserts() {
    return count("INSERT Return=OK");
  }

  long writes() {
    return inserts() + count("UPDATE Return=OK");
  }

  long verifiedReads() {
    return count("VERIFY Return=OK");
  }

  /** Empty only if calls were made, all succeeded, and every read's values were checked. */
  List<String> problems() {
    var problems = new ArrayList<String>();
    if (calls("").isEmpty()) {
      problems.add("YCSB reported no calls");
    }
    figures.keySet().stream()
        .filter(name -> name.contains(" Return=") && !name.endsWith("=OK"))
        .forEach(name -> problems.add(name + ", " + count(name) + " times"));
    if (verifiedReads() != count("READ Return=OK")) {
      problems.add(
          "of %d reads, %d were verified".formatted(count("READ Return=OK"), verifiedReads()));
    }
    return problems;
  }

  private long count(String name) {
    return Math.round(figures.getOrDefault(name, 0.0));
  }
}
