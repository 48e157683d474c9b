package io.refloat.coordinator.usage;

import static io.refloat.coordinator.usage.UsagePeriod.heaviestFirst;
import static java.util.Objects.requireNonNull;

import io.refloat.coordinator.usage.UsagePeriod.FlowKey;
import io.refloat.coordinator.usage.UsagePeriod.FlowSums;
import io.refloat.coordinator.usage.UsagePeriod.RowId;
import io.refloat.protocol.UsageTally;
import io.refloat.protocol.usage.Slowness;
import io.refloat.protocol.usage.Top;
import io.refloat.protocol.usage.TopLine;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** Ranks the callers, tables and rows of a window, and says who is behind slow requests. */
final class UsageRanking {
  /** A pause, or code that is still cold, spoils a second or two. */
  private static final int SLOW_SECONDS = 3;

  private static final int MOST_SUFFERERS = 10;
  private static final String LIGHT_CALLERS = "(many light callers)";

  /** The flows of one line, whose names are those of the heaviest. */
  private static final class Line {
    final UsageTally tally = new UsageTally();
    FlowKey heaviest;
    long heaviestCost = -1;

    Line(FlowKey first) {
      heaviest = first;
    }

    void add(FlowKey flow, UsageTally more) {
      tally.add(more);
      long cost = flow.caller() == null ? 0 : more.cost();
      if (cost > heaviestCost) {
        heaviest = flow;
        heaviestCost = cost;
      }
    }
  }

  private final UsageHistory.Window window;
  private final UsagePeriod sums;
  private final UsageNames names;
  private final UsageTally total = new UsageTally();

  UsageRanking(UsageHistory.Window window, UsageNames names) {
    this.window = window;
    this.sums = window.sums();
    this.names = names;
    sums.flows.values().forEach(flow -> total.add(flow.tally));
  }

  /** With every line and every key, and no verdict on slowness. */
  Top.Builder top() {
    var callers = new LinkedHashMap<String, Line>();
    var tables = new LinkedHashMap<Long, Line>();
    sums.flows.forEach(
        (flow, used) -> {
          tables.computeIfAbsent(flow.table(), _ -> new Line(flow)).add(flow, used.tally);
          if (flow.caller() != null) {
            callers.computeIfAbsent(flow.caller(), _ -> new Line(flow)).add(flow, used.tally);
          }
        });
    long reporting =
        sums.slowByServer.keySet().stream().filter(names.servers()::containsKey).count();
    var top =
        Top.newBuilder()
            .setMillis((int) window.length().toMillis())
            .setServersLiving(names.servers().size())
            .setServersReporting((int) reporting)
            .setTotal(figures(total));
    rank(callers, top::addCallers);
    rank(tables, top::addTables);
    addRows(top);
    return top;
  }

  /** For a window that was added up from seconds. */
  Optional<Slowness> slowness() {
    List<TopLine> sufferers =
        sums.flows.entrySet().stream()
            .filter(it -> it.getValue().slowPeriods >= SLOW_SECONDS)
            .map(it -> line(it.getKey(), it.getValue().tally).build())
            .filter(it -> it.getSlowShare() > UsagePeriod.SLOW_SHARE)
            .sorted(Comparator.comparingDouble(TopLine::getSlowShare).reversed())
            .toList();
    if (sufferers.isEmpty()) {
      return Optional.empty();
    }
    FlowKey suspect = heaviestFirst(sums.flows, it -> it.blame).getFirst();
    FlowSums suspects = requireNonNull(sums.flows.get(suspect));
    double allBlame = sums.flows.values().stream().mapToDouble(it -> it.blame).sum();
    long server = heaviestFirst(sums.slowByServer, Long::doubleValue).getFirst();
    return Optional.of(
        Slowness.newBuilder()
            .addAllSufferers(sufferers.stream().limit(MOST_SUFFERERS).toList())
            .setAllSufferers(sufferers.size())
            .setSuspect(line(suspect, suspects.tally))
            .setSuspectsShare(suspects.blame / Math.max(allBlame, Double.MIN_NORMAL))
            .setServer(names.servers().getOrDefault(server, ""))
            .build());
  }

  private <K> void rank(Map<K, Line> lines, Consumer<TopLine.Builder> add) {
    for (K key : heaviestFirst(lines, it -> (double) it.tally.cost())) {
      Line line = requireNonNull(lines.get(key));
      add.accept(line(line.heaviest, line.tally));
    }
  }

  /** Nobody can be said to have the right to the keys of a table that has gone. */
  private void addRows(Top.Builder top) {
    var rows = new LinkedHashMap<RowId, Line>();
    sums.rows.forEach(
        (use, tally) -> {
          var flow = new FlowKey(use.caller(), use.row().table());
          if (names.tables().containsKey(flow.table())) {
            rows.computeIfAbsent(use.row(), _ -> new Line(flow)).add(flow, tally);
          }
        });
    for (RowId row : heaviestFirst(rows, it -> (double) it.tally.cost())) {
      Line line = requireNonNull(rows.get(row));
      top.addRows(
          line(line.heaviest, line.tally).setKey(row.key()).setKeyIsCut(row.hashOfLongKey() != 0));
    }
  }

  private TopLine.Builder line(FlowKey flow, UsageTally tally) {
    String caller = flow.caller();
    return figures(tally)
        .setCaller(caller == null ? LIGHT_CALLERS : caller)
        .setTable(names.table(flow.table()));
  }

  private TopLine.Builder figures(UsageTally tally) {
    double seconds = (double) Math.max(window.length().toSeconds(), 1);
    return TopLine.newBuilder()
        // A row's cost is an estimate, which may be above the whole.
        .setShare(Math.min((double) tally.cost() / (double) Math.max(total.cost(), 1), 1))
        .setCostPerSecond((double) tally.cost() / seconds)
        .setRequestsPerSecond((double) tally.requests() / seconds)
        .setRefusedPerSecond((double) tally.refused() / seconds)
        .setBytesWrittenPerSecond((double) tally.bytesWritten() / seconds)
        .setCellsExaminedPerSecond((double) tally.cellsExamined() / seconds)
        .setMedianMicros(tally.percentileNanos(0.5) / 1000)
        .setP99Micros(tally.percentileNanos(0.99) / 1000)
        .setSlowShare(tally.slowShare());
  }
}
