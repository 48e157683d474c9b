package io.refloat.drill.simulated.files;

import com.google.common.collect.Comparators;
import io.refloat.drill.WaitTimes;
import io.refloat.drill.storage.workload.Stopwatch;
import io.refloat.environment.Environment;
import io.refloat.environment.Timeouts;
import java.time.Duration;
import java.util.OptionalLong;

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

  private final WaitTimes appends;
  private final WaitTimes fences;
  private OptionalLong judgedFromNanos;
  private OptionalLong fencesJudgedFromNanos;

  /** Also adds the waits that it judges to {@code appends} and {@code fences}. */
  MaskedWaits(Environment driver, Timeouts timeouts, WaitTimes appends, WaitTimes fences) {
    this.driver = driver;
    this.aftermath = Comparators.min(timeouts.diskCall(), LONGEST_AFTERMATH);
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
  public void fence(long startNanos, long endNanos) {
    if (isAtOrAfter(startNanos, fencesJudgedFromNanos)) {
      judge("a fence", startNanos, endNanos, LONGEST_FENCE, fences);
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
