package io.refloat.cli.cluster;

import io.refloat.cli.frame.ByteSizes;
import io.refloat.cli.frame.ClientCommand;
import io.refloat.cli.frame.CommandFailure;
import io.refloat.cli.frame.Escapes;
import io.refloat.cli.frame.TextTable;
import io.refloat.client.RefloatClient;
import io.refloat.protocol.text.TextLines;
import io.refloat.protocol.usage.Slowness;
import io.refloat.protocol.usage.Top;
import io.refloat.protocol.usage.TopLine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code refloat top}. */
@Command(
    name = "top",
    description = {
      "Show the callers, tables or rows that cost the servers most, with their latency.",
      "While requests are slow it also says whose, and who is heaviest on those servers."
    },
    footer = {"refloat top", "refloat top --by row --last 10m --json"})
public final class TopCommand extends ClientCommand {
  enum Subject {
    CALLER,
    TABLE,
    ROW
  }

  @Option(
      names = "--by",
      paramLabel = "WHAT",
      description = "caller, table or row. Rows are estimated from a sample. Default: caller.")
  private Subject by = Subject.CALLER;

  @Option(
      names = "--last",
      paramLabel = "TIME",
      description = "From 1s to 15m. More than 10s goes by whole minutes. Default: 5s.")
  private Duration last = Duration.ofSeconds(5);

  @Option(names = "--limit", paramLabel = "N", description = "At most 500. Default: 20.")
  private int limit = 20;

  /**
   * @param name a row's is its key, escaped, or null if that is hidden
   * @param caller of a table or row, the heaviest
   * @param table of a caller, the heaviest
   */
  private record Listed(
      @Nullable String name,
      String caller,
      String table,
      boolean nameIsCut,
      double share,
      double costPerS,
      double requestsPerS,
      double refusedPerS,
      double bytesWrittenPerS,
      double cellsExaminedPerS,
      double p50Ms,
      double p99Ms,
      double slowShare) {}

  @Override
  protected void run(RefloatClient client) {
    Top top = client.admin().top(last, limit);
    if (top.getAwaitsUpgrade()) {
      throw new CommandFailure(
          "servers report their usage from cluster version 13; see 'refloat upgrade status'");
    }
    List<TopLine> lines =
        switch (by) {
          case CALLER -> top.getCallersList();
          case TABLE -> top.getTablesList();
          case ROW -> top.getRowsList();
        };
    output().result(lines.stream().map(this::listed).toList(), () -> text(lines));
    output().note(coverage(top));
    if (top.hasSlowness()) {
      output().note(explain(top.getSlowness()));
    }
  }

  private Listed listed(TopLine line) {
    return new Listed(
        switch (by) {
          case CALLER -> line.getCaller();
          case TABLE -> line.getTable();
          case ROW -> line.getKeyIsHidden() ? null : Escapes.escape(line.getKey());
        },
        line.getCaller(),
        line.getTable(),
        line.getKeyIsCut(),
        rounded(line.getShare()),
        rounded(line.getCostPerSecond()),
        rounded(line.getRequestsPerSecond()),
        rounded(line.getRefusedPerSecond()),
        rounded(line.getBytesWrittenPerSecond()),
        rounded(line.getCellsExaminedPerSecond()),
        (double) line.getMedianMicros() / 1000,
        (double) line.getP99Micros() / 1000,
        rounded(line.getSlowShare()));
  }

  private String text(List<TopLine> lines) {
    if (lines.isEmpty()) {
      return by == Subject.ROW ? "No row stands out." : "There have been no requests.";
    }
    var headings =
        new ArrayList<>(
            switch (by) {
              case CALLER -> List.of("CALLER", "MOSTLY ON");
              case TABLE -> List.of("TABLE", "MOSTLY BY");
              case ROW -> List.of("ROW", "TABLE", "MOSTLY BY");
            });
    headings.addAll(
        List.of("WORK", "REQUESTS/S", "REFUSED/S", "WRITTEN/S", "EXAMINED/S", "P50", "P99"));
    var table = new TextTable(headings.toArray(String[]::new));
    lines.forEach(line -> table.row(cells(line).toArray()));
    return table.toString();
  }

  private List<String> cells(TopLine line) {
    var cells =
        new ArrayList<>(
            switch (by) {
              case CALLER -> List.of(callerOf(line), line.getTable());
              case TABLE -> List.of(line.getTable(), callerOf(line));
              case ROW -> List.of(keyOf(line), line.getTable(), callerOf(line));
            });
    cells.addAll(
        List.of(
            percent(line.getShare()),
            figure(line.getRequestsPerSecond()),
            figure(line.getRefusedPerSecond()),
            ByteSizes.format(Math.round(line.getBytesWrittenPerSecond())),
            figure(line.getCellsExaminedPerSecond()),
            millis(line.getMedianMicros()),
            millis(line.getP99Micros())));
    return cells;
  }

  private static String coverage(Top top) {
    return "In the last %d s, from %d of %d live servers."
        .formatted(top.getMillis() / 1000, top.getServersReporting(), top.getServersLiving());
  }

  private static String explain(Slowness slowness) {
    TopLine worst = slowness.getSufferers(0);
    int others = slowness.getAllSufferers() - 1;
    return ("Requests are slow%s: %s of those by %s on %s took over 100 ms or were refused%s."
            + " Where they are slow, %s of the work is by %s on %s.")
        .formatted(
            slowness.getServer().isEmpty() ? "" : ", most of all on " + slowness.getServer(),
            percent(worst.getSlowShare()),
            callerOf(worst),
            worst.getTable(),
            others == 0 ? "" : ", and %d more are affected".formatted(others),
            percent(slowness.getSuspectsShare()),
            callerOf(slowness.getSuspect()),
            slowness.getSuspect().getTable());
  }

  private static String callerOf(TopLine line) {
    return line.getCaller().isEmpty() ? "(no name)" : TextLines.visible(line.getCaller());
  }

  private static String keyOf(TopLine line) {
    return line.getKeyIsHidden()
        ? "(hidden)"
        : TextLines.visible(Escapes.escape(line.getKey())) + (line.getKeyIsCut() ? "..." : "");
  }

  private static String percent(double share) {
    return figure(100 * share) + "%";
  }

  private static String millis(long micros) {
    return micros == 0 ? "-" : figure((double) micros / 1000) + " ms";
  }

  private static String figure(double value) {
    return (value > 0 && value < 10 ? "%.1f" : "%,.0f").formatted(value);
  }

  private static double rounded(double value) {
    return (double) Math.round(value * 10_000) / 10_000;
  }
}
