package io.refloat.cli.tenants;

import static java.util.stream.Collectors.joining;

import io.refloat.cli.frame.ClientCommand;
import io.refloat.cli.frame.TextTable;
import io.refloat.client.RefloatClient;
import io.refloat.protocol.tenants.CallerLimit;
import io.refloat.protocol.tenants.GetRulesReply;
import io.refloat.protocol.tenants.Metered;
import io.refloat.protocol.tenants.RateLevel;
import io.refloat.protocol.tenants.SpaceLimit;
import io.refloat.protocol.tenants.SpaceUse;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;

/** {@code refloat limit list}. */
@Command(
    name = "list",
    description = "List the limits, each with how much of it is being used.",
    footer = "refloat limit list --json")
final class LimitListing extends ClientCommand {
  private record Listed(List<OfCaller> callers, List<OfTable> tables, List<String> serversBehind) {}

  private record OfCaller(
      String name,
      @Nullable Rate write,
      @Nullable Rate examine,
      String priority,
      boolean readsPaused,
      boolean writesPaused) {
    @Nullable String paused() {
      return readsPaused && writesPaused
          ? "reads, writes"
          : readsPaused ? "reads" : writesPaused ? "writes" : null;
    }
  }

  private record Rate(long limitPerSecond, long usedPerSecond) {}

  private record OfTable(
      String name,
      long limitBytes,
      long usedBytes,
      boolean full,
      long fileBytes,
      long unflushedBytes,
      long loadBytes,
      long snapshotBytes) {
    static OfTable of(SpaceLimit limit, SpaceUse use) {
      return new OfTable(
          limit.getTable(),
          limit.getBytes(),
          use.getFiles() + use.getUnflushed() + use.getLoads() + use.getSnapshots(),
          limit.getFullTablesCount() > 0,
          use.getFiles(),
          use.getUnflushed(),
          use.getLoads(),
          use.getSnapshots());
    }
  }

  @Override
  protected void run(RefloatClient client) {
    GetRulesReply reply = client.admin().rules();
    var listed =
        new Listed(
            reply.getRules().getCallersList().stream().map(it -> ofCaller(it, reply)).toList(),
            IntStream.range(0, reply.getSpacesCount())
                .mapToObj(i -> OfTable.of(reply.getRules().getSpaces(i), reply.getSpaces(i)))
                .toList(),
            reply.getServersBehindList());
    output().result(listed, () -> text(listed));
    if (!listed.serversBehind.isEmpty()) {
      output().note(listed.serversBehind.size() + " servers have yet to show the last change.");
    }
  }

  private static OfCaller ofCaller(CallerLimit limit, GetRulesReply reply) {
    List<RateLevel> own =
        reply.getRatesList().stream()
            .filter(it -> it.getCaller().equals(limit.getCaller()))
            .toList();
    return new OfCaller(
        limit.getCaller(),
        rate(limit.getWriteBytesPerSecond(), Metered.BYTES_WRITTEN, own),
        rate(limit.getExaminedCellsPerSecond(), Metered.CELLS_EXAMINED, own),
        limit.getLowPriority() ? "low" : "normal",
        limit.getReadsPaused(),
        limit.getWritesPaused());
  }

  private static @Nullable Rate rate(long limit, Metered metered, List<RateLevel> levels) {
    double used =
        levels.stream()
            .filter(it -> it.getMetered() == metered)
            .mapToDouble(RateLevel::getUsualRate)
            .sum();
    return limit == 0 ? null : new Rate(limit, Math.round(used));
  }

  private static String text(Listed listed) {
    var callers = new TextTable("CALLER", "WRITE", "EXAMINE", "PRIORITY", "PAUSED");
    for (OfCaller it : listed.callers) {
      String name = it.name.isEmpty() ? "(no name)" : it.name;
      callers.row(name, text(it.write, "B/s"), text(it.examine, "/s"), it.priority, it.paused());
    }
    var tables =
        new TextTable("TABLE", "SPACE", "TAKES", "FILES", "UNFLUSHED", "LOADS", "SNAPSHOTS");
    for (OfTable it : listed.tables) {
      tables.row(
          it.name,
          size(it.usedBytes) + " of " + size(it.limitBytes),
          it.full ? "only deletes" : "writes",
          size(it.fileBytes),
          size(it.unflushedBytes),
          size(it.loadBytes),
          size(it.snapshotBytes));
    }
    String both =
        Stream.of(listed.callers.isEmpty() ? "" : callers, listed.tables.isEmpty() ? "" : tables)
            .map(Object::toString)
            .filter(it -> !it.isEmpty())
            .collect(joining("\n\n"));
    return both.isEmpty() ? "There are no limits." : both;
  }

  private static @Nullable String text(@Nullable Rate rate, String unit) {
    return rate == null
        ? null
        : "%s%s of %s%s"
            .formatted(
                Quantities.format((double) rate.usedPerSecond),
                unit,
                Quantities.format((double) rate.limitPerSecond),
                unit);
  }

  private static String size(long bytes) {
    return Quantities.format((double) bytes) + "B";
  }
}
