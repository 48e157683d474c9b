package io.refloat.drill.rackloss;

import com.google.errorprone.annotations.FormatMethod;
import io.refloat.drill.rackloss.HeirTimes.Heir;
import io.refloat.drill.rackloss.HeirTimes.Machine;
import io.refloat.drill.rackloss.HeirTimes.Path;
import io.refloat.drill.rackloss.HeirTimes.Use;
import io.refloat.drill.rackloss.RackLossFigures.Waits;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Where the time of some losses went, as tables in Markdown. */
public final class TimeTable {
  /** Times the usual heir's shards, tail or wait for processors. */
  private static final double MUCH_MORE = 1.5;

  /** Of a machine's time. With more stolen it was robbed, and with less idle it was busy. */
  private static final int NOTABLE_PERCENT = 15;

  private final SequencedMap<Integer, RackLossFigures> losses = new LinkedHashMap<>();
  private final StringBuilder text = new StringBuilder();

  private TimeTable() {}

  /** Takes losses in a row, and the number of the first of them. */
  public static String of(int firstNumber, List<RackLossFigures> losses) {
    var table = new TimeTable();
    losses.forEach(loss -> table.losses.put(firstNumber + table.losses.size(), loss));
    table.addPhases();
    table.addFirstHeirs();
    table.addLastHeirs();
    return table.text.toString();
  }

  private void addPhases() {
    head("seconds from the fault: half, nine tenths, the last", titles());
    row(
        "lost: servers, shards, MB of log",
        it -> format("%d, %d, %d", it.lost().servers(), it.lost().shards(), it.lost().logMb()));
    losses.values().stream()
        .flatMap(it -> it.timeline().stream())
        .map(Milestone::event)
        .distinct()
        .forEach(event -> row(event.replace('_', ' '), it -> timesOf(event, it)));
    row("**blackout**", it -> format("**%.2f**", it.blackoutFromFaultS()));
    row("the long tail, over heirs", TimeTable::longTail);
    row("each member's last answer: half, nine tenths, the last", TimeTable::members);
    row("requests before the fault: median, p99, in ms", it -> waits(it.requests().before()));
    row("requests to orphans", it -> waits(it.requests().orphans()));
    row("requests to other shards", it -> waits(it.requests().bystanders()));
    row("brownout, s", it -> it.brownoutS() + " of " + it.brownoutWatchedS());
    row("healthy servers evicted", it -> Long.toString(it.healthyEvicted()));
  }

  private void addFirstHeirs() {
    head("the mean of the first nine tenths of the heirs", titles());
    row("heirs in all", it -> Integer.toString(it.heirs().count()));
    row("shards, files, KB of tail", it -> work(usual(it)));
    partsOf(new Path(0, 0, 0, 0, 0, 0, 0, 0))
        .keySet()
        .forEach(part -> row("ms for " + part, it -> "" + partsOf(usual(it).pathMs()).get(part)));
    addUse("while opening", it -> usual(it).opening());
    addUse("afterwards", it -> usual(it).afterwards());
  }

  private void addUse(String when, Function<RackLossFigures, Use> use) {
    row(when + ": ms; its threads ran, queued for a processor", use.andThen(TimeTable::threads));
    row(
        when + ": its machine's computing, kernel and sending, disk, stolen, idle, in percent",
        use.andThen(it -> percents(it.machinePercent())));
    row(
        when + ": reads, KB, ms each",
        use.andThen(it -> format("%d, %d, %.1f", it.reads(), it.readKb(), it.readMs())));
  }

  private void addLastHeirs() {
    head(
        "the last heirs",
        List.of(
            "answered, s",
            "shards, files, KB of tail",
            "most behind the others in",
            "its machine meanwhile, in percent",
            "ms; ran, queued",
            "likely cause"));
    losses.forEach(
        (number, loss) -> {
          for (Heir heir : loss.heirs().last()) {
            String part = mostBehindIn(heir, usual(loss));
            Use use = useIn(part, heir);
            line(
                "loss " + number + ": " + heir.name(),
                List.of(
                    format("%.2f", heir.answeredS()),
                    work(heir),
                    format("%s, by %d ms", part, behindIn(part, heir, usual(loss))),
                    percents(use.machinePercent()),
                    threads(use),
                    causeOf(heir, usual(loss))));
          }
        });
  }

  /** A guess from the figures that stand beside it. */
  private static String causeOf(Heir heir, Heir usual) {
    String part = mostBehindIn(heir, usual);
    Use use = useIn(part, heir);
    Machine machine = use.machinePercent();
    if (machine.stolen() > NOTABLE_PERCENT) {
      return "a robbed machine";
    } else if (heir.shards() > MUCH_MORE * usual.shards()
        || (part.equals("the tail") && heir.tailKb() > MUCH_MORE * usual.tailKb())) {
      return "more work";
    } else if ((machine.computing() > 0 && machine.idle() < NOTABLE_PERCENT)
        || use.waitedForProcessorMs() > MUCH_MORE * useIn(part, usual).waitedForProcessorMs()) {
      return "a busy machine";
    }
    return "waiting for others";
  }

  private static String mostBehindIn(Heir heir, Heir usual) {
    return Collections.max(
        partsOf(heir.pathMs()).keySet(), Comparator.comparingLong(it -> behindIn(it, heir, usual)));
  }

  private static long behindIn(String part, Heir heir, Heir usual) {
    return partsOf(heir.pathMs()).getOrDefault(part, 0L)
        - partsOf(usual.pathMs()).getOrDefault(part, 0L);
  }

  private static Use useIn(String part, Heir heir) {
    return part.equals("a first request") || part.equals("its answers")
        ? heir.afterwards()
        : heir.opening();
  }

  private static Map<String, Long> partsOf(Path path) {
    var parts = new LinkedHashMap<String, Long>();
    parts.put("news", path.news());
    parts.put("the manifest", path.manifest());
    parts.put("the tail", path.tail());
    parts.put("queues", path.queued());
    parts.put("loading", path.loading());
    parts.put("the command", path.command());
    parts.put("a first request", path.firstRequest());
    parts.put("its answers", path.answer());
    return parts;
  }

  private static Heir usual(RackLossFigures loss) {
    return loss.heirs().first90Percent();
  }

  private static Stream<Milestone> find(String event, RackLossFigures loss) {
    return loss.timeline().stream().filter(it -> it.event().equals(event));
  }

  private static String timesOf(String event, RackLossFigures loss) {
    return find(event, loss)
        .map(
            it ->
                it.count() == 1
                    ? format("%.2f", it.lastS())
                    : format("%.2f, %.2f, %.2f", it.halfS(), it.p90S(), it.lastS()))
        .collect(Collectors.joining());
  }

  private static String longTail(RackLossFigures loss) {
    return find("heir_has_answered", loss)
        .map(it -> format("%.2f", it.lastS() - it.p90S()))
        .collect(Collectors.joining());
  }

  private static String members(RackLossFigures loss) {
    List<Double> ends = loss.probe().lastAnswerOfMembersS();
    List<Double> sorted = ends.stream().sorted().toList();
    return format(
        "%.2f, %.2f, %.2f (member %d)",
        sorted.get(Math.ceilDiv(sorted.size(), 2) - 1),
        sorted.get(Math.ceilDiv(sorted.size() * 9, 10) - 1),
        sorted.getLast(),
        ends.indexOf(sorted.getLast()));
  }

  private static String waits(Waits waits) {
    return format("%.0f, %.0f", waits.p50Ms(), waits.p99Ms());
  }

  private static String work(Heir heir) {
    return format("%.0f, %.0f, %.0f", heir.shards(), heir.files(), heir.tailKb());
  }

  private static String threads(Use use) {
    return format("%d; %d, %d", use.ms(), use.runningMs(), use.waitedForProcessorMs());
  }

  private static String percents(Machine it) {
    return format(
        "%d, %d, %d, %d, %d", it.computing(), it.kernel(), it.disk(), it.stolen(), it.idle());
  }

  private List<String> titles() {
    return losses.keySet().stream().map(number -> "loss " + number).toList();
  }

  private void head(String first, List<String> titles) {
    text.append('\n');
    line(first, titles);
    text.append("|---".repeat(titles.size() + 1)).append("|\n");
  }

  private void row(String title, Function<RackLossFigures, String> cell) {
    line(title, losses.values().stream().map(cell).toList());
  }

  private void line(String first, List<String> others) {
    text.append("| %s | %s |\n".formatted(first, String.join(" | ", others)));
  }

  @FormatMethod
  private static String format(String pattern, Object... values) {
    return String.format(Locale.ROOT, pattern, values);
  }
}
