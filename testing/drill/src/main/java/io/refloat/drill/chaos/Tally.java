package io.refloat.drill.chaos;

import io.refloat.drill.chaos.Lookout.Moment;
import io.refloat.drill.chaos.ServerWatch.Work;
import java.time.Duration;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/** What the storms have done so far. */
final class Tally {
  private final Map<Harm, Integer> byHarm = new EnumMap<>(Harm.class);
  private final Map<String, Integer> byMoment = new LinkedHashMap<>();
  private final Map<Work, Integer> deaths = new EnumMap<>(Work.class);
  private Duration excused = Duration.ZERO;
  private Duration longestWait = Duration.ZERO;

  /** Counts a fault that strikes now, and returns what it strikes in the middle of. */
  List<Moment> count(Fault fault, Lookout lookout) {
    byHarm.merge(fault.harm(), 1, Integer::sum);
    List<Moment> during =
        Stream.of(Moment.values()).filter(it -> it != Moment.ANY && lookout.sees(it)).toList();
    during.forEach(it -> byMoment.merge(it.name().toLowerCase(Locale.ROOT), 1, Integer::sum));
    return during;
  }

  void struckAt(Work work, Harm harm) {
    deaths.merge(work, harm.kills() ? 1 : 0, Integer::sum);
  }

  int deathsAt(Work work) {
    return deaths.getOrDefault(work, 0);
  }

  void excused(Duration time) {
    excused = excused.plus(time);
  }

  void served(Duration after) {
    longestWait = after.compareTo(longestWait) > 0 ? after : longestWait;
  }

  int faults() {
    return byHarm.values().stream().mapToInt(Integer::intValue).sum();
  }

  Map<String, Integer> byKind() {
    var counts = new LinkedHashMap<String, Integer>();
    for (Harm harm : Harm.values()) {
      counts.put(harm.label(), byHarm.getOrDefault(harm, 0));
    }
    return counts;
  }

  Map<String, Integer> byMoment() {
    return byMoment;
  }

  Duration totalExcused() {
    return excused;
  }

  Duration longestWait() {
    return longestWait;
  }
}
