package io.refloat.drill.rackloss;

import io.refloat.drill.Violations;
import io.refloat.drill.history.RowRange;
import io.refloat.drill.history.Window;
import io.refloat.drill.load.Canaries.Answers;
import io.refloat.drill.rackloss.Fall.Orphan;
import io.refloat.drill.rackloss.Fall.Victim;
import io.refloat.drill.rackloss.Recoveries.Times;
import io.refloat.drill.rackloss.Recoveries.Work;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** What the whole team saw of one loss. */
final class Blackout {
  private static final Duration PROMISED = Duration.ofSeconds(60);

  private final Casualties casualties;
  private final List<Fall> falls;
  private final List<Orphan> orphans;
  private final Recoveries recoveries;
  private final List<Work> survivorsWork;
  private final LongSummaryStatistics faults;

  Blackout(Casualties casualties, Recoveries all, List<Work> survivorsWork) {
    this.casualties = casualties;
    falls = casualties.falls();
    List<Long> lost = victimsOf(falls).stream().map(Victim::incarnation).toList();
    List<Times> own = all.servers().stream().filter(it -> lost.contains(it.incarnation())).toList();
    recoveries = new Recoveries(own, all.reigns(), all.isOnlyTable());
    this.survivorsWork = survivorsWork;
    faults = falls.stream().mapToLong(Fall::faultNanos).summaryStatistics();
    orphans =
        falls.stream()
            .flatMap(fall -> fall.orphans().stream())
            .sorted(Comparator.comparingLong(Orphan::backNanos))
            .toList();
  }

  /** Each lost server once, though several members may have watched it. */
  static List<Victim> victimsOf(List<Fall> falls) {
    var byName = new TreeMap<String, Victim>();
    falls.forEach(fall -> byName.putIfAbsent(fall.victim().name(), fall.victim()));
    return List.copyOf(byName.values());
  }

  Casualties casualties() {
    return casualties;
  }

  List<Victim> victims() {
    return victimsOf(falls);
  }

  /** In the order in which they came back. */
  List<Orphan> orphans() {
    return orphans;
  }

  Stream<Answers> answers() {
    return orphans.stream().map(Orphan::answers);
  }

  List<Fall> falls() {
    return falls;
  }

  List<Times> recoveries() {
    return recoveries.servers();
  }

  List<Work> survivorsWork() {
    return survivorsWork;
  }

  List<CoordinatorWatch.Reign> reigns() {
    return recoveries.reigns();
  }

  /** When the first of the servers was lost. */
  long faultNanos() {
    return faults.getMin();
  }

  /** From the loss of the first server to that of the last. */
  Duration faultSpread() {
    return sinceFault(faults.getMax());
  }

  /** From the fault until the last probe had been sent. */
  Duration untilProbed() {
    return sinceFault(falls.stream().mapToLong(Fall::probedNanos).max().orElseThrow());
  }

  /** From the fault until the last orphan was back. */
  Window window() {
    return new Window(faultNanos(), orphans.getLast().backNanos());
  }

  /** The first of the lost servers to be detected, so that the blackout is never understated. */
  Duration untilDetection() {
    return sinceFault(
        recoveries.servers().stream().mapToLong(Times::detectedNanos).min().orElseThrow());
  }

  Duration fromDetection() {
    return window().length().minus(untilDetection());
  }

  void checkAgainstPromise(Violations violations) {
    if (fromDetection().compareTo(PROMISED) > 0) {
      violations.add("a shard was offline " + fromDetection() + " from detection");
    }
  }

  /** The longest that any server's shards were away after its own detection. */
  Duration slowestFromOwnDetection() {
    long longest = 0;
    for (Times times : recoveries.servers()) {
      for (Fall fall : falls) {
        if (fall.victim().name().equals(times.server())) {
          longest = Math.max(longest, fall.lastBackNanos() - times.detectedNanos());
        }
      }
    }
    return Duration.ofNanos(longest);
  }

  /** From the fault until the last recovery had reached a point. */
  Duration untilAll(ToLongFunction<Times> reachedNanos) {
    return sinceFault(recoveries.servers().stream().mapToLong(reachedNanos).max().orElseThrow());
  }

  /** From the fault until every edit had reached its heir. */
  Duration untilSplit() {
    long gathered = survivorsWork.stream().mapToLong(Work::tailsReadNanos).max().orElse(0);
    return untilAll(recovery -> Math.max(recovery.fencedNanos(), gathered));
  }

  /** From detection until the last of the chosen orphans was back, if there is one. */
  Optional<Duration> fromDetection(Predicate<RowRange> chosen) {
    return orphans.reversed().stream()
        .filter(orphan -> chosen.test(orphan.rows()))
        .findFirst()
        .map(last -> sinceFault(last.backNanos()).minus(untilDetection()));
  }

  /** How many orphans make {@code percent} of them: at least one. */
  int countOf(int percent) {
    return Math.max(Math.ceilDiv(orphans.size() * percent, 100), 1);
  }

  /** From the fault until {@code percent} of the orphans were back. */
  Duration untilBack(int percent) {
    return sinceFault(orphans.get(countOf(percent) - 1).backNanos());
  }

  long orphansAwayAt(long nanos) {
    return nanos < faultNanos() ? 0 : orphans.stream().filter(it -> it.backNanos() > nanos).count();
  }

  Duration sinceFault(long nanos) {
    return Duration.ofNanos(nanos - faultNanos());
  }
}
