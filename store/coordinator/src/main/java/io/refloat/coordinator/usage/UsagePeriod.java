package io.refloat.coordinator.usage;

import com.google.protobuf.ByteString;
import io.refloat.protocol.UsageTally;
import io.refloat.protocol.usage.FlowUsage;
import io.refloat.protocol.usage.RowUsage;
import io.refloat.protocol.usage.UsageReport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** What all servers have reported in some time. Its size is bounded, however many callers come. */
final class UsagePeriod {
  static final double SLOW_SHARE = 0.01;
  static final int MOST_FLOWS = 4_096;
  static final int MOST_ROWS = 1_024;

  /**
   * One caller's work on one table.
   *
   * @param caller null for all those of the table that were too light to be kept apart
   */
  record FlowKey(@Nullable String caller, long table) {}

  record RowId(long table, ByteString key, int hashOfLongKey) {}

  record RowUse(RowId row, String caller) {}

  static final class FlowSums {
    final UsageTally tally = new UsageTally();

    /** Its cost on each server, times the share of that server's requests that were slow. */
    double blame;

    /** Of the periods that were added up, those in which over 1% of its requests were slow. */
    int slowPeriods;

    void add(FlowSums other, double weightOfBlame) {
      tally.add(other.tally);
      blame += other.blame * weightOfBlame;
    }
  }

  final Map<FlowKey, FlowSums> flows = new LinkedHashMap<>();
  final Map<RowUse, UsageTally> rows = new LinkedHashMap<>();

  /** Has every incarnation that reported. */
  final Map<Long, Long> slowByServer = new LinkedHashMap<>();

  private int foldAt = MOST_FLOWS;

  void add(UsageReport report) {
    long slow = 0;
    long answered = 1;
    for (FlowUsage flow : report.getFlowsList()) {
      slow += flow.getCounts().getSlow();
      answered += flow.getCounts().getRequests() + flow.getCounts().getRefused();
    }
    slowByServer.merge(report.getIncarnation(), slow, Long::sum);
    for (FlowUsage flow : report.getFlowsList()) {
      FlowSums sums = sumsOf(new FlowKey(flow.getCaller(), flow.getTableId()));
      sums.tally.add(flow.getCounts());
      sums.blame += (double) slow * (double) flow.getCounts().getCost() / (double) answered;
    }
    for (RowUsage row : report.getRowsList()) {
      var id = new RowId(row.getTableId(), row.getKey(), row.getHashOfLongKey());
      tallyOf(new RowUse(id, row.getCaller())).add(row.getCounts());
    }
    trim();
  }

  void add(UsagePeriod other) {
    add(other, 1);
  }

  void add(UsagePeriod other, double weightOfBlame) {
    other.flows.forEach(
        (key, more) -> {
          FlowSums sums = sumsOf(key);
          sums.add(more, weightOfBlame);
          sums.slowPeriods += more.tally.slowShare() > SLOW_SHARE ? 1 : 0;
        });
    other.rows.forEach((row, more) -> tallyOf(row).add(more));
    other.slowByServer.forEach((server, slow) -> slowByServer.merge(server, slow, Long::sum));
    trim();
  }

  private FlowSums sumsOf(FlowKey key) {
    return flows.computeIfAbsent(key, _ -> new FlowSums());
  }

  private UsageTally tallyOf(RowUse row) {
    return rows.computeIfAbsent(row, _ -> new UsageTally());
  }

  private void trim() {
    if (flows.size() > foldAt) {
      foldLightFlows();
      foldAt = flows.size() + MOST_FLOWS / 2; // there is one more for each table
    }
    if (rows.size() > MOST_ROWS) {
      heaviestFirst(rows, UsageTally::cost).stream().skip(MOST_ROWS / 2).forEach(rows::remove);
    }
  }

  /** Keeps the heaviest and the slowest apart. Tables' sums lose nothing. */
  private void foldLightFlows() {
    var light = new LinkedHashMap<>(flows);
    light.keySet().removeIf(key -> key.caller() == null);
    heaviestFirst(light, it -> it.tally.cost()).stream()
        .limit(MOST_FLOWS * 3 / 8)
        .forEach(light::remove);
    heaviestFirst(light, it -> it.tally.slow()).stream()
        .limit(MOST_FLOWS / 8)
        .forEach(light::remove);
    light.forEach(
        (key, sums) -> {
          flows.remove(key);
          sumsOf(new FlowKey(null, key.table())).add(sums, 1);
        });
  }

  static <K, V> List<K> heaviestFirst(Map<K, V> all, ToDoubleFunction<V> weight) {
    var entries = new ArrayList<>(all.entrySet());
    entries.sort(Comparator.comparingDouble(it -> -weight.applyAsDouble(it.getValue())));
    return entries.stream().map(Map.Entry::getKey).toList();
  }
}
