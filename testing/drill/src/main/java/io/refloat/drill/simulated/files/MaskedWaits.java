package io.refloat.drill.simulated.files;

import com.google.common.collect.Comparators;
import io.refloat.drill.WaitTimes;
import io.refloat.drill.storage.workload.Stopwatch;
import io.refloat.environment.Environment;
import io.refloat.environment.Timeouts;
import io.refloat.storage.StoragePath;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;

/**
 * Judges the waits that no fault excuses: those that begin and end while at most one fault is in
 * place, and one that the file service is meant to ride out.
 */
final class MaskedWaits implements Stopwatch {
  /** Less than the shortest fault lasts. */
  private static final Duration LONGEST_APPEND = Duration.ofSeconds(1);

  /** A fence also needs the catalog, which may first have to elect a leader and be found. */
  private static final Duration LONGEST_FENCE = Duration.ofSeconds(3);

  private static final Duration LONGEST_AFTERMATH = Duration.ofSeconds(5);

  private final Environment driver;

  /** A call that an outage has lost is only made again when it has timed out. */
  private final Duration aftermath;

  private final Duration call;
  private final WaitTimes appends;
  private final WaitTimes fences;
  private final List<Silence> silences = new ArrayList<>();
  private OptionalLong judgedFromNanos;
  private OptionalLong fencesJudgedFromNanos;

  /** While a fault leaves calls unanswered, and the logs that had no witness when it began. */
  private record Silence(Set<String> logs, long fromNanos, OptionalLong untilNanos) {
    Duration within(long startNanos, long endNanos) {
      long nanos = untilNanos.orElse(endNanos) - Math.max(fromNanos, startNanos);
      return Duration.ofNanos(Math.max(0, nanos));
    }
  }

  /** Also adds the waits that it judges to {@code appends} and {@code fences}. */
  MaskedWaits(Environment driver, Timeouts timeouts, WaitTimes appends, WaitTimes fences) {
    this.driver = driver;
    this.aftermath = Comparators.min(timeouts.diskCall(), LONGEST_AFTERMATH);
    this.call = timeouts.call();
    this.appends = appends;
    this.fences = fences;
    this.judgedFromNanos = OptionalLong.of(driver.nanos());
    this.fencesJudgedFromNanos = judgedFromNanos;
  }

  /**
   * An open segment needs one copy whose node has not restarted, or else two. So until repair has
   * sealed those of a restarted node, the loss of a rack must stop the fence of one that was
   * written in only two.
   */
  void excuseFences() {
    fencesJudgedFromNanos = OptionalLong.empty();
  }

  /**
   * A seal with no witness must give every keeper of lengths a call's time to answer. So the fences
   * of these logs, and no others, are not charged for that much of the silence.
   */
  void silenceBegins(Set<String> logsWithoutWitness) {
    silences.add(new Silence(logsWithoutWitness, driver.nanos(), OptionalLong.empty()));
  }

  void silenceEnds() {
    silences.replaceAll(
        it ->
            new Silence(
                it.logs, it.fromNanos, OptionalLong.of(it.untilNanos.orElse(driver.nanos()))));
  }

  void judgeFencesAgain() {
    if (fencesJudgedFromNanos.isEmpty()) {
      fencesJudgedFromNanos = OptionalLong.of(driver.nanos());
    }
  }

  void outageBegins() {
    judgedFromNanos = OptionalLong.empty();
  }

  void outageEnds() {
    judgedFromNanos = OptionalLong.of(driver.nanos() + aftermath.toNanos());
  }

  @Override
  public void append(long startNanos, long endNanos) {
    judge("an append", startNanos, endNanos, LONGEST_APPEND, appends);
  }

  @Override
  public void fence(StoragePath log, long startNanos, long endNanos) {
    if (isAtOrAfter(startNanos, fencesJudgedFromNanos)) {
      Duration silent =
          silences.stream()
              .filter(it -> it.logs.contains(log.name()))
              .map(it -> it.within(startNanos, endNanos))
              .reduce(Duration.ZERO, Duration::plus);
      Duration limit = LONGEST_FENCE.plus(Comparators.min(silent, call));
      judge("a fence", startNanos, endNanos, limit, fences);
    }
  }

  private static boolean isAtOrAfter(long nanos, OptionalLong from) {
    return from.isPresent() && nanos - from.getAsLong() >= 0;
  }

  private void judge(String what, long startNanos, long endNanos, Duration limit, WaitTimes times) {
    if (!isAtOrAfter(startNanos, judgedFromNanos)) {
      return;
    }
    times.record(startNanos, endNanos);
    Duration took = Duration.ofNanos(endNanos - startNanos);
    if (took.compareTo(limit) > 0) {
      // On a thread of its own, since this one may be completing a future.
      driver.start(
          "waits",
          () -> {
            throw new AssertionError(
                what + " took " + took + ", under a fault that should be masked");
          });
    }
  }
}
