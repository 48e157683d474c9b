package io.refloat.drill.rackloss;

import io.refloat.drill.history.RowRange;
import io.refloat.drill.history.Window;
import io.refloat.drill.stage.Usage;
import io.refloat.protocol.admin.Recovery;
import io.refloat.protocol.control.InspectReply;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * What was seen of one loss.
 *
 * @param orphans in the order in which they came back
 * @param victims the lost servers, just before the fault
 * @param faultNanos just before the first signal, on the load's clock like all other nanoseconds
 * @param faultMicros the same instant on the wall clock, which the coordinator shares
 * @param probedNanos when the last probe had been sent
 * @param survivorsSpent from just before the fault until just after the blackout
 */
record Blackout(
    List<Orphan> orphans,
    List<InspectReply> victims,
    long faultNanos,
    long faultMicros,
    long probedNanos,
    List<Recovery> recoveries,
    Usage survivorsSpent,
    List<Work> survivorsWork) {

  /**
   * One survivor's part in the recovery, from its own counters.
   *
   * @param tailsReadMicros when it last had gathered its edits from a dead log, if ever
   */
  record Work(long logBytesSplit, long editsReplayed, long tailsReadMicros) {
    static List<Work> between(List<InspectReply> before, List<InspectReply> after) {
      return IntStream.range(0, before.size())
          .mapToObj(i -> between(before.get(i), after.get(i)))
          .toList();
    }

    private static Work between(InspectReply before, InspectReply after) {
      return new Work(
          after.getLogBytesSplit() - before.getLogBytesSplit(),
          after.getEditsReplayed() - before.getEditsReplayed(),
          after.getTailsReadMicros());
    }
  }

  /**
   * One shard of a lost server.
   *
   * @param firstRead of a row from the log, sent the moment that the shard was back
   */
  record Orphan(RowRange rows, long backNanos, Optional<Duration> firstRead) {}

  Blackout {
    orphans = orphans.stream().sorted(Comparator.comparingLong(Orphan::backNanos)).toList();
  }

  /** From the fault until the last orphan was back. */
  Window window() {
    return new Window(faultNanos, orphans.getLast().backNanos());
  }

  /** The first of the lost servers to be detected, so that the blackout is never understated. */
  Duration untilDetection() {
    return sinceFault(
        recoveries.stream().mapToLong(Recovery::getDetectedMicros).min().orElseThrow());
  }

  Duration fromDetection() {
    return window().length().minus(untilDetection());
  }

  /** From the fault until the last recovery had reached a point. */
  Duration untilAll(ToLongFunction<Recovery> reachedMicros) {
    return sinceFault(recoveries.stream().mapToLong(reachedMicros).max().orElseThrow());
  }

  /** From the fault until every edit had reached its heir. */
  Duration untilSplit() {
    long gathered = survivorsWork.stream().mapToLong(Work::tailsReadMicros).max().orElse(0);
    return untilAll(recovery -> Math.max(recovery.getFencedMicros(), gathered));
  }

  /** From detection until the last of the chosen orphans was back, if there is one. */
  Optional<Duration> fromDetection(Predicate<RowRange> chosen) {
    return orphans.reversed().stream()
        .filter(orphan -> chosen.test(orphan.rows()))
        .findFirst()
        .map(last -> Duration.ofNanos(last.backNanos() - faultNanos).minus(untilDetection()));
  }

  /** How many orphans make {@code percent} of them: at least one. */
  int countOf(int percent) {
    return Math.max(Math.ceilDiv(orphans.size() * percent, 100), 1);
  }

  /** From the fault until {@code percent} of the orphans were back. */
  Duration untilBack(int percent) {
    return Duration.ofNanos(orphans.get(countOf(percent) - 1).backNanos() - faultNanos);
  }

  private Duration sinceFault(long micros) {
    return Duration.of(micros - faultMicros, ChronoUnit.MICROS);
  }
}
