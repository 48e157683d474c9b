package io.refloat.comparison.hbase;

import java.io.IOException;
import java.util.List;
import java.util.LongSummaryStatistics;

/** Prints how long a recovery and each of its phases took. */
record RecoveryPrinter(ServerLogs logs, long killedAt) {
  /** Takes the sorted milliseconds from the kill until each region served. */
  void print(long[] serving) throws IOException {
    long last = serving[serving.length - 1];
    List<Long> detected = logs.expirations();
    System.out.printf(
        "kill -> serving, s: p50 %.2f p99 %.2f max %.2f%n",
        serving[(serving.length - 1) / 2] / 1e3,
        serving[(int) Math.ceil(serving.length * 0.99) - 1] / 1e3,
        last / 1e3);
    System.out.printf(
        "first detection -> last region serving: %.2f s%n",
        (killedAt + last - detected.get(0)) / 1e3);
    System.out.println("phases, first..last event in s after the kill:");
    phase("server expired", detected);
    phase("WAL split started", logs.times("rs", "WALSplitter: Splitting "));
    phase("WAL lease recovered", logs.times("rs", "WALSplitter: Open "));
    phase("WAL split finished", logs.times("rs", "WALSplitter: Processed "));
    phase("region open started", logs.times("rs", "AssignRegionHandler: Open t,"));
    phase("region open finished", logs.times("rs", "AssignRegionHandler: Opened t,"));
  }

  private void phase(String name, List<Long> times) {
    LongSummaryStatistics after =
        times.stream()
            .mapToLong(time -> time - killedAt)
            .filter(millis -> millis >= 0)
            .summaryStatistics();
    if (after.getCount() > 0) {
      System.out.printf(
          "  %-24s %6.2f .. %6.2f  (%d)%n",
          name, after.getMin() / 1e3, after.getMax() / 1e3, after.getCount());
    }
  }
}
